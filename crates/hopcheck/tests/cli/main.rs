//! Tests of the `hopcheck` command as users run it, on files and on clusters of real processes.

#[cfg(target_os = "linux")]
mod agent;
mod alerts;
mod blind;
mod blind_causes;
mod blind_senders;
mod check;
mod decisions;
mod faults;
mod fleet;
mod gate;
mod harness;
mod import;
mod intents;
mod late_copies;
mod loads;
mod measure;
mod overload;
mod paging;
mod plan;
mod plan_order;
mod promises;
mod questions;
mod quiet;
mod remote;
mod replay;
mod storage;
mod stored_data;
mod time;
mod undo;
mod unmodelled;
mod up;
mod upkeep;
mod waivers;
mod webhooks;
mod whole_steps;
