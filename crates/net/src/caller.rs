//! Who is at the other end of an open connection, for as long as their credential holds.
//!
//! TLS checks a certificate once, and on a resumed session not at all. So every port asks a
//! [`Caller`] after the handshake, and closes the connection when it has [`Caller::lapsed`].

use std::collections::BTreeMap;
use std::future::pending;
use std::time::{Duration, SystemTime};

use hopcheck_model::{Change, Expect, Name};
use tokio::sync::watch;

use crate::{Access, Identity};

/// The service by which an administrator revokes. It takes a name and a time, as in [`Revoked`],
/// and the leader answers with a `Result<(), String>` once that is logged. Other nodes hang up.
pub const REVOKE_SERVICE: &str = "revoke";
/// Timers don't follow the calendar when it is stepped, so it is read again this often.
const REREAD: Duration = Duration::from_secs(5);

/// For each name, the Unix time in seconds up to which the credentials issued to it are void.
pub type Revoked = BTreeMap<Name, u64>;

pub fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// The revocations that a process has heard of. They only grow, so it doesn't matter in what order
/// they are heard, or from whom. Clones share them.
#[derive(Clone, Default)]
pub struct Revocations(watch::Sender<Revoked>);

impl Revocations {
    pub fn extend(&self, more: Revoked) {
        self.0.send_if_modified(|known| {
            let more: Vec<_> =
                more.into_iter().filter(|it| known.get(&it.0) < Some(&it.1)).collect();
            let has_grown = !more.is_empty();
            known.extend(more);
            has_grown
        });
    }

    pub fn subscribe(&self) -> watch::Receiver<Revoked> {
        self.0.subscribe()
    }

    /// The holder of a certificate that the cluster's authority has signed. It may have lapsed.
    pub fn caller(&self, identity: Identity) -> Caller {
        let Identity { name, access, issued_s, expires_s, .. } = identity;
        let mut revoked = self.subscribe();
        let name = Name::from(name);
        let was_revoked = revoked.borrow_and_update().get(&name) >= Some(&issued_s);
        Caller { access, holder: Some(Holder { name, issued_s, expires_s, was_revoked, revoked }) }
    }
}

/// Why a credential no longer works.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lapse {
    #[error("the credential `{0}` has expired; make a new one with `hopcheck certs`")]
    Expired(Name),
    #[error("the credential `{0}` has been revoked")]
    Revoked(Name),
}

#[derive(Debug)]
pub struct Caller {
    pub access: Access,
    holder: Option<Holder>,
}

#[derive(Debug)]
struct Holder {
    name: Name,
    issued_s: u64,
    expires_s: u64,
    /// By the last list that `revoked` has seen. Until that grows, a check takes no lock.
    was_revoked: bool,
    revoked: watch::Receiver<Revoked>,
}

/// A caller without a credential, as on loopback. It has no name and never lapses.
impl From<Access> for Caller {
    fn from(access: Access) -> Self {
        Self { access, holder: None }
    }
}

impl Caller {
    /// The name in its certificate.
    pub fn name(&self) -> Option<Name> {
        self.holder.as_ref().map(|holder| holder.name.clone())
    }

    /// Reads no clock, and is cheap enough for every change.
    pub fn check_revocation(&self) -> Result<(), Lapse> {
        let Some(Holder { name, issued_s, was_revoked, revoked, .. }) = &self.holder else {
            return Ok(());
        };
        let has_grown = revoked.has_changed().unwrap_or(true);
        match *was_revoked || has_grown && revoked.borrow().get(name) >= Some(issued_s) {
            true => Err(Lapse::Revoked(name.clone())),
            false => Ok(()),
        }
    }

    /// Says why not, if the caller may not record this change of `switch`.
    pub fn may_record(&self, switch: &str, change: &Change) -> Result<(), String> {
        self.check_revocation().map_err(|lapse| lapse.to_string())?;
        if !self.access.may_change(switch) {
            return Err(format!("this credential may not change `{switch}`"));
        }
        if Expect::is_blanket(&change.expect) && !self.access.may_expect_anything() {
            let why = "an `expect` this broad needs a credential made with --expect-anything; \
                       give it a `match` that is narrower than an IPv4 /8 or an IPv6 /32";
            return Err(why.into());
        }
        Ok(())
    }

    pub fn check(&self) -> Result<(), Lapse> {
        match &self.holder {
            Some(it) if unix_s() > it.expires_s => Err(Lapse::Expired(it.name.clone())),
            _ => self.check_revocation(),
        }
    }

    /// Resolves once [`Self::check`] fails.
    pub async fn lapsed(&self) -> Lapse {
        let Some(holder) = &self.holder else { return pending().await };
        let end = SystemTime::UNIX_EPOCH + Duration::from_secs(holder.expires_s + 1);
        let mut revoked = holder.revoked.clone();
        loop {
            if let Err(lapse) = self.check() {
                return lapse;
            }
            let left = end.duration_since(SystemTime::now()).unwrap_or_default();
            tokio::select! {
                Ok(()) = revoked.changed() => {}
                () = tokio::time::sleep(left.min(REREAD)) => {}
            }
        }
    }
}
