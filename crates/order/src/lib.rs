//! Puts changes in one order: by `seq`, by `after` and by time.
//!
//! Nothing here touches a socket or a clock. Time is passed in, as Unix microseconds.

mod backlog;
mod clock;
mod coverage;
mod delta_list;
mod holds;
mod progress;
mod refusal;
pub mod review;
mod roster;
mod schedule;
mod sequencer;
mod settings;
mod sources;
mod stamp;
mod stamper;
mod status;

pub use clock::HandedTime;
pub use coverage::{Coverage, GapPage, Reached};
pub use progress::{Marks, Progress};
pub use refusal::{FORGOTTEN, Obstacle, Refusal};
pub use roster::{Enrolment, Roster, Trust};
pub use sequencer::{Event, Sequencer};
pub use settings::Settings;
pub use stamp::{Stamp, TimeBase, Timing};
pub use status::{
    ClockFault, ClusterTime, HeldChange, OpenCase, StaleSwitch, Status, TrustedSwitch, Wait,
    WrongClock,
};
