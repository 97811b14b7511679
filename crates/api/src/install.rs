//! The JSON form of what is said about an install.

use serde::Serialize;

use crate::{Install, InstallResult, InstallState};

#[derive(Serialize)]
struct InstallLine<'a> {
    switch: &'a str,
    seq: u64,
    install: &'static str,
    #[serde(skip_serializing_if = "str::is_empty")]
    detail: &'a str,
}

impl InstallResult {
    pub fn line<'a>(&'a self, asked: &'a Install) -> impl Serialize + 'a {
        let install = match self.state() {
            InstallState::Clear => "clear",
            InstallState::Confirmed => "confirmed",
            InstallState::GateAgain => "gate_again",
            InstallState::NotPending => "not_pending",
            InstallState::Refused | InstallState::Unspecified => "refused",
        };
        InstallLine { switch: &asked.switch, seq: asked.seq, install, detail: &self.detail }
    }
}
