//! A browser's sign-in: the authorization code flow, with PKCE.
//!
//! The browser keeps one random secret meanwhile, and all else follows from that. So the flow can end
//! at another gateway than the one where it began.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ring::digest::{SHA256, digest};

use crate::issuer::OFFLINE;
use crate::{Issuer, IssuerError};

pub struct CodeFlow {
    /// It is the PKCE verifier too.
    pub secret: String,
    /// Where the issuer sends the browser back to.
    pub redirect_uri: String,
}

fn hash(text: &str) -> String {
    BASE64.encode(digest(&SHA256, text.as_bytes()))
}

impl CodeFlow {
    pub fn begin(redirect_uri: String) -> Self {
        Self { secret: BASE64.encode(rand::random::<[u8; 32]>()), redirect_uri }
    }

    /// The issuer echoes it, which shows that this browser began the flow that it is ending.
    pub fn state(&self) -> String {
        hash(&format!("state {}", self.secret))
    }

    /// The token must have it.
    pub fn nonce(&self) -> String {
        hash(&format!("nonce {}", self.secret))
    }

    /// Where to send the browser.
    pub fn url(&self, issuer: &Issuer) -> Result<String, IssuerError> {
        let mut scopes = issuer.scopes();
        scopes.retain(|it| *it != OFFLINE);
        let query = form_urlencoded::Serializer::new(String::new())
            .append_pair("response_type", "code")
            .append_pair("client_id", &issuer.registration.client_id)
            .append_pair("redirect_uri", &self.redirect_uri)
            .append_pair("scope", &scopes.join(" "))
            .append_pair("state", &self.state())
            .append_pair("nonce", &self.nonce())
            .append_pair("code_challenge", &hash(&self.secret))
            .append_pair("code_challenge_method", "S256")
            .finish();
        let endpoint = issuer.authorization_endpoint()?;
        Ok(format!("{endpoint}{}{query}", if endpoint.contains('?') { '&' } else { '?' }))
    }

    /// Trades the code that the browser came back with for an ID token. It blocks.
    pub fn finish(&self, issuer: &Issuer, code: &str) -> Result<String, IssuerError> {
        let form = [
            ("grant_type", "authorization_code"),
            ("code", code),
            ("redirect_uri", &self.redirect_uri),
            ("code_verifier", &self.secret),
        ];
        issuer.tokens(&form).map(|it| it.id_token)
    }
}
