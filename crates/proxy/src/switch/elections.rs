//! Which controller is each role's primary, as the switch has told the streams that are open.
//!
//! The switch alone decides. The proxy listens only so that a backup's write is never gated.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tonic::{Code, Status};

use crate::grpc::decode;
use crate::p4::{Role, StreamMessage, Uint128};

#[derive(Clone, Default)]
pub struct Elections(Arc<Mutex<Streams>>);

#[derive(Default)]
struct Streams {
    opened: u64,
    /// Each one's role, and its primary if it has one.
    told: BTreeMap<u64, (Role, Option<Uint128>)>,
}

/// Hears one stream, until it is dropped.
pub struct Listener {
    elections: Elections,
    stream: u64,
}

impl Elections {
    pub fn listen(&self) -> Listener {
        let mut streams = self.0.lock();
        streams.opened += 1;
        Listener { elections: self.clone(), stream: streams.opened }
    }

    /// A role with no stream through the proxy is left to the switch.
    pub fn check(&self, role: &Role, election_id: Option<Uint128>) -> Result<(), Status> {
        let streams = self.0.lock();
        let mut told = streams.told.values().filter(|(own, _)| own == role).peekable();
        if told.peek().is_none()
            || told.any(|(_, primary)| *primary == Some(election_id.unwrap_or_default()))
        {
            return Ok(());
        }
        Err(Status::permission_denied("this controller is not the primary"))
    }
}

impl Listener {
    pub fn hear(&self, response: &Bytes) {
        let Ok(StreamMessage { arbitration: Some(told) }) = decode(response) else { return };
        let has_primary = Code::from(told.status.unwrap_or_default().code) != Code::NotFound;
        let primary = has_primary.then(|| told.election_id.unwrap_or_default());
        self.elections.0.lock().told.insert(self.stream, (told.role.unwrap_or_default(), primary));
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.elections.0.lock().told.remove(&self.stream);
    }
}
