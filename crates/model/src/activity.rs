//! A summary of the history: who changed what.

use crate::{At, Name};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The changes of one sender in a span, or of all the senders that have no line of their own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// `None` without TLS, and for several senders.
    pub sender: Option<Name>,
    pub senders: u64,
    pub first: Option<At>,
    pub last: Option<At>,
    /// An edit of the network or of the intents counts as one.
    pub changes: u64,
    /// How many are `safe`, `expected`, `unknown` and `unsafe`, going by late findings too.
    pub results: BTreeMap<String, u64>,
    /// How many operations wrote `routes`, `filters`, `groups`, `ports` and so on.
    pub ops: BTreeMap<String, u64>,
    pub switch_count: u64,
    /// The commonest few of each, with how often.
    pub switches: Vec<(String, u64)>,
    pub prefixes: Vec<(String, u64)>,
    pub meta: Vec<(String, u64)>,
}
