//! Which builds may work together in one cluster.
//!
//! All that nodes send and store has one number, its [`Format`]. A build knows a range of them, and the log
//! says which one is in use. Nobody sends or stores anything of a later one. So the nodes can be upgraded
//! one at a time, and can go back, until an administrator raises it. docs/testing.md says how to add one.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// The oldest that this build can send and store. It opens the folders of any earlier release.
    pub const OLDEST: Self = Self(3);
    pub const NEWEST: Self = Self(3);
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What each end of a link says of its build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    /// The cluster's format, once the process knows it.
    pub oldest: Format,
    pub newest: Format,
}

/// A process's own release, and those at the other ends of its links. Clones share them.
#[derive(Clone)]
pub struct Releases(Arc<Mutex<Known>>);

struct Known {
    own: Release,
    /// A peer's links keep its entry alive.
    peers: BTreeMap<String, Weak<Release>>,
}

impl Release {
    /// Says why not, if this is too old to work with `other`.
    pub fn check_against(&self, name: &str, other: &Self) -> Result<(), String> {
        let (Self { version, newest, .. }, needed) = (self, other.oldest);
        (*newest >= needed).then_some(()).ok_or_else(|| {
            format!(
                "`{name}` runs {version}, which knows formats up to {newest}, and {needed} is needed; \
                 upgrade it to {}",
                other.version
            )
        })
    }
}

impl Default for Releases {
    fn default() -> Self {
        let version = env!("CARGO_PKG_VERSION").into();
        let own = Release { version, oldest: Format::OLDEST, newest: Format::NEWEST };
        Self(Arc::new(Known { own, peers: BTreeMap::new() }.into()))
    }
}

impl Releases {
    pub fn own(&self) -> Release {
        self.0.lock().own.clone()
    }

    /// The cluster's, or an older one while the news is on its way.
    pub fn format(&self) -> Format {
        self.0.lock().own.oldest
    }

    pub fn set_format(&self, logged: Format) {
        self.0.lock().own.oldest = logged.clamp(Format::OLDEST, Format::NEWEST);
    }

    /// `None` unless a link to it is open.
    pub fn of(&self, peer: &str) -> Option<Arc<Release>> {
        self.0.lock().peers.get(peer)?.upgrade()
    }

    /// The peer counts for as long as the result is kept.
    pub(crate) fn meet(&self, peer: &str, release: Release) -> Arc<Release> {
        let peers = &mut self.0.lock().peers;
        let known = peers.get(peer).and_then(Weak::upgrade);
        let is_same =
            |it: &Arc<Release>| (&it.version, it.newest) == (&release.version, release.newest);
        known.filter(is_same).unwrap_or_else(|| {
            let release = Arc::new(release);
            peers.retain(|_, it| it.strong_count() > 0);
            peers.insert(peer.into(), Arc::downgrade(&release));
            release
        })
    }
}

#[test]
fn a_peers_release_is_known_for_as_long_as_any_link_to_it_is_open() {
    let releases = Releases::default();
    let next = Release { version: "next".into(), ..releases.own() };
    let [first, second] = [(); 2].map(|()| releases.meet("v2", next.clone()));
    drop(first);
    assert_eq!(releases.of("v2").as_deref(), Some(&next));
    drop(second);
    assert_eq!(releases.of("v2"), None);
}
