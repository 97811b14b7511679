//! A durable log of opaque entries, replicated by Raft and applied in order to a [`Machine`].
//!
//! Consensus is openraft's. Around it, this crate has:
//!
//! - the disk: `store` (votes and entries), `snapshot`, `backup`, `scrub`, `relief` and `folder`;
//! - the links: `wire`, `peer` and `pipeline` (asking), `serve` and `votes` (answering), and `transfer`;
//! - a node's life: `run`, `rejoin` and `tail` (old and empty disks), `history` and `chosen` (disks of another log),
//!   `fork` (disks that were rolled back), `addresses` (two processes of one name), `supervise`, `timers`, `delays` and `lead`;
//! - an operator's tools: [`Admin`] for a running log and [`StoppedNode`] for a lost one.
//!
//! An entry is acknowledged only when a quorum has synced it, and stays in the log through any
//! crashes and any one disk that comes back empty, old or damaged.

mod addresses;
mod admin;
mod applier;
mod backup;
mod chosen;
mod damage;
mod delays;
mod error;
mod folder;
mod fork;
mod handle;
mod history;
mod host;
mod lead;
mod machine;
mod members;
mod peer;
mod pipeline;
mod raft;
mod recover;
mod rejoin;
mod relief;
mod replica;
mod run;
mod scrub;
mod serve;
mod snapshot;
mod spares;
mod status;
mod store;
mod supervise;
mod survey;
mod tail;
mod timers;
mod transfer;
mod votes;
mod wire;

pub use admin::Admin;
pub use backup::{cluster_of, machine_files, other_addresses};
pub use error::{Deposed, LogError};
pub use handle::{Log, Proposal, SERVICE};
pub use history::History;
pub use host::{Host, Job, Lane};
pub use machine::{Index, Machine, SnapshotWriter};
pub use recover::{Choice, Holdings, StoppedNode, replay_folder};
pub use status::{LeaderState, LogStatus, MemberStatus, Term};
pub use store::{Condition, overwritten_in};
