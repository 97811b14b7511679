//! Runs the built command.
#![allow(dead_code, reason = "a toolbox for all the test modules")]

mod background;
mod cluster;
pub mod relay;
pub mod webhook;

pub use background::Background;
#[allow(unused_imports)]
pub use cluster::{Cluster, free_ports, send_signal};

use serde_json::Value;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// Only there to end a test that hangs. Nothing is measured against it.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Two racks under two spines. Rack N has 10.1.N.0/24 on its port `h`.
pub const NETWORK: &str = r#"{"switches": [
  {"name": "tor1", "edge_ports": ["h"]}, {"name": "tor2", "edge_ports": ["h"]},
  {"name": "spine1", "transit": true}, {"name": "spine2", "transit": true}],
 "links": [["tor1", "up1", "spine1", "t1"], ["tor1", "up2", "spine2", "t1"],
           ["tor2", "up1", "spine1", "t2"], ["tor2", "up2", "spine2", "t2"]]}"#;

/// A healthy base for [`NETWORK`].
pub fn base() -> String {
    let mut lines = String::new();
    for (rack, other) in [(1, 2), (2, 1)] {
        let dst = format!("10.1.{rack}.0/24");
        lines += &change(&format!("tor{rack}"), 0, &[route(&dst, &["h"])]);
        lines += &change(&format!("tor{other}"), 0, &[route(&dst, &["up1", "up2"])]);
        for spine in ["spine1", "spine2"] {
            lines += &change(spine, 0, &[route(&dst, &[&format!("t{rack}")])]);
        }
    }
    lines
}

/// A line of a change file, with its line break.
pub fn change(switch: &str, seq: u64, ops: &[Value]) -> String {
    format!("{}\n", serde_json::json!({"switch": switch, "seq": seq, "ops": ops}))
}

pub fn route(dst: &str, ports: &[&str]) -> Value {
    serde_json::json!({"op": "set_route", "dst": dst, "action": {"ports": ports}})
}

/// A temporary folder that holds [`NETWORK`] as `network.json` and [`base`] as `base.jsonl`.
pub fn fabric() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("network.json"), NETWORK).unwrap();
    std::fs::write(dir.path().join("base.jsonl"), base()).unwrap();
    dir
}

/// A path in the `shared` folder beside the checkout. Mark the test with `#[needs]`.
pub fn shared(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared").join(path)
}

/// This build, unless `HOPCHECK_UNDER_TEST` names another.
pub fn hopcheck() -> Command {
    let other = std::env::var_os("HOPCHECK_UNDER_TEST");
    Command::new(other.unwrap_or(env!("CARGO_BIN_EXE_hopcheck").into()))
}

/// What a finished command left.
#[derive(Debug)]
pub struct Run {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    /// Runs `hopcheck ARGS` in `dir`, with `stdin` as its standard input.
    pub fn new(dir: &Path, args: &[&str], stdin: &str) -> Run {
        let mut command = hopcheck();
        command.current_dir(dir).args(args);
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn().unwrap();
        let (mut pipe, stdin) = (child.stdin.take().unwrap(), stdin.to_owned());
        std::thread::spawn(move || pipe.write_all(stdin.as_bytes()));
        let output = child.wait_with_output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        let code = output.status.code().unwrap_or(-1);
        Run { code, stdout: text(output.stdout), stderr: text(output.stderr) }
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Run {
        assert_eq!(self.code, code, "{}\n{}", self.stdout, self.stderr);
        self
    }

    /// Standard output, which must be one JSON object a line.
    #[track_caller]
    pub fn json(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }

    /// Each verdict as `switch seq result`, followed by its kinds or its reason for `unknown`.
    #[track_caller]
    pub fn verdicts(&self) -> Vec<String> {
        self.json().iter().map(brief).collect()
    }
}

pub fn brief(verdict: &Value) -> String {
    let mut words = vec![&verdict["switch"], &verdict["seq"], &verdict["result"]];
    words.extend(verdict["violations"].as_array().into_iter().flatten().map(|it| &it["kind"]));
    words.extend(Some(&verdict["reason"]).filter(|_| verdict["result"] == "unknown"));
    words.dedup();
    let words = words.iter().map(|word| word.as_str().map_or(word.to_string(), str::to_owned));
    words.collect::<Vec<_>>().join(" ")
}

/// Polls until `ready` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut ready: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = ready() {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
