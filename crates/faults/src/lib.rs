//! Decides what pages, and follows root causes from opening to clearing, behind the verdicts.
//!
//! [`Alarms`] follow from verdicts: each unexpected finding is looked at again once it is old enough
//! to page, and then until it is gone. A [`Tracker`] keeps the history of each root cause in a
//! [`Register`], and so also knows the faults that no verdict reported. An [`Outbox`] tells webhooks
//! of both. None of them holds large tables. This crate reads files, but has no socket or clock.
//!
//! | module | job |
//! |---|---|
//! | `alarms` | whether a verdict's findings still stand |
//! | `alerts` | which alerts fire, in what words, and what each webhook is owed |
//! | `tracker` | chooses between the two ways below, and takes the shards' audits in |
//! | `exact` | audits small tables after every step |
//! | `probes` | follows a few headers of each fault |
//! | `register`, `ages`, `moments`, `blames` | the faults' histories |
//! | `waivers`, `cover` | what is expected of a step, and whether that and the waivers hold all of a fault |
//! | `growth` | what a fault gains with no verdict: whether that was expected, or is a second outage |
//! | `cuts`, `sieve`, `stored` | a few headers' rules at several positions; keep replays short; the stored form |

mod ages;
mod alarms;
mod alerts;
mod blames;
mod cover;
mod cuts;
mod exact;
mod growth;
mod moments;
mod probes;
mod register;
pub mod replay;
mod sieve;
pub mod stored;
pub mod sweep;
mod tracker;
mod waivers;

use std::sync::Arc;

use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Network, Position};

pub use alarms::{Alarms, Retrial};
pub use alerts::{
    Addressee, Home, Listed, Notification, Orphans, Outbox, Situation, is_alertmanager,
};
pub use register::Register;
pub use tracker::{Limits, Tracker};

fn network_of(ledger: &Ledger) -> Result<Arc<Network>, Error> {
    Ok(ledger.head().setup.ok_or(Error::NoNetwork)?.network)
}

fn step_at(ledger: &Ledger, position: Position) -> Result<Placed, Error> {
    ledger.steps(Position(position.0 - 1)).next().ok_or(Error::Interrupted)?
}
