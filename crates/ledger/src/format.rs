//! The value that says which [`Format`] the cluster sends and stores.

use hopcheck_net::Format;

use crate::{Entry, Head};

const BLOB: &str = "format";
const BLOB_VERSION: u8 = 1;

impl Head {
    /// `None` for a new log, and for one of 0.6.0 or before.
    pub fn logged_format(&self) -> Option<Format> {
        self.value(BLOB, BLOB_VERSION)
    }

    /// Nothing of a later format may be sent or stored.
    pub fn format(&self) -> Format {
        self.logged_format().unwrap_or(Format::OLDEST)
    }
}

impl Entry {
    pub fn format(format: Format) -> Self {
        Self::value(BLOB, BLOB_VERSION, &format)
    }
}
