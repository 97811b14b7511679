//! The leader's part in judging only what really happened.
//!
//! Shards judge every step on its cut as if that were the truth. A safe answer is final. An unsafe
//! one is **weighed** once the steps around it in time are known: the shards look for a witness
//! that no stale switch and no nearby change bears on. When a late report comes, or a stale switch
//! catches up, they **rewind** and judge in time order, which yields late findings and withdrawals.
//!
//! Every doubt ends in a proof, or in a line that says there is none: see `cases::End`.
//!
//! What weighing gives depends on when it is done, so a ruling must be durable before anyone is
//! told of it. Nothing else here has to be repeatable: notices may repeat.

mod afters;
mod alarms;
mod cases;
mod pace;
mod question;
mod recall;
mod reviewer;
mod timeline;
mod unchecked;
mod weighing;

pub use alarms::Topic;
pub use question::{Found, Gap, Review, Swap, Task, Trail};
pub use recall::{Memory, Recall};
pub use reviewer::{Action, Reviewer};
pub use unchecked::unchecked_lines;
