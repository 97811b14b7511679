//! The gate: changes that are recorded only if they are safe at their own position.
//!
//! A [`Gate`] takes events through `handle_*`. [`Gate::advance`] is shown a [`View`] of the log's
//! order and the time, and hands back [`Action`]s. [`BlindSpots`] is a second, smaller machine, which
//! knows whose tables the log lacks. Neither knows how steps are logged, or how shards are reached.
//!
//! Candidates wait in the `queue` until `admit` takes them into the `line`, in the order of their
//! `submissions`. The shards judge each `entry` of it in a `round`, ahead of the log.
//! The gate can `decide` one as soon as it has no `blockers`, and a wide one that would block all others steps
//! `aside`. An entry that a report has got in the way of is judged again under a `reservation` of its
//! destinations, so nothing starves. One whose rewrite has a new target leaves the line during the shards' `fetches`.
//!
//! A `dry_run` is judged like a line, but never placed.
//! A candidate uses up nothing until it is placed, so a new leader needs only `memory`,
//! whose older part is on the ledger's `shelves`.
//!
//! `retries`, `typos` and `undo` need what only the ledger has, and wait for a `lookup`. On a switch
//! that has an agent, a candidate also waits for the changes that are `pending` there.
//!
//! Once a change is recorded, `installs` tells its sender when to install it.

mod admit;
mod agents;
mod aside;
mod blind;
mod blobs;
mod blockers;
mod candidate;
mod copy_order;
mod cycles;
mod decide;
mod doubts;
mod dry_run;
mod edit;
mod entry;
mod fetches;
mod footprints;
mod gate;
mod given_up;
mod held_lines;
mod installs;
mod interface;
mod line;
mod lookup;
mod memory;
mod missing;
mod names;
mod numbering;
mod owed;
mod owners;
mod pending;
mod queue;
mod ready;
mod refused;
mod releases;
mod reservation;
mod retries;
mod ring;
mod round;
mod shelves;
mod shuts;
mod spots;
mod submissions;
mod trial;
mod typos;
mod undo;
mod walks;

pub use blind::{BlindSpots, Repeat};
pub use blobs::{Blob, Blobs};
pub use gate::{Gate, attempt_of_step};
pub use hopcheck_order::FORGOTTEN;
pub use installs::{
    InheritedInstalls, InstallOutput, InstallTable, Installs, ReportSort, TimedReport, Uninstalled,
    UninstalledChange,
};
pub use interface::{Action, Answered, Asker, EditId, Pace, TrialId, View};
pub use lookup::{KeyedLine, LookedUp, Lookup, Retried, Sequel, Undoing};
pub use memory::Memory;
pub use names::stray;
pub use pending::Pending;
pub use refused::Ground;
pub use shelves::{Shelving, decode as decode_shelved};
pub use spots::{Moment, Spots};
pub use trial::{Packed, Role, Trial, Tried, Update, entangle, sole_switch};
pub use undo::{inverse_change, not_recorded};
