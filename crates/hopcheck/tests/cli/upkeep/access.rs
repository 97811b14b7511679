//! What a credential allows, for how long, and what is recorded of its holder.

use crate::harness::{Background, Cluster, Run, change, eventually, hopcheck, route};
use hopcheck_net::{Access, Authority, Config, Credential, SERVER_NAME, unix_s};
use serde_json::{Value, json};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

const CONFIG: &str = "cluster/cluster.toml";

pub fn certs(cluster: &Cluster, flags: &str) -> Run {
    let args = ["certs", "--config", CONFIG].into_iter().chain(flags.split_whitespace());
    Run::new(cluster.dir.path(), &args.collect::<Vec<_>>(), "")
}

/// The fabric with TLS, and a credential `spines` for those switches.
pub fn secured() -> Cluster {
    let mut cluster = Cluster::fabric(&[]);
    cluster.stop();
    certs(&cluster, "").exits(0);
    certs(&cluster, "--client spines --switches spine*").exits(0);
    cluster.resume();
    cluster
}

pub fn credential(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.folder().join(format!("tls/{holder}.pem"))
}

pub fn run_as(cluster: &Cluster, holder: &str, words: &str, stdin: &str) -> Run {
    let path = credential(cluster, holder);
    let mut words = words.split(' ');
    let command = words.next().unwrap();
    let args: Vec<_> = ["--credential", path.to_str().unwrap()].into_iter().chain(words).collect();
    cluster.run(command, &args, stdin)
}

/// A `submit` that stays connected, and has had one change of `spine1` answered.
fn connected(cluster: &Cluster, holder: &str, seq: u64) -> Option<Background> {
    let mut submit = hopcheck();
    submit.args(["submit", "--json", "--server", &cluster.server, "-", "--credential"]);
    submit.arg(credential(cluster, holder));
    submit.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut submit = Background::start(&mut submit);
    _ = submit.stdin.as_mut().unwrap().write_all(change("spine1", seq, &[]).as_bytes());
    let mut verdict = String::new();
    BufReader::new(submit.stdout.as_mut().unwrap()).read_line(&mut verdict).unwrap();
    verdict.contains(r#""safe""#).then_some(submit)
}

/// Sends a change of `spine2`, which must stop the client unrecorded. Returns what it says.
fn last_words(cluster: &Cluster, mut submit: Background) -> String {
    _ = submit.stdin.take().unwrap().write_all(change("spine2", 1, &[]).as_bytes());
    assert_eq!(eventually("it stops", || submit.try_wait().unwrap()).code(), Some(2));
    let next = change("spine2", 1, &[route("10.1.1.0/24", &["t1"])]);
    assert_eq!(run_as(cluster, "admin", "submit -", &next).verdicts(), ["spine2 1 safe"]);
    std::io::read_to_string(submit.stderr.take().unwrap()).unwrap()
}

/// The reply to `GET /v1/status`, and whether its TLS session was resumed.
fn get_status(cluster: &Cluster, credential: &Credential) -> (String, bool) {
    get(cluster.server.split(',').next().unwrap(), "/v1/status", credential)
}

/// The reply is empty if nothing listens.
pub fn get(address: &str, path: &str, credential: &Credential) -> (String, bool) {
    let Ok(socket) = TcpStream::connect(address) else { return Default::default() };
    let name = SERVER_NAME.try_into().unwrap();
    let session = rustls::ClientConnection::new(credential.client_config(), name).unwrap();
    let mut stream = rustls::StreamOwned::new(session, socket);
    let request = format!("GET {path} HTTP/1.1\r\nhost: hopcheck\r\nconnection: close\r\n\r\n");
    _ = stream.write_all(request.as_bytes());
    let mut reply = Vec::new();
    _ = stream.read_to_end(&mut reply);
    let is_resumed = stream.conn.handshake_kind() == Some(rustls::HandshakeKind::Resumed);
    (String::from_utf8(reply).unwrap(), is_resumed)
}

#[test]
fn an_expired_credential_fails_on_open_connections_and_resumed_sessions() {
    let cluster = secured();
    let config = Config::load(&cluster.dir.path().join(CONFIG)).unwrap();
    let authority = Authority::open(config.tls.as_ref().unwrap(), &config.cluster).unwrap();
    // On a busy machine a short life may be over before it is used.
    let (holder, brief, open) = (1..=6)
        .find_map(|round| {
            let (holder, life) = (format!("brief{round}"), Duration::from_secs(1 << round));
            let path = authority.issue_to_client(&holder, &Access::Admin, life).unwrap();
            let brief = Credential::load(&path).unwrap();
            let open = connected(&cluster, &holder, 1)?;
            get_status(&cluster, &brief).0.contains("200 OK").then_some((holder, brief, open))
        })
        .unwrap();
    eventually("it has expired", || (unix_s() > brief.identity().expires_s + 1).then_some(()));

    let (reply, is_resumed) = get_status(&cluster, &brief);
    assert!(is_resumed && reply.contains("401") && reply.contains("has expired"), "{reply}");
    assert!(last_words(&cluster, open).contains("has expired"));
    assert!(run_as(&cluster, &holder, "status", "").exits(2).stderr.contains("has expired"));
}

#[test]
fn a_revoked_credential_fails_at_once_and_after_a_restart_but_its_successor_works() {
    let mut cluster = secured();
    let open = connected(&cluster, "spines", 1).unwrap();
    assert!(
        certs(&cluster, "--revoke admin --as spines").exits(2).stderr.contains("gateways only")
    );
    certs(&cluster, "--revoke spines").exits(0);
    for gateway in cluster.server.split(',') {
        let args = ["status", "--server", gateway, "--credential", "cluster/tls/spines.pem"];
        let is_refused = || Run::new(cluster.dir.path(), &args, "").stderr.contains("revoked");
        eventually("the gateway knows", || is_refused().then_some(()));
    }
    assert!(last_words(&cluster, open).contains("`spines` has been revoked"));

    cluster.stop();
    cluster.resume();
    fs::rename(credential(&cluster, "spines"), credential(&cluster, "old")).unwrap();
    certs(&cluster, "--client spines --switches spine*").exits(0);
    let next = change("spine1", 2, &[]);
    assert!(run_as(&cluster, "old", "submit -", &next).exits(2).stderr.contains("revoked"));
    assert_eq!(run_as(&cluster, "spines", "submit -", &next).verdicts(), ["spine1 2 safe"]);
}

#[test]
fn clients_stop_when_authentication_fails_even_with_a_gateway_down() {
    let mut cluster = secured();
    let other = Authority::open(&cluster.dir.path().join("other"), "other").unwrap();
    let path = other.issue_to_client("stranger", &Access::Admin, Duration::from_secs(3600));
    fs::rename(path.unwrap(), credential(&cluster, "stranger")).unwrap();
    cluster.kill("gateway1");
    let line = change("tor1", 1, &[]);
    assert!(cluster.submit(&line).exits(2).stderr.contains("needs TLS and a credential"));
    let agent = cfg!(target_os = "linux").then_some("agent --switch tor1");
    for words in ["submit -", "watch", "load base.jsonl"].into_iter().chain(agent) {
        let run = run_as(&cluster, "stranger", words, &line).exits(2);
        assert!(run.stderr.contains("is the credential one of this cluster's?"), "{run:?}");
    }
}

#[test]
fn a_blanket_expect_needs_a_right_of_its_own() {
    let cluster = secured();
    certs(&cluster, "--client trusted --switches spine* --expect-anything").exits(0);
    let propose = |holder, switch: &str, matches: &[Value]| {
        let entries = matches.iter().flat_map(|it| {
            let entry = |kind| json!({"kind": kind, "match": it});
            ["loop", "black_hole", "inconsistent"].map(entry)
        });
        let mut expect: Vec<_> = entries.collect();
        expect.extend(matches.is_empty().then(|| json!({"kind": "loop"})));
        let ops = [route("10.1.1.0/24", &["t2"])];
        let line = json!({"switch": switch, "seq": 1, "expect": expect, "ops": ops});
        run_as(&cluster, holder, "submit --if-safe -", &line.to_string())
    };
    let halves = ["10.0.0.0/9", "10.128.0.0/9"].map(|dst| json!({"dst": dst}));
    let whole = [
        json!({}),
        json!({"vrf": "default", "proto": [0, 255]}),
        json!({"dst": "0.0.0.0/0"}),
        json!({"dst": "10.0.0.0/8"}),
        json!({"dst": "2001:db8::/32"}),
    ];
    for matches in whole.chunks(1).chain([&halves[..], &[]]) {
        let run = propose("spines", "spine1", matches).exits(2);
        assert!(run.stdout.contains("--expect-anything"), "{run:?}");
    }
    let narrow = [json!({"dst": "10.1.0.0/16"}), json!({"proto": 6, "dport": 22})];
    assert_eq!(propose("spines", "spine1", &narrow).exits(0).json()[0]["recorded"], true);
    assert_eq!(propose("trusted", "spine2", &whole).exits(0).json()[0]["recorded"], true);
    propose("trusted", "tor1", &narrow).exits(2);
}

#[test]
fn a_waiver_names_who_granted_it_and_who_withdrew_it() {
    let mut cluster = secured();
    certs(&cluster, "--client oncall --admin").exits(0);
    let granted = run_as(&cluster, "admin", "waive --kind loop --reason test --for 1h", "");
    let id = granted.exits(0).json()[0]["id"].as_str().unwrap().to_owned();
    run_as(&cluster, "oncall", &format!("waivers --withdraw {id}"), "").exits(0);
    cluster.stop();
    cluster.resume();
    let listed = run_as(&cluster, "spines", "waivers", "").exits(0).json();
    assert_eq!([&listed[0]["granted_by"], &listed[0]["withdrawn_by"]], ["admin", "oncall"]);
}

#[test]
fn a_credential_is_made_only_for_switches_that_the_network_has() {
    let cluster = secured();
    let refusal = certs(&cluster, "--client new --switches tor1,tor3").exits(2).stderr;
    assert!(refusal.contains(r#"no switch matches "tor3""#), "{refusal}");
    assert!(!credential(&cluster, "new").exists());
    let admin = credential(&cluster, "admin");
    let edit = r#"{"edits": [{"op": "add_switch", "switch": "tor3", "transit": true}]}"#;
    cluster.run("edit", &["--credential", admin.to_str().unwrap(), "-"], edit).exits(0);
    certs(&cluster, "--client new --switches tor1,tor3").exits(0);
}
