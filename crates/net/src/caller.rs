//! Who is at the other end of an open connection, for as long as their credential holds.
//!
//! TLS checks a certificate once, and on a resumed session not at all. So every port asks a
//! [`Caller`] after the handshake, and closes the connection when it has [`Caller::lapsed`].

use std::future::pending;
use std::time::{Duration, SystemTime};

use hopcheck_model::{Change, Expect, Name};
use tokio::sync::watch;

use crate::{Access, Identity, Revoked};

/// Timers don't follow the calendar when it is stepped, so it is read again this often.
const REREAD: Duration = Duration::from_secs(5);

pub fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Why a credential no longer works.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lapse {
    #[error("the credential `{0}` has expired; make a new one with `hopcheck certs`")]
    Expired(Name),
    #[error("the credential `{0}` has been revoked")]
    Revoked(Name),
    #[error("the token has expired; sign in again")]
    TokenExpired,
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
    /// It showed a token, and not a certificate.
    is_person: bool,
    /// By the last list that `revoked` has seen. Until that grows, a check takes no lock.
    was_revoked: bool,
    revoked: watch::Receiver<Revoked>,
    is_complete: watch::Receiver<bool>,
}

/// A caller without a credential, as on loopback. It has no name and never lapses.
impl From<Access> for Caller {
    fn from(access: Access) -> Self {
        Self { access, holder: None }
    }
}

impl Caller {
    pub(crate) fn holding(
        (identity, is_person): (Identity, bool),
        mut revoked: watch::Receiver<Revoked>,
        is_complete: watch::Receiver<bool>,
    ) -> Self {
        let Identity { name, access, issued_s, expires_s, .. } = identity;
        let name = Name::from(name);
        let was_revoked = revoked.borrow_and_update().get(&name) >= Some(&issued_s);
        let holder =
            Holder { name, issued_s, expires_s, is_person, was_revoked, revoked, is_complete };
        Self { access, holder: Some(holder) }
    }

    /// False while this node has yet to hear from the log, and so may not know of a revocation.
    pub fn is_vetted(&self) -> bool {
        self.holder.as_ref().is_none_or(|holder| *holder.is_complete.borrow())
    }

    pub fn is_person(&self) -> bool {
        self.holder.as_ref().is_some_and(|holder| holder.is_person)
    }

    /// The name in its certificate or token.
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
        self.may_excuse([change]).map_err(str::to_owned)
    }

    /// Says why not, if the changes of one step excuse more faults between them than the caller may.
    pub fn may_excuse<'a>(
        &self,
        step: impl IntoIterator<Item = &'a Change>,
    ) -> Result<(), &'static str> {
        if self.access.may_expect_anything() {
            return Ok(());
        }
        let step = Vec::from_iter(step);
        let expected = Vec::from_iter(step.iter().flat_map(|it| &it.expect).cloned());
        if Expect::is_blanket(&expected) {
            return Err("an `expect` this broad needs a credential made with --expect-anything; \
                        give it a `match` that is narrower than an IPv4 /8 or an IPv6 /32");
        }
        Expect::check_locals(step)
    }

    pub fn check(&self) -> Result<(), Lapse> {
        match &self.holder {
            Some(it) if it.is_person && unix_s() > it.expires_s => Err(Lapse::TokenExpired),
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
