//! The names that an HTTP port answers to.
//!
//! Without TLS they must be local, or a web page could have its own name resolve to this machine and
//! read the answers.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::header;
use axum::http::uri::Authority;
use hopcheck_net::Credential;

pub const NEEDS_LOCAL_NAME: &str = "without TLS, call this node by its address or as localhost";

#[derive(Clone)]
pub struct HostNames {
    /// `None` with TLS, where any name will do.
    own: Option<Arc<str>>,
}

impl HostNames {
    /// `address` is the port's `host:port` in the cluster file.
    pub fn new(address: &str, credential: Option<&Credential>) -> Self {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        Self { own: credential.is_none().then(|| host.into()) }
    }

    /// The host and port that the request names, if the host is one of these.
    pub fn named_by(&self, request: &Request) -> Option<Authority> {
        let in_header = || request.headers().get(header::HOST)?.to_str().ok()?.parse().ok();
        request.uri().authority().cloned().or_else(in_header).filter(|it| self.has(it.host()))
    }

    fn has(&self, host: &str) -> bool {
        let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        let is = |name: &str| name.eq_ignore_ascii_case(host);
        self.own.as_deref().is_none_or(|own| is_address || is("localhost") || is(own))
    }
}
