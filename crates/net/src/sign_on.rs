//! The cluster file's `[sign_on]` table: who vouches for people, and what their groups may do.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::Access;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignOnSettings {
    /// The OpenID Connect issuer's URL, exactly as its tokens have it.
    pub issuer: String,
    /// Of the public client that the issuer has for this cluster.
    pub client_id: String,
    /// Tokens for these are taken too, beside those for `client_id`.
    #[serde(default)]
    pub audiences: Vec<String>,
    /// What to ask for beside `openid`. By default, the usual ones that the issuer offers.
    #[serde(default)]
    pub scopes: Option<Vec<String>>,
    #[serde(default = "default_name_claim")]
    pub name_claim: String,
    #[serde(default = "default_groups_claim")]
    pub groups_claim: String,
    /// A PEM file of the authorities to trust for the issuer's HTTPS, in place of the public ones.
    #[serde(default)]
    pub issuer_authority: Option<PathBuf>,
    pub roles: Roles,
}

fn default_name_claim() -> String {
    "email".into()
}

fn default_groups_claim() -> String {
    "groups".into()
}

/// The issuer's groups that have each role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Roles {
    pub viewer: Vec<String>,
    #[serde(alias = "on-call")]
    pub on_call: Vec<String>,
    pub deployer: Vec<String>,
    pub administrator: Vec<String>,
}

impl Roles {
    /// The rights of all the roles that these groups have. `None` if they have none.
    pub fn access_of(&self, groups: &[&str]) -> Option<Access> {
        let has = |role: &[String]| role.iter().any(|it| groups.contains(&it.as_str()));
        if has(&self.administrator) {
            return Some(Access::Admin);
        }
        let deploys = has(&self.deployer).then(|| Access::Switches(vec!["*".into()]));
        if has(&self.on_call) {
            return Some(Access::OnCall(deploys.unwrap_or(Access::ReadOnly).into()));
        }
        deploys.or(has(&self.viewer).then_some(Access::ReadOnly))
    }
}

impl Access {
    /// The roles whose rights it has some of.
    pub fn roles(&self) -> Vec<&'static str> {
        match self {
            Access::Admin => vec!["administrator"],
            Access::ReadOnly | Access::Node(_) => vec!["viewer"],
            Access::Switches(_) | Access::ExpectAnything(_) => vec!["deployer"],
            Access::OwnRulesOnly(inner) => inner.roles(),
            Access::OnCall(inner) if **inner == Access::ReadOnly => vec!["on_call"],
            Access::OnCall(inner) => [vec!["on_call"], inner.roles()].concat(),
        }
    }
}

impl SignOnSettings {
    pub(crate) fn check(&self) -> Result<(), String> {
        if !is_private_url(&self.issuer) {
            return Err("`sign_on.issuer` must be an https:// URL, or http:// on loopback".into());
        }
        if self.audiences.iter().chain([&self.client_id]).any(String::is_empty) {
            return Err("`sign_on.client_id` and each of `audiences` must have some text".into());
        }
        if self.roles == Roles::default() {
            return Err("`sign_on.roles` gives no group a role, so nobody could sign in".into());
        }
        Ok(())
    }
}

/// Whether no other machine can read or forge what passes to and from the URL.
pub fn is_private_url(url: &str) -> bool {
    let is_loopback = |rest: &str| {
        let authority = rest.split('/').next().unwrap_or_default();
        let host = authority.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
        let host = host.map_or(authority, |(host, _)| host).trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
    };
    url.starts_with("https://") || url.strip_prefix("http://").is_some_and(is_loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_only_for_loopback() {
        for url in
            ["https://id.example", "http://127.0.0.1:9/a", "http://[::1]:9", "http://localhost"]
        {
            assert!(is_private_url(url), "{url}");
        }
        for url in
            ["http://id.example", "http://localhost.example", "http://localhost:1@id.example", "id"]
        {
            assert!(!is_private_url(url), "{url}");
        }
    }
}
