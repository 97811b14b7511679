//! `hopcheck whatif`, on files and on a cluster.

use serde_json::{Value, json};

use crate::harness::{Cluster, Run, base, change, fabric, route};

/// On files, with more lines after the healthy base.
fn on_files(more: &str, words: &str) -> Run {
    let flags = ["whatif", "--json", "--network", "network.json", "--base", "-"];
    Run::new(
        fabric().path(),
        &Vec::from_iter(flags.into_iter().chain(words.split(' '))),
        &(base() + more),
    )
}

/// Each that doesn't survive, as its outcome and the names of what fails.
fn harmful(run: &Run) -> Vec<String> {
    let brief = |it: &Value| {
        let fails = it["fails"].as_object().unwrap().values().next().unwrap();
        format!("{} {fails}", it["outcome"]).replace(['"', '[', ']'], "")
    };
    run.json().iter().filter(|it| it["outcome"] != "survives").map(brief).collect()
}

fn one_uplink(seq: u64) -> String {
    change("tor1", seq, &[route("10.1.2.0/24", &["up1"])])
}

#[test]
fn a_redundant_fabric_survives_each_failure_but_says_which_lose_packets_meanwhile() {
    let all = on_files("", "--each link --each switch").exits(0).json();
    let lossy = |it: &Value| (it["fails"].get("link").is_some(), it["loses_packets"].as_bool());
    let expected = [[(true, Some(true)); 4], [(false, Some(false)); 4]].concat();
    assert_eq!(Vec::from_iter(all.iter().map(lossy)), expected);
    assert_eq!(all[0]["fails"], json!({"link": ["tor1", "up1", "spine1", "t1"]}));
    assert_eq!(harmful(&on_files("", "--drain spine*").exits(1)), ["cuts_off spine1,spine2"]);
    on_files("", "--drain spine1 --drain tor1").exits(0);
}

#[test]
fn a_route_or_an_acl_that_leaves_one_path_needs_new_routes() {
    let expected = ["tor1,up1,spine1,t1", "tor2,up1,spine1,t2", "spine1"]
        .map(|it| format!("needs_new_routes {it}"));
    let run = on_files(&one_uplink(0), "--each link --each switch").exits(1);
    assert_eq!(harmful(&run), expected);
    assert_eq!(run.json()[0]["blast"], json!({"prefixes": 1, "entries": 2, "pairs": 2}));

    let ssh = json!({"dst": "10.1.2.0/24", "proto": 6, "dport": 22});
    let deny =
        json!({"op": "set_filter", "id": "a", "priority": 1, "match": ssh, "action": "deny"});
    let run = on_files(&change("spine2", 0, &[deny]), "--each link --each switch").exits(1);
    assert_eq!(harmful(&run), expected);
    assert_eq!(run.json()[0]["witness"]["header"]["dport"], 22);
}

#[test]
fn a_links_own_subnet_does_not_count_for_it() {
    let dst = "10.0.0.0/31";
    let deliver = json!({"op": "set_route", "dst": dst, "action": "deliver"});
    let routes = change("spine1", 0, &[deliver]) + &change("tor1", 0, &[route(dst, &["up1"])]);
    assert_eq!(harmful(&on_files(&routes, "--each link")), ["needs_new_routes tor1,up1,spine1,t1"]);
    let local = [json!({"op": "set_local", "id": "a", "dst": dst, "link": true})];
    on_files(&(routes + &change("spine1", 0, &local) + &change("tor1", 0, &local)), "--each link")
        .exits(0);
}

#[test]
fn what_leaves_only_paths_through_an_unmodelled_rule_is_unknown() {
    let rule =
        json!({"op": "set_unmodelled", "id": "u", "match": {"dst": "10.1.2.0/24"}, "why": "NAT"});
    let run =
        on_files(&change("spine2", 0, std::slice::from_ref(&rule)), "--each link --each switch")
            .exits(3);
    let expected =
        ["tor1,up1,spine1,t1", "tor2,up1,spine1,t2", "spine1"].map(|it| format!("unknown {it}"));
    assert_eq!(harmful(&run), expected);
    let first = &run.json()[0];
    assert_eq!(
        (&first["reason"], &first["witness"]["header"]["dst"]),
        (&json!("spine2 has an unmodelled rule"), &json!("10.1.2.0"))
    );
    // At the source it may send packets any way, so that no path is sure.
    assert_eq!(
        harmful(&on_files(&change("tor1", 0, &[rule]), "--each switch")),
        ["unknown spine1", "unknown spine2"]
    );
}

#[test]
fn bad_questions_are_refused_with_the_cause() {
    for (words, cause) in [
        ("--drain leaf*", "there is no switch \"leaf*\""),
        ("--each port", "possible values: link, switch"),
        ("--each link --drain tor1", "cannot be used with"),
    ] {
        let refusal = on_files("", words).exits(2).stderr;
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn a_cluster_answers_as_files_do_but_not_for_a_blind_switch() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&one_uplink(1)).exits(0);
    let each = ["--each", "link", "--each", "switch"];
    let (run, files) =
        (cluster.run("whatif", &each, "").exits(1), on_files(&one_uplink(0), &each.join(" ")));
    assert_eq!(run.stdout.replace("\"seq\":1", "\"seq\":0"), files.stdout);
    assert_eq!(run.json()[0]["witness"]["paths"][0]["hops"][0]["seq"], 1);

    cluster.submit(&change("tor1", 2, &[route("10.1.2.0/24", &["up1", "up2"])])).exits(0);
    cluster.run("submit", &["--deadline-ms", "100", "-"], &change("spine2", 2, &[])).exits(3);
    let run = cluster.run("whatif", &["--drain", "spine1"], "").exits(3);
    assert_eq!(run.json()[0]["reason"], "the tables of spine2 aren't known");
}
