//! The sender's calls. They block, and their errors don't name a webhook's URL.

use std::time::Duration;

use hopcheck_faults::{Listed, is_alertmanager};
use ureq::http::{Response, StatusCode, Uri};
use ureq::{Agent, Body};

const TIMEOUT: Duration = Duration::from_secs(10);
const MOST_LISTED_BYTES: u64 = 64 << 20;

pub fn is_url(text: &str) -> bool {
    let is_web =
        |uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.host().is_some();
    text.parse().is_ok_and(is_web)
}

pub fn post(url: &str, body: String) -> Result<(), String> {
    let status = reached(agent().post(url).content_type("application/json").send(body))?.status();
    status.is_success().then_some(()).ok_or_else(|| answered(status))
}

/// Whether it is there and lets this cluster in. An Alertmanager takes a post of no alerts. Others may
/// page for any post, and often answer 403 or 404 to all else, so only a 401 counts against them.
pub fn probe(url: &str) -> Result<(), String> {
    if is_alertmanager(url) {
        return post(url, "[]".into());
    }
    let status = reached(agent().head(url).call())?.status();
    (status != StatusCode::UNAUTHORIZED).then_some(()).ok_or_else(|| answered(status))
}

/// The alerts that an Alertmanager has firing, silenced ones too. `None` if it takes posts, but didn't say.
pub fn list(url: &str) -> Result<Option<Vec<Listed>>, String> {
    listed(url).map_or_else(|| probe(url).map(|()| None), |it| Ok(Some(it)))
}

fn listed(url: &str) -> Option<Vec<Listed>> {
    let request = agent().get(url).query("filter", r#"alertname=~"Hopcheck.*""#);
    let mut response = request.call().ok().filter(|it| it.status().is_success())?;
    let body = response.body_mut().with_config().limit(MOST_LISTED_BYTES).read_to_vec();
    serde_json::from_slice(&body.ok()?).ok()
}

fn agent() -> Agent {
    let config = Agent::config_builder().timeout_global(Some(TIMEOUT)).max_redirects(0);
    config.http_status_as_error(false).build().into()
}

/// A proxy answers 502 to 504 for a server that it can't reach.
fn reached(outcome: Result<Response<Body>, ureq::Error>) -> Result<Response<Body>, String> {
    let response = outcome.map_err(|it| it.to_string())?;
    match response.status().as_u16() {
        502..=504 => Err(answered(response.status())),
        _ => Ok(response),
    }
}

fn answered(status: StatusCode) -> String {
    format!("it answered {status}")
}
