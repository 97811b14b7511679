//! Follows faults from opening to clearing, behind the verdicts and away from the shards.
//!
//! A [`Tracker`] replays the ledger's steps on an engine of its own. While it can keep up it *surveys*
//! them, and knows what an audit after each would list. Otherwise it holds the rules of a few *probes* only: the
//! headers of unsafe verdicts' witnesses and of open faults. A fault is then open while some probe
//! shows it, and an audit by the shards corrects whatever the probes have missed.
//!
//! All that must last is in the [`Register`]. This crate reads files, but has no socket or clock.
//!
//! | module | job |
//! |---|---|
//! | `tracker` | chooses between the two ways, and takes audits in |
//! | `survey`, `part` | follow every step exactly, a range of destinations at a time |
//! | `probes` | follows a few headers |
//! | `register`, `moments` | the faults' histories |
//! | `alerts`, `waivers` | which faults page, and in what words |

mod alerts;
mod moments;
mod part;
mod probes;
mod register;
mod survey;
mod tracker;
mod waivers;

use std::sync::Arc;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::Network;

pub use alerts::Notification;
pub use register::Register;
pub use survey::Limits;
pub use tracker::Tracker;

fn network_of(ledger: &Ledger) -> Result<Arc<Network>, Error> {
    Ok(ledger.head().setup.ok_or(Error::NoNetwork)?.network)
}
