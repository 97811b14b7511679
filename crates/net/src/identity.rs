//! Who is at the other end of a connection, and what they may do.

use serde::{Deserialize, Serialize};
use x509_parser::prelude::{ASN1Time, FromDer, X509Certificate};

use crate::authority::BACKDATING;
use crate::{Role, TlsError};

/// What a certificate says of its holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: String,
    pub name: String,
    pub access: Access,
    /// In Unix time.
    pub issued_s: u64,
    /// The last second in which it works.
    pub expires_s: u64,
}

/// What the holder of a credential may do. Every level but `OwnRulesOnly` may read everything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Status, cuts, verdicts, audits and dry runs.
    ReadOnly,
    /// Also changes and progress reports of these switches. In a name, `*` matches any text.
    Switches(Vec<String>),
    /// Everything in the public API, and the upkeep of the log.
    Admin,
    /// A node of the cluster. As a gateway's client, it only reads.
    Node(Role),
    /// Like `Switches`, and their changes may have an `expect` or a local prefix of any breadth.
    ExpectAnything(Vec<String>),
    /// As the level inside, but it reads only the rules of the switches that it may change.
    OwnRulesOnly(Box<Access>),
    /// As the level inside, and it may also waive, vouch and open maintenance windows.
    OnCall(Box<Access>),
}

impl Access {
    /// Whether the holder may record changes or report progress for `switch`.
    pub fn may_change(&self, switch: &str) -> bool {
        match self {
            Access::ReadOnly | Access::Node(_) => false,
            Access::Switches(names) | Access::ExpectAnything(names) => {
                names.iter().any(|name| hopcheck_model::fits_pattern(name, switch))
            }
            Access::Admin => true,
            Access::OwnRulesOnly(inner) | Access::OnCall(inner) => inner.may_change(switch),
        }
    }

    /// Whether the holder may read the rules of `switch`, or with `None`, of any.
    pub fn may_read(&self, switch: Option<&str>) -> bool {
        !matches!(self, Access::OwnRulesOnly(_)) || switch.is_some_and(|it| self.may_change(it))
    }

    /// Whether the holder's changes may have a [blanket](hopcheck_model::Expect::is_blanket)
    /// `expect`, which passes the gate and silences the page whatever the change does.
    pub fn may_expect_anything(&self) -> bool {
        match self {
            Access::OwnRulesOnly(inner) | Access::OnCall(inner) => inner.may_expect_anything(),
            _ => matches!(self, Access::Admin | Access::ExpectAnything(_)),
        }
    }

    /// Whether the holder may waive, vouch and open maintenance windows.
    pub fn is_on_call(&self) -> bool {
        matches!(self, Access::Admin | Access::OnCall(_))
    }

    /// Whether the holder may load the base, edit the network, set intents and the like.
    pub fn is_admin(&self) -> bool {
        *self == Access::Admin
    }
}

impl Identity {
    /// Reads the identity from a DER certificate. It proves nothing until TLS has verified that.
    ///
    /// The subject holds it: the cluster as O, the name as CN and the access, in JSON, as OU.
    pub fn from_certificate(der: &[u8]) -> Result<Self, TlsError> {
        let read = || {
            let (_, certificate) = X509Certificate::from_der(der).ok()?;
            let subject = certificate.subject();
            let access = subject.iter_organizational_unit().next()?.as_str().ok()?;
            let validity = certificate.validity();
            let unix_s = |time: ASN1Time| u64::try_from(time.timestamp()).ok();
            Some(Self {
                cluster: subject.iter_organization().next()?.as_str().ok()?.into(),
                name: subject.iter_common_name().next()?.as_str().ok()?.into(),
                access: serde_json::from_str(access).ok()?,
                issued_s: unix_s(validity.not_before)? + BACKDATING.as_secs(),
                expires_s: unix_s(validity.not_after)?,
            })
        };
        read().ok_or(TlsError::NoIdentity)
    }
}
