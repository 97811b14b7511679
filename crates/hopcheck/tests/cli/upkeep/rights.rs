//! A credential does no more than it may, by any way round.

use super::access::{certs, credential, get, run_as, secured};
use crate::harness::webhook::webhook;
use crate::harness::{Cluster, Run, change, eventually, route};
use hopcheck_messages::{GATEWAY_SERVICE, Inquiry, REQUEST_SERVICE, Request, ToGateway, ToLeader};
use hopcheck_model::{Change, Seq, SwitchId};
use hopcheck_net::{Config, Credential, Link, Role, SERVER_NAME, Transport, unix_s};
use hopcheck_uplink::{Downward, PRESENCE_SERVICE};
use serde_json::{Value, json};
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

fn post(cluster: &Cluster, holder: &str, path: &str, body: &str) -> String {
    let socket = TcpStream::connect(cluster.server.split(',').next().unwrap()).unwrap();
    let tls = Credential::load(&credential(cluster, holder)).unwrap().client_config();
    let session = rustls::ClientConnection::new(tls, SERVER_NAME.try_into().unwrap()).unwrap();
    let mut stream = rustls::StreamOwned::new(session, socket);
    let head = format!("host: hopcheck\r\nconnection: close\r\ncontent-length: {}", body.len());
    write!(stream, "POST {path} HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    let mut reply = Vec::new();
    _ = stream.read_to_end(&mut reply);
    String::from_utf8(reply).unwrap()
}

fn local(dst: &str) -> Value {
    json!({"op": "set_local", "id": dst, "dst": dst, "link": true})
}

#[test]
fn a_blanket_local_prefix_needs_the_right_to_expect_anything() {
    let cluster = secured();
    certs(&cluster, "--client trusted --switches spine* --expect-anything").exits(0);
    let declare = |holder, switch, dsts: &[&str]| {
        let ops: Vec<_> = dsts.iter().map(|dst| local(dst)).collect();
        run_as(&cluster, holder, "submit --if-safe -", &change(switch, 1, &ops))
    };
    for dsts in [&["0.0.0.0/0"][..], &["::/0"], &["10.0.0.0/9", "10.128.0.0/9"]] {
        let run = declare("spines", "spine1", dsts).exits(2);
        assert!(run.stdout.contains("--expect-anything"), "{run:?}");
    }
    let links = ["192.0.2.0/31", "172.16.0.0/16", "2001:db8::/64"];
    assert_eq!(declare("spines", "spine1", &links).verdicts(), ["spine1 1 safe"]);
    assert_eq!(declare("trusted", "spine2", &["11.0.0.0/8"]).verdicts(), ["spine2 1 safe"]);

    let removal = change("spine2", 2, &[json!({"op": "delete_local", "id": "11.0.0.0/8"})]);
    run_as(&cluster, "admin", "submit -", &removal).exits(0);
    assert!(
        run_as(&cluster, "spines", "undo spine2 2", "")
            .exits(2)
            .stdout
            .contains("--expect-anything")
    );
    run_as(&cluster, "spines", "undo spine1 1", "").exits(0);
    run_as(&cluster, "trusted", "undo spine2 2", "").exits(0);
}

#[test]
fn a_narrow_local_prefix_hides_no_outage_of_another_switch() {
    let cluster = secured();
    let loss = json!({"op": "delete_route", "dst": "10.1.2.0/24"});
    run_as(&cluster, "admin", "submit -", &change("tor1", 1, &[loss])).exits(1);
    let is_listed = || run_as(&cluster, "admin", "audit", "").stdout.contains("tor1 has no route");
    assert!(is_listed());
    run_as(&cluster, "spines", "submit -", &change("spine1", 1, &[local("10.1.2.0/24")])).exits(0);
    assert!(is_listed(), "the outage is hidden");
    let deliver = json!({"op": "set_route", "dst": "10.1.2.0/24", "action": "deliver"});
    run_as(&cluster, "spines", "submit -", &change("spine1", 2, &[deliver])).exits(0);
    assert!(is_listed(), "the outage is hidden by a switch that delivers it too");
    run_as(&cluster, "admin", "submit -", &change("tor2", 1, &[local("10.1.2.0/24")])).exits(0);
    assert!(is_listed(), "a subnet that serves hosts is taken for a link's");
    let own = json!({"op": "set_local", "id": "10.1.2.0/24", "dst": "10.1.2.0/24"});
    run_as(&cluster, "admin", "submit -", &change("tor2", 2, &[own])).exits(0);
    assert!(!is_listed());
}

/// The contract lets any change carry an `expect`, and the agent needs one for its links.
#[test]
fn a_switchs_credential_can_excuse_its_own_fault_and_is_named_for_it() {
    let cluster = secured();
    let null_route = json!({"op": "set_route", "dst": "10.1.2.0/24", "action": "discard"});
    let expect = json!([{"kind": "black_hole", "match": {"dst": "10.1.2.0/24"}}]);
    let line = json!({"switch": "spine1", "seq": 1, "ops": [null_route], "expect": expect});
    let run = run_as(&cluster, "spines", "submit --if-safe -", &line.to_string());
    assert_eq!(run.json()[0]["recorded"], true);
    assert_eq!(run_as(&cluster, "admin", "history", "").json()[0]["sender"], "spines");
}

#[test]
fn a_credential_for_its_own_rules_only_reads_no_other_switchs() {
    let cluster = secured();
    certs(&cluster, "--client router --switches spine* --own-rules-only").exits(0);
    let line = |switch| change(switch, 1, &[route("10.1.1.0/24", &["h"])]);
    run_as(&cluster, "admin", "submit -", &line("tor1")).exits(0);
    let own = change("spine1", 1, &[route("10.1.1.0/24", &["t1"])]);
    assert_eq!(run_as(&cluster, "router", "submit -", &own).verdicts(), ["spine1 1 safe"]);
    run_as(&cluster, "router", "submit -", &line("tor2")).exits(2);
    for words in ["show spine1", "history --switch spine1"] {
        let shown = run_as(&cluster, "router", words, "").exits(0).stdout;
        assert!(shown.contains("set_route") && !shown.contains("tor1"), "{shown}");
    }
    for words in ["show tor1", "history", "history --switch tor1"] {
        run_as(&cluster, "spines", words, "").exits(0);
        let run = run_as(&cluster, "router", words, "").exits(2);
        assert!(run.stderr.contains("only its own switches' rules"), "{run:?}");
    }
    let holder = Credential::load(&credential(&cluster, "router")).unwrap();
    let gateway = cluster.server.split(',').next().unwrap();
    let paths =
        "tables?switch=tor1 history inverse?switch=tor1&seq=1 trace?switch=spine1&dst=10.1.1.1";
    let reads = paths.split(' ').map(|path| get(gateway, &format!("/v1/{path}"), &holder).0);
    let posts = ["/v1/diff", "/v1/plan"].map(|path| post(&cluster, "router", path, &own));
    for reply in reads.chain(posts) {
        assert!(reply.starts_with("HTTP/1.1 403"), "{reply}");
    }
}

#[test]
fn one_credentials_refusal_does_not_hold_for_anothers_line() {
    let cluster = secured();
    certs(&cluster, "--client viewer --read-only").exits(0);
    let line = change("spine1", 1, &[route("10.1.1.0/24", &["t1"])]);
    eventually("the gateway refuses it", || {
        let reply = post(&cluster, "viewer", "/v1/changes?sending=7", &line);
        reply.contains("may not change").then_some(())
    });
    let reply = post(&cluster, "spines", "/v1/changes?sending=7", &line);
    assert!(reply.contains(r#""result":"safe""#), "{reply}");
}

#[test]
fn a_keyed_line_that_was_refused_for_a_right_is_not_recorded_after_a_later_line() {
    let cluster = secured();
    let file = change("spine1", 0, &[local("11.0.0.0/8")])
        + &change("spine1", 0, &[route("10.1.1.0/24", &["t1"])])
        + &change("tor1", 0, &[]);
    let recorded = |holder, key| {
        let run = run_as(&cluster, holder, &format!("submit --if-safe --key {key} -"), &file);
        let all = run.json().into_iter().filter(|it| it["recorded"] == true);
        let mut names = Vec::from_iter(all.map(|it| format!("{} {}", it["switch"], it["seq"])));
        names.sort();
        names.join(", ").replace('"', "")
    };
    assert_eq!(recorded("spines", "k"), "spine1 1");
    // A credential that may not change a switch has no say in its lines.
    assert_eq!(recorded("admin", "k"), "spine1 1, tor1 1");
    assert_eq!(recorded("admin", "another"), "spine1 2, spine1 3, tor1 2");
}

#[test]
fn a_nodes_credential_is_no_administrators() {
    let cluster = secured();
    run_as(&cluster, "admin", "alerts", "").exits(0);
    for node in ["verifier1", "gateway1", "log1"] {
        let run = certs(&cluster, &format!("--revoke spines --as {node}")).exits(2);
        assert!(run.stderr.contains("only an administrator"), "{run:?}");
        let run = run_as(&cluster, node, "alerts", "").exits(2);
        assert!(run.stderr.contains("only an administrator"), "{run:?}");
        let run = run_as(&cluster, node, "submit -", &change("spine1", 1, &[])).exits(2);
        assert!(run.stdout.contains("may not change"), "{run:?}");
    }
    let next = run_as(&cluster, "spines", "submit -", &change("spine1", 1, &[]));
    assert_eq!(next.verdicts(), ["spine1 1 safe"]);
}

/// Runs `work` on a cluster with TLS, with the cluster file and a verifier's credential.
fn as_a_verifier<T>(cluster: &Cluster, work: impl AsyncFnOnce(&Config, Transport) -> T) -> T {
    let config = Config::load(&cluster.folder().join("cluster.toml")).unwrap();
    let working = async { work(&config, Transport::new(&config, "verifier1").unwrap()).await };
    tokio::runtime::Runtime::new().unwrap().block_on(working)
}

#[test]
fn a_verifiers_credential_neither_reads_webhooks_nor_records_changes() {
    let (cluster, (url, _posts)) = (secured(), webhook());
    run_as(&cluster, "admin", &format!("alerts --webhook {url}"), "").exits(0);
    let config = Config::load(&cluster.folder().join("cluster.toml")).unwrap();
    let answers = async |holder, service| {
        let (transport, mut answers) = (Transport::new(&config, holder).unwrap(), 0);
        for node in config.nodes_with(Role::Log) {
            let mut link = transport.connect(node, service).await.unwrap();
            _ = link.sender.send(&Request::Inquire(Inquiry::Alerts(None))).await;
            answers += usize::from(link.receiver.recv_frame().await.is_ok());
        }
        answers
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for service in [REQUEST_SERVICE, GATEWAY_SERVICE] {
            while answers("gateway1", service).await == 0 {}
            assert_eq!(answers("verifier1", service).await, 0, "{service}");
        }
    });
}

#[test]
fn nor_does_it_spread_a_revocation_that_no_administrator_made() {
    let known = as_a_verifier(&secured(), async |config, transport| {
        // The first ping shows that the log node has compared lists.
        let greet = async |transport: &Transport| loop {
            let link = transport.connect(config.node("log1").unwrap(), PRESENCE_SERVICE).await;
            if let Ok(mut link) = link
                && link.receiver.recv::<()>().await.is_ok()
            {
                return;
            }
        };
        transport.revocations().extend([("spines".into(), unix_s())].into());
        greet(&transport).await;
        let witness = Transport::new(config, "verifier2").unwrap();
        greet(&witness).await;
        witness.revocations().known()
    });
    assert!(known.is_empty(), "a verifier has revoked a credential");
}

/// Sends a change as a gateway does, and says whether the leader answers it before the link ends.
async fn is_taken(link: &mut Link, seq: u64) -> bool {
    let sender = Some("spines".into());
    let change = Change { switch: SwitchId(0), seq: Seq(seq), sender, ..Default::default() };
    _ = link.sender.send(&ToLeader::Submit([((seq, seq), change)].into_iter().collect())).await;
    while let Ok(heard) = link.receiver.recv::<Downward<ToGateway>>().await {
        if let Downward::Message(ToGateway::Answers(answers)) = heard
            && answers.iter().any(|(ticket, _)| *ticket == seq)
        {
            return true;
        }
    }
    false
}

/// A link that the leader serves, by a gateway that takes no notice of revocations.
async fn deaf_link(config: &Config) -> Link {
    let transport = Transport::new(config, "gateway1").unwrap();
    for node in config.nodes.iter().filter(|it| it.role == Role::Log).cycle() {
        let Ok(mut link) = transport.connect(node, GATEWAY_SERVICE).await else { continue };
        if let Ok(Downward::<ToGateway>::Lead(_)) = link.receiver.recv().await
            && link.sender.send(&None::<hopcheck_uplink::Reached>).await.is_ok()
            && is_taken(&mut link, 1).await
        {
            return link;
        }
    }
    unreachable!("the cluster has log nodes")
}

#[test]
fn the_leader_takes_nothing_that_a_gateway_passed_before_it_heard_of_a_revocation() {
    let cluster = secured();
    let config = Config::load(&cluster.folder().join("cluster.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut link = runtime.block_on(deaf_link(&config));
    certs(&cluster, "--revoke spines").exits(0);
    // Each log node saves what it has heard of.
    let saved =
        config.nodes.iter().filter_map(|it| Some(it.data_dir.as_ref()?.join("revoked.json")));
    saved.for_each(|path| eventually("it knows", || path.exists().then_some(())));
    assert!(!runtime.block_on(is_taken(&mut link, 2)));
    let next = run_as(&cluster, "admin", "submit -", &change("spine2", 1, &[]));
    assert_eq!(next.verdicts(), ["spine2 1 safe"]);
}

#[test]
fn revocations_and_backups_are_for_their_owner_alone() {
    let cluster = secured();
    certs(&cluster, "--revoke spines").exits(0);
    let args = ["log", "backup", "--config", "cluster/cluster.toml", "backup"];
    Run::new(cluster.dir.path(), &args, "").exits(0);
    let config = Config::load(&cluster.folder().join("cluster.toml")).unwrap();
    let folders = config.nodes.iter().filter_map(|it| it.data_dir.as_ref()).chain(&config.tls);
    let files = folders.map(|it| it.join("revoked.json"));
    let times = config.nodes.iter().filter_map(|it| Some(it.data_dir.as_ref()?.join("time")));
    for path in files.chain(times).chain([cluster.dir.path().join("backup/manifest")]) {
        let mode = eventually("it is written", || fs::metadata(&path).ok()).permissions().mode();
        assert_eq!(mode & 0o077, 0, "{path:?}");
    }
}

#[test]
fn an_atomic_steps_lines_do_not_add_up_to_a_blanket() {
    let cluster = secured();
    let step = |seq: u64, dsts: [&str; 2], is_local: bool| -> String {
        let line = |(switch, dst): (&str, &str)| match is_local {
            true => change(switch, seq, &[local(dst)]),
            false => {
                let expect = [json!({"kind": "black_hole", "match": {"dst": dst}})];
                format!("{}\n", json!({"switch": switch, "seq": seq, "expect": expect, "ops": []}))
            }
        };
        ["spine1", "spine2"].into_iter().zip(dsts).map(line).collect()
    };
    let submit =
        |holder, lines: &str| run_as(&cluster, holder, "submit --if-safe --atomic -", lines);
    let halves = ["11.0.0.0/9", "11.128.0.0/9"];
    for is_local in [false, true] {
        let run = submit("spines", &step(1, halves, is_local)).exits(2);
        assert_eq!(run.stdout.matches("--expect-anything").count(), 2, "{run:?}");
    }
    let narrow = step(1, ["11.0.0.0/16", "11.1.0.0/16"], false);
    assert_eq!(submit("spines", &narrow).verdicts(), ["spine1 1 safe", "spine2 1 safe"]);
    let broad = step(2, halves, false);
    assert_eq!(submit("admin", &broad).verdicts(), ["spine1 2 safe", "spine2 2 safe"]);
}
