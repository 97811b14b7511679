//! Checks tokens against the issuer's keys, and keeps those fresh.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_net::{Access, SignOnSettings, check_name, unix_s};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation};
use serde_json::Value;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::{Issuer, IssuerError, Registration};

/// A key that the issuer has withdrawn is believed for so long.
const REFRESH: Duration = Duration::from_secs(60);
/// Between two fetches, however many tokens name a key that isn't known.
const REST: Duration = Duration::from_secs(1);
/// How long such a token waits for the next.
const PATIENCE: Duration = Duration::from_secs(5);
/// The issuer's clock may be so far ahead. A token's end gets no such grace.
const SKEW_S: u64 = 60;
const MOST_NAME_BYTES: usize = 256;

/// The holder of a good token.
#[derive(Debug)]
pub struct Person {
    /// Never one that a certificate could have.
    pub name: String,
    pub access: Access,
    /// The last second in which the token works.
    pub expires_s: u64,
    pub nonce: Option<String>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("the token isn't a JSON web token that is signed with a public key")]
    Garbled,
    #[error("the token isn't signed by any key of this cluster's issuer")]
    Unsigned,
    #[error("the token's key isn't known, and {0}")]
    NoKeys(String),
    #[error("the token has expired; sign in again")]
    Expired,
    #[error("the token isn't valid yet")]
    Early,
    #[error("the token is from another issuer")]
    OtherIssuer,
    #[error("the token is for another audience")]
    OtherAudience,
    #[error("the token has no usable claim `{0}`")]
    Lacks(String),
    #[error("the issuer hasn't verified the token's email address")]
    UnverifiedEmail,
    #[error("{0} is in no group that has a role in this cluster")]
    NoRole(String),
}

struct Key {
    id: Option<String>,
    key: DecodingKey,
}

/// What the issuer last said, which outlasts its outages.
#[derive(Default)]
struct Known {
    issuer: Option<Arc<Issuer>>,
    keys: Vec<Key>,
    /// When the last fetch that has ended began, and why it failed.
    asked_at: Option<Instant>,
    failure: Option<String>,
}

pub struct Verifier {
    settings: SignOnSettings,
    pub registration: Registration,
    known: watch::Sender<Known>,
    wanted: Notify,
}

impl Verifier {
    /// It knows no keys until [`Self::follow_issuer`] runs.
    pub fn new(settings: &SignOnSettings) -> Result<Self, String> {
        let (registration, known) = (Registration::of(settings)?, watch::Sender::default());
        Ok(Self { settings: settings.clone(), registration, known, wanted: Notify::new() })
    }

    pub async fn follow_issuer(self: Arc<Self>) {
        loop {
            let (asked_at, registration) = (Instant::now(), self.registration.clone());
            let fetched = spawn_blocking(move || fetch(&registration)).await;
            let Ok(fetched) = fetched else { return };
            self.known.send_modify(|known| {
                let failure = fetched.as_ref().err().map(ToString::to_string);
                if let Some(why) = failure.as_ref().filter(|_| known.failure.is_none()) {
                    tracing::warn!(
                        why,
                        "can't get the issuer's keys, so those that are known stay"
                    );
                }
                if let Ok((issuer, keys)) = fetched {
                    (known.issuer, known.keys) = (Some(issuer.into()), keys);
                }
                (known.asked_at, known.failure) = (Some(asked_at), failure);
            });
            sleep(REST).await;
            _ = timeout(REFRESH, self.wanted.notified()).await;
        }
    }

    /// Whether the last try to get its keys worked.
    pub fn reaches_issuer(&self) -> bool {
        let known = self.known.borrow();
        known.issuer.is_some() && known.failure.is_none()
    }

    pub async fn issuer(&self) -> Result<Arc<Issuer>, String> {
        if !self.reaches_issuer() {
            self.fetch_again().await;
        }
        let known = self.known.borrow();
        match (&known.failure, &known.issuer) {
            (None, Some(issuer)) => Ok(issuer.clone()),
            (failure, _) => Err(failure.as_deref().unwrap_or("the issuer doesn't answer").into()),
        }
    }

    pub async fn verify(&self, token: &str) -> Result<Person, Refusal> {
        let check = || check(&self.settings, &self.known.borrow().keys, token);
        match check() {
            Err(Refusal::Unsigned) => self.fetch_again().await,
            ended => return ended,
        }
        let checked = check();
        match (checked, self.known.borrow().failure.clone()) {
            (Err(Refusal::Unsigned), Some(failure)) => Err(Refusal::NoKeys(failure)),
            (ended, _) => ended,
        }
    }

    async fn fetch_again(&self) {
        let (now, mut known) = (Instant::now(), self.known.subscribe());
        self.wanted.notify_one();
        _ = timeout(PATIENCE, known.wait_for(|it| it.asked_at >= Some(now))).await;
    }
}

fn fetch(registration: &Registration) -> Result<(Issuer, Vec<Key>), IssuerError> {
    let issuer = Issuer::discover(registration)?;
    let usable = |key: Value| {
        let jwk: Jwk = serde_json::from_value(key).ok()?;
        let signs = matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature));
        let key = DecodingKey::from_jwk(&jwk).ok().filter(|_| signs)?;
        Some(Key { id: jwk.common.key_id, key })
    };
    let keys = issuer.keys()?.into_iter().filter_map(usable).collect();
    Ok((issuer, keys))
}

fn check(settings: &SignOnSettings, keys: &[Key], token: &str) -> Result<Person, Refusal> {
    let header = jsonwebtoken::decode_header(token).map_err(|_| Refusal::Garbled)?;
    // Anyone who can read a shared secret among the keys could sign with it.
    if header.alg.family() == AlgorithmFamily::Hmac {
        return Err(Refusal::Garbled);
    }
    let mut validation = Validation::new(header.alg);
    validation.set_issuer(&[&settings.issuer]);
    validation
        .set_audience(&Vec::from_iter(settings.audiences.iter().chain([&settings.client_id])));
    validation.set_required_spec_claims(&["exp", "iss", "aud"]);
    (validation.validate_nbf, validation.leeway) = (true, SKEW_S);
    let fits = |it: &&Key| {
        it.key.family() == header.alg.family() && (header.kid.is_none() || it.id == header.kid)
    };
    for Key { key, .. } in keys.iter().filter(fits) {
        return Err(
            match jsonwebtoken::decode(token, key, &validation).map_err(|it| it.into_kind()) {
                Ok(token) => return person(settings, &token.claims),
                Err(ErrorKind::InvalidSignature) => continue,
                Err(ErrorKind::ExpiredSignature) => Refusal::Expired,
                Err(ErrorKind::ImmatureSignature) => Refusal::Early,
                Err(ErrorKind::InvalidIssuer) => Refusal::OtherIssuer,
                Err(ErrorKind::InvalidAudience) => Refusal::OtherAudience,
                Err(ErrorKind::MissingRequiredClaim(it) | ErrorKind::InvalidClaimFormat(it)) => {
                    Refusal::Lacks(it)
                }
                Err(_) => Refusal::Garbled,
            },
        );
    }
    Err(Refusal::Unsigned)
}

fn person(settings: &SignOnSettings, claims: &Value) -> Result<Person, Refusal> {
    let expires_s = (claims["exp"].as_f64().unwrap_or_default() as u32).saturating_sub(1).into();
    if unix_s() > expires_s {
        return Err(Refusal::Expired);
    }
    // A name with dots may be a path into nested objects, such as `realm_access.roles`.
    let claim = |name: &str| {
        claims.get(name).unwrap_or_else(|| name.split('.').fold(claims, |it, part| &it[part]))
    };
    let is_fit =
        |it: &&str| (1..=MOST_NAME_BYTES).contains(&it.len()) && !it.contains(char::is_control);
    let name = match claim(&settings.name_claim) {
        // A program's token has no email address.
        Value::Null => &claims["sub"],
        name => name,
    };
    let name =
        name.as_str().filter(is_fit).ok_or_else(|| Refusal::Lacks(settings.name_claim.clone()))?;
    let verified = &claims["email_verified"];
    if claims["email"] == name && (*verified == false || *verified == "false") {
        return Err(Refusal::UnverifiedEmail);
    }
    let name = if check_name("", name).is_ok() { format!("user:{name}") } else { name.into() };
    let groups = match claim(&settings.groups_claim) {
        Value::Array(all) => all.iter().filter_map(Value::as_str).collect(),
        one => Vec::from_iter(one.as_str()),
    };
    let Some(access) = settings.roles.access_of(&groups) else { return Err(Refusal::NoRole(name)) };
    Ok(Person { name, access, expires_s, nonce: claims["nonce"].as_str().map(Into::into) })
}
