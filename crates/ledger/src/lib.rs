//! The state that the log keeps the same on all its nodes: tables, steps and verdicts.
//!
//! [`LedgerMachine`] applies the log's [`Entry`]s, and [`Ledger`] reads the result. Recent entries
//! are in memory. Older ones are in *segments*: immutable files that hold a stretch of history and,
//! in key order, what it did to the tables. A *checkpoint* is a file with the whole tables at the
//! end of a segment. Segments and checkpoints are written in the background.
//!
//! Nodes cut segments at different places, and give the same answers about whatever they retain.

mod archive;
mod background;
mod entry;
mod error;
mod file;
mod format;
mod head;
mod history;
mod late;
mod ledger;
mod machine;
mod manifest;
mod merge;
mod pages;
mod part;
mod placings;
mod record;
mod run;
mod search;
mod settings;
mod shelf_filters;
mod shelves;
mod state;
mod store;
mod tables;
mod terms;
mod verdicts;

pub use entry::{Batch, Entry, Placed, TurnedDown};
pub use error::Error;
pub use head::{Base, Head, Progress, REVIEWS, Setup};
pub use history::{Noted, Steps, Verdicts};
pub use hopcheck_model::Senders;
use hopcheck_model::rules;
pub use hopcheck_net::Format;
pub use late::StepNotice;
pub use ledger::{HeldHistory, Ledger, Usage};
pub use machine::LedgerMachine;
pub use manifest::head_of_snapshot;
pub use placings::Placement;
pub use record::Record;
pub use rules::Rules;
pub use search::Query;
pub use settings::Settings;
pub use shelf_filters::ShelfFilters;
pub use tables::{Bucket, TableStream};
