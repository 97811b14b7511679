//! Decides what pages, and follows root causes from opening to clearing, behind the verdicts.
//!
//! [`Pages`] says which alerts fire. It samples the verdicts' witnesses, so that a first page is
//! quick, and has the shards [`sweep`] the tables, so that none is missed and each ends. An [`Outbox`]
//! tells the webhooks. A [`Tracker`] keeps the history of each root cause in a [`Register`], on which
//! no page depends. None of them holds large tables. This crate reads files, but has no socket or clock.
//!
//! | module | job |
//! |---|---|
//! | `pages` | the stored record: samples that may page, and outages that do |
//! | `sweep` | what is owed and accepted, and the audit of all else |
//! | `replay` | whether a sample's finding has stood throughout |
//! | `alerts` | the alerts' words, and what each webhook is owed |
//! | `tracker` | chooses between the two ways below, and takes the shards' audits in |
//! | `exact` | audits small tables after every step |
//! | `probes` | follows a few headers of each fault |
//! | `register`, `moments`, `blames` | the faults' histories |
//! | `waivers` | what is expected of a step |
//! | `sieve`, `stored` | keep replays short; the stored form |

mod alerts;
mod blames;
mod exact;
mod moments;
mod pages;
mod probes;
mod register;
mod replay;
mod sieve;
pub mod stored;
pub mod sweep;
mod tracker;
mod waivers;

use std::sync::Arc;

use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Network, Position};

pub use alerts::{Addressee, Listed, Notification, Outbox, Situation, is_alertmanager};
pub use pages::{Conditions, Errand, Loss, LostAlert, Pages, Paging, earlier};
pub use register::Register;
pub use tracker::{Limits, Tracker};

fn network_of(ledger: &Ledger) -> Result<Arc<Network>, Error> {
    Ok(ledger.head().setup.ok_or(Error::NoNetwork)?.network)
}

fn step_at(ledger: &Ledger, position: Position) -> Result<Placed, Error> {
    ledger.steps(Position(position.0 - 1)).next().ok_or(Error::Interrupted)?
}
