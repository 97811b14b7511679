//! Bounds the input that a gateway has read and not yet given to a core, over all its connections.
//!
//! It is of two sorts, a connection's `backlog` and a request's `upload`, each with a `pool` of its
//! own. Each connection and each request has a little for free, so that no flood stops a quiet client.

mod backlog;
mod pool;
#[cfg(test)]
mod tests;
mod upload;

use std::sync::Arc;

pub(crate) use self::backlog::MeteredBody;
use self::backlog::{Inflow, MeteredStream};
use self::pool::Pool;
pub(crate) use self::upload::{BUSY, StallWatch, Upload};

const FREE_BACKLOG_BYTES: usize = 16 << 10;
const FREE_UPLOAD_BYTES: usize = 64 << 10;

/// What all connections share.
pub(crate) struct Pools {
    backlog: Arc<Pool>,
    uploads: Arc<Pool>,
}

impl Pools {
    pub fn new(backlog_bytes: usize, upload_bytes: usize) -> Self {
        let backlog = Pool::new(backlog_bytes, FREE_BACKLOG_BYTES);
        Self { backlog, uploads: Pool::new(upload_bytes, FREE_UPLOAD_BYTES) }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.used_bytes()
    }

    pub fn upload(&self) -> Upload {
        Upload::of(&self.uploads)
    }

    /// Meters a new connection. Its requests' bodies must go through [`Inflow::meter`].
    pub fn meter<S>(&self, stream: S) -> (MeteredStream<S>, Arc<Inflow>) {
        Inflow::of(stream, self)
    }
}
