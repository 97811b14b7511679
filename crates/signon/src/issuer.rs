//! Calls to the issuer. They block.

use std::thread::sleep;
use std::time::{Duration, Instant};

use hopcheck_net::{SignOnSettings, is_private_url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use ureq::http::Response;
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::{Agent, Body};

const TIMEOUT: Duration = Duration::from_secs(10);
const MOST_BYTES: u64 = 1 << 20;
const USUAL_SCOPES: [&str; 4] = ["profile", "email", "groups", OFFLINE];
/// Asks for a refresh token.
pub(crate) const OFFLINE: &str = "offline_access";
/// RFC 8628 gives this as the default pause between polls, and as what `slow_down` adds.
const POLL_S: u64 = 5;

#[derive(Debug, thiserror::Error)]
pub enum IssuerError {
    #[error("the issuer can't be reached: {0}")]
    Unreachable(String),
    #[error("the issuer answered `{code}`{}", detail.as_ref().map(|it| format!(": {it}")).unwrap_or_default())]
    Refused { code: String, detail: Option<String> },
    #[error("the issuer can't be used: {0}")]
    Unfit(String),
}

/// What it takes to sign in. None of it is secret, and a gateway tells it to anyone.
#[derive(Clone, Serialize, Deserialize)]
pub struct Registration {
    pub issuer: String,
    pub client_id: String,
    pub scopes: Option<Vec<String>>,
    /// In PEM.
    pub issuer_authority: Option<String>,
}

impl Registration {
    pub fn of(settings: &SignOnSettings) -> Result<Self, String> {
        let read = |path: &std::path::PathBuf| {
            let problem = |what: &dyn std::fmt::Display| format!("{}: {what}", path.display());
            let pem = std::fs::read_to_string(path).map_err(|it| problem(&it))?;
            // It is handed to whoever asks, so it must hold no key.
            let is_certificate = |item| matches!(item, Ok(PemItem::Certificate(_)));
            let is_fit = parse_pem(pem.as_bytes()).map(is_certificate).min() == Some(true);
            is_fit.then_some(pem).ok_or_else(|| problem(&"it must have certificates, and no key"))
        };
        Ok(Self {
            issuer: settings.issuer.clone(),
            client_id: settings.client_id.clone(),
            scopes: settings.scopes.clone(),
            issuer_authority: settings.issuer_authority.as_ref().map(read).transpose()?,
        })
    }
}

#[derive(Deserialize)]
struct Metadata {
    issuer: String,
    jwks_uri: String,
    authorization_endpoint: Option<String>,
    token_endpoint: Option<String>,
    device_authorization_endpoint: Option<String>,
    scopes_supported: Option<Vec<String>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Tokens {
    /// The one that gateways are shown. An access token may be opaque, or for the issuer alone.
    pub id_token: String,
    pub refresh_token: Option<String>,
}

#[derive(Deserialize)]
pub struct DeviceCode {
    device_code: String,
    pub user_code: String,
    #[serde(alias = "verification_url")]
    pub verification_uri: String,
    pub verification_uri_complete: Option<String>,
    expires_in: u32,
    interval: Option<u32>,
}

pub struct Issuer {
    pub(crate) registration: Registration,
    metadata: Metadata,
    agent: Agent,
}

impl Issuer {
    pub fn discover(registration: &Registration) -> Result<Self, IssuerError> {
        let mut tls = TlsConfig::builder();
        if let Some(pem) = &registration.issuer_authority {
            let roots = parse_pem(pem.as_bytes()).filter_map(|item| match item {
                Ok(PemItem::Certificate(it)) => Some(it),
                _ => None,
            });
            tls = tls.root_certs(RootCerts::from(roots));
        }
        let config = Agent::config_builder().timeout_global(Some(TIMEOUT)).max_redirects(0);
        let agent = Agent::from(config.http_status_as_error(false).tls_config(tls.build()).build());
        let base = registration.issuer.trim_end_matches('/');
        let url = format!("{base}/.well-known/openid-configuration");
        let metadata: Metadata = read(agent.get(endpoint(Some(&url), "URL")?).call())?;
        if metadata.issuer != registration.issuer {
            let own = metadata.issuer;
            return Err(IssuerError::Unfit(format!("it calls itself {own:?}, so write that")));
        }
        Ok(Self { registration: registration.clone(), metadata, agent })
    }

    /// As JSON web keys, of any sort.
    pub(crate) fn keys(&self) -> Result<Vec<Value>, IssuerError> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<Value>,
        }
        let url = endpoint(Some(&self.metadata.jwks_uri), "jwks_uri")?;
        read(self.agent.get(url).call()).map(|it: Set| it.keys)
    }

    pub(crate) fn authorization_endpoint(&self) -> Result<&str, IssuerError> {
        endpoint(self.metadata.authorization_endpoint.as_ref(), "authorization_endpoint")
    }

    /// Some issuers refuse a scope that they don't know, and others give no groups without theirs.
    pub(crate) fn scopes(&self) -> Vec<&str> {
        let offered = self.metadata.scopes_supported.as_ref();
        let is_offered = |scope: &&str| offered.is_none_or(|all| all.iter().any(|it| it == scope));
        let more = match &self.registration.scopes {
            Some(all) => all.iter().map(String::as_str).filter(|it| *it != "openid").collect(),
            None => Vec::from_iter(USUAL_SCOPES.into_iter().filter(is_offered)),
        };
        [vec!["openid"], more].concat()
    }

    pub fn begin_device_flow(&self) -> Result<DeviceCode, IssuerError> {
        let url = self.metadata.device_authorization_endpoint.as_ref();
        let url = endpoint(url, "device_authorization_endpoint")?;
        self.post(url, &[("scope", &self.scopes().join(" "))])
    }

    /// Waits until the person has answered in their browser.
    pub fn finish_device_flow(&self, code: &DeviceCode) -> Result<Tokens, IssuerError> {
        let end = Instant::now() + Duration::from_secs(code.expires_in.into());
        let mut pause_s = code.interval.map_or(POLL_S, u64::from).max(1);
        loop {
            sleep(Duration::from_secs(pause_s));
            let grant = "urn:ietf:params:oauth:grant-type:device_code";
            match self.tokens(&[("grant_type", grant), ("device_code", &code.device_code)]) {
                Err(IssuerError::Refused { code, .. }) if code == "authorization_pending" => {}
                Err(IssuerError::Refused { code, .. }) if code == "slow_down" => pause_s += POLL_S,
                Err(IssuerError::Unreachable(_)) if Instant::now() < end => {}
                ended => return ended,
            }
        }
    }

    pub(crate) fn refresh(&self, refresh_token: &str) -> Result<Tokens, IssuerError> {
        let mut tokens =
            self.tokens(&[("grant_type", "refresh_token"), ("refresh_token", refresh_token)])?;
        tokens.refresh_token.get_or_insert_with(|| refresh_token.into());
        Ok(tokens)
    }

    pub(crate) fn tokens(&self, form: &[(&str, &str)]) -> Result<Tokens, IssuerError> {
        self.post(endpoint(self.metadata.token_endpoint.as_ref(), "token_endpoint")?, form)
    }

    fn post<T: DeserializeOwned>(
        &self,
        url: &str,
        form: &[(&str, &str)],
    ) -> Result<T, IssuerError> {
        let form = form.iter().copied().chain([("client_id", &*self.registration.client_id)]);
        read(self.agent.post(url).header("accept", "application/json").send_form(form))
    }
}

fn endpoint<'a>(url: Option<&'a String>, name: &str) -> Result<&'a str, IssuerError> {
    match url {
        Some(url) if is_private_url(url) => Ok(url),
        Some(_) => Err(IssuerError::Unfit(format!("its {name} isn't HTTPS"))),
        None => Err(IssuerError::Unfit(format!("it has no {name}"))),
    }
}

fn read<T: DeserializeOwned>(sent: Result<Response<Body>, ureq::Error>) -> Result<T, IssuerError> {
    let unreachable = |error: ureq::Error| IssuerError::Unreachable(error.to_string());
    let mut response = sent.map_err(unreachable)?;
    let body = response.body_mut().with_config().limit(MOST_BYTES).read_to_vec();
    let answer: Value = serde_json::from_slice(&body.map_err(unreachable)?).unwrap_or_default();
    let text = |field: &str| answer[field].as_str().map(|it| it.replace(char::is_control, " "));
    match (response.status(), text("error")) {
        (status, _) if status.is_server_error() => {
            Err(IssuerError::Unreachable(format!("it answered {status}")))
        }
        (_, Some(code)) => Err(IssuerError::Refused { code, detail: text("error_description") }),
        (status, None) if !status.is_success() => {
            Err(IssuerError::Unfit(format!("it answered {status}")))
        }
        _ => serde_json::from_value(answer)
            .map_err(|it| IssuerError::Unfit(format!("its answer can't be read: {it}"))),
    }
}
