//! An excuse covers its own headers and no others, and an outage pages for as long as it stands.

use crate::alerts::{others_that_paged, waive_black_hole};
use crate::faults::{delete, null};
use crate::harness::webhook::Pager;
use crate::harness::{Cluster, PATIENCE, base, change, eventually, route};
use crate::time::{now_us, settled, timed};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

fn fabric_with(lines: &[String]) -> Cluster {
    let cluster = Cluster::fabric(&[]);
    cluster.run("load", &["-"], &(base() + &lines.concat())).exits(0);
    cluster
}

fn set(dst: &str, action: &str) -> Value {
    json!({"op": "set_route", "dst": dst, "action": action})
}

fn expecting(line: String, dst: &str) -> String {
    let mut line: Value = line.parse().unwrap();
    line["expect"] = json!([{"kind": "black_hole", "match": {"dst": dst}}]);
    format!("{line}\n")
}

fn waive(cluster: &Cluster, matching: Value) -> String {
    let matching = matching.to_string();
    let flags = ["--kind", "black_hole", "--match", &matching, "--reason", "r", "--for", "1h"];
    cluster.run("waive", &flags, "").exits(0).json()[0]["id"].as_str().unwrap().to_owned()
}

/// Once later faults have paged, nothing else has fired, and nothing has been resolved.
#[track_caller]
fn assert_only_one_fires_throughout(cluster: &Cluster, pager: &mut Pager) {
    assert_eq!(others_that_paged(cluster, pager).len(), 1, "{:#?}", pager.alerts);
    assert!(pager.alerts.iter().all(|it| it["status"] == "firing"), "{:#?}", pager.alerts);
}

/// `ballast` healthy prefixes make the tables too large for the tracker to hold.
fn waivers_silence_a_fault_of_the_base_just_if_they_hold_all_of_it(ballast: u32) {
    let filter = |id, dst, dport| {
        let matching = json!({"dst": dst, "dport": dport});
        json!({"op": "set_filter", "id": id, "priority": 1, "match": matching, "action": "discard"})
    };
    let filters = [filter("a", "10.1.2.0/26", 22), filter("b", "10.1.2.128/26", 23)];
    let mut lines = vec![change("spine1", 0, &filters)];
    for thousand in 0..ballast / 1000 {
        let deliver = |it| set(&format!("2001:db8:{thousand:x}:{it:x}::/64"), "deliver");
        let ops = Vec::from_iter((0..1000).map(deliver));
        lines.extend(["tor1", "tor2"].map(|switch| change(switch, 0, &ops)));
    }
    let cluster = fabric_with(&lines);
    waive(&cluster, json!({"dst": "10.1.2.0/26"}));
    let mut pager = Pager::of(&cluster, "0s");
    pager.until("firing", "10.1.2.128/26");
    let second = waive(&cluster, json!({"vrf": "default", "dport": 23}));
    pager.until("resolved", "spine1 has a filter that discards");
    assert!(cluster.run("faults", &[], "").json()[0]["waiver"].is_string());
    pager.alerts.clear();
    cluster.run("waivers", &["--withdraw", &second], "").exits(0);
    pager.until("firing", "spine1 has a filter that discards");
}

#[test]
fn in_small_tables_waivers_silence_just_what_they_hold() {
    waivers_silence_a_fault_of_the_base_just_if_they_hold_all_of_it(0);
}

#[test]
fn in_large_tables_waivers_silence_just_what_they_hold() {
    waivers_silence_a_fault_of_the_base_just_if_they_hold_all_of_it(126_000);
}

#[test]
fn an_expect_for_one_prefix_leaves_the_fault_of_another_to_page() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let ops = [set("10.1.2.7", "discard"), set("10.7.0.0/24", "deliver")];
    cluster.submit(&expecting(change("tor1", 1, &ops), "10.1.2.7")).exits(0);
    pager.until("firing", "10.7.0.0/24");
    assert_eq!(others_that_paged(&cluster, &mut pager), ["tor2 has no route"]);
    let faults = cluster.run("faults", &[], "").json();
    let expected = faults.iter().filter(|it| it["expected"] == true).map(|it| &it["cause"]);
    assert_eq!(Vec::from_iter(expected), ["tor1 has a null route for 10.1.2.7/32 in default"]);
}

#[test]
fn what_changes_expected_of_a_root_cause_pages_no_one_once_the_rest_is_mended() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let dead = |seq, dst| change("tor1", seq, &[route(dst, &[])]);
    cluster.submit(&dead(1, "10.1.2.9")).exits(1);
    pager.until("firing", "10.1.2.9");
    cluster.submit(&expecting(dead(2, "10.1.2.1"), "10.0.0.0/8")).exits(0);
    cluster.submit(&expecting(dead(3, "10.1.2.2"), "10.1.2.2")).exits(0);
    cluster.submit(&delete("tor1", 4, "10.1.2.9")).exits(0);
    pager.until("resolved", "10.1.2.9");
    pager.alerts.clear();
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
}

#[test]
fn an_alert_goes_on_while_half_of_its_prefix_is_lost() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine1", 1, "10.1.2.0/24")).exits(1);
    pager.until("firing", "by spine1 #1");
    cluster.submit(&change("spine1", 2, &[route("10.1.2.0/25", &["t2"])])).exits(0);
    assert_only_one_fires_throughout(&cluster, &mut pager);
    cluster.submit(&change("spine1", 3, &[route("10.1.2.128/25", &["t2"])])).exits(0);
    pager.until("resolved", "by spine1 #1");
}

#[test]
fn an_alert_goes_on_while_other_rules_keep_its_loop() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let back = |dst: &str| route(dst, &["t1"]);
    let dsts = ["10.1.2.0", "10.1.2.2"];
    let ops = dsts.map(|dst| back(&format!("{dst}/31")));
    let verdict = cluster.submit(&change("spine1", 1, &ops)).json().remove(0);
    let halves = match verdict["violations"][0]["header"]["dst"] == dsts[0] {
        true => ["10.1.2.2", "10.1.2.3"],
        false => ["10.1.2.0", "10.1.2.1"],
    };
    pager.until("firing", "by spine1 #1");
    let script = [
        change("spine1", 2, &halves.map(back)),
        delete("spine1", 3, "10.1.2.0/31"),
        delete("spine1", 4, "10.1.2.2/31"),
    ];
    cluster.submit(&script.concat()).exits(0);
    assert_only_one_fires_throughout(&cluster, &mut pager);
    cluster.submit(&(delete("spine1", 5, halves[0]) + &delete("spine1", 6, halves[1]))).exits(0);
    pager.until("resolved", "by spine1 #1");
}

#[test]
fn an_outage_pages_although_many_link_subnets_are_among_what_it_loses() {
    let mut lines = vec![change("tor1", 0, &[route("10.0.0.0/8", &["up1"])])];
    lines.push(change("spine1", 0, &[set("10.0.0.0/8", "deny")]));
    for dst in (0..12).map(|it| format!("10.0.{it}.0/31")) {
        let link = json!({"op": "set_local", "id": dst, "dst": dst, "link": true});
        lines.push(change("spine1", 0, &[set(&dst, "deliver"), link]));
    }
    lines.push(change("spine1", 0, &[set("10.9.0.0/24", "deliver")]));
    lines.push(change("tor2", 0, &[route("10.9.0.0/24", &["up1"])]));
    let cluster = fabric_with(&lines);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("tor1", 1, "10.0.0.0/8")).exits(1);
    assert_eq!(pager.until("firing", "by tor1 #1")["annotations"]["destinations"], "10.9.0.0/24");
    cluster.submit(&change("tor1", 2, &[route("10.9.0.0/24", &["up1"])])).exits(0);
    pager.until("resolved", "by tor1 #1");
}

#[test]
fn an_outage_pages_although_another_switch_calls_its_prefix_a_link() {
    let link = json!({"op": "set_local", "id": "up9", "dst": "10.1.2.0/24", "link": true});
    // In the second case nothing delivers the prefix any more, so no audit lists it.
    for loser in ["tor1", "tor2", "spine1"] {
        let cluster = fabric_with(&[change("spine1", 0, std::slice::from_ref(&link))]);
        let mut pager = Pager::of(&cluster, "0s");
        cluster.submit(&null(loser, 1, "10.1.2.0/24")).exits(1);
        pager.until("firing", &format!("by {loser} #1"));
        assert_only_one_fires_throughout(&cluster, &mut pager);
    }
}

#[test]
fn so_it_does_if_the_prefix_is_as_wide_as_a_summary() {
    assert_a_wide_prefix_pages_under(&["10.2.0.0/16"]);
}

#[test]
fn so_it_does_if_each_half_of_such_a_prefix_is_called_a_link() {
    assert_a_wide_prefix_pages_under(&["10.2.0.0/17", "10.2.128.0/17"]);
}

#[test]
fn so_it_does_if_only_a_wide_part_of_it_is_called_a_link_and_only_that_is_lost() {
    let (wide, part) = ("10.2.0.0/16", "10.2.16.0/20");
    let link = json!({"op": "set_local", "id": "l", "dst": part, "link": true});
    let cluster = fabric_with(&[
        change("tor1", 0, &[route(wide, &["up1"])]),
        change("spine1", 0, &[route(wide, &["t2"]), link]),
        change("tor2", 0, &[route(wide, &["h"])]),
    ]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine1", 1, part)).exits(1);
    assert_eq!(
        pager.until("firing", "spine1 has a null route")["annotations"]["destinations"],
        part
    );
}

fn assert_a_wide_prefix_pages_under(links: &[&str]) {
    let wide = "10.2.0.0/16";
    let link = |dst| json!({"op": "set_local", "id": dst, "dst": dst, "link": true});
    let cluster = fabric_with(&[
        change("tor1", 0, &[route(wide, &["up1"])]),
        change("spine1", 0, &[route(wide, &["t2"])]),
        change("spine1", 0, &Vec::from_iter(links.iter().map(link))),
        change("tor2", 0, &[route(wide, &["h"])]),
    ]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("tor2", 1, wide)).exits(1);
    assert_eq!(pager.until("firing", "by tor2 #1")["annotations"]["destinations"], wide);
}

#[test]
fn so_it_does_if_it_is_lost_everywhere_together_with_a_true_link() {
    let link = |dst| json!({"op": "set_local", "id": dst, "dst": dst, "link": true});
    let cluster = fabric_with(&[
        change("tor2", 0, &[link("10.1.2.0/31")]),
        change("spine1", 0, &[link("10.1.2.0/24")]),
    ]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("tor2", 1, "10.1.2.0/24")).exits(1);
    assert_eq!(pager.until("firing", "by tor2 #1")["annotations"]["destinations"], "10.1.2.0/24");
}

fn lose_a_link_under(summary: &str, declarers: &[&str]) -> (Cluster, Pager) {
    let link = json!({"op": "set_local", "id": "up1", "dst": "10.2.0.0/31", "link": true});
    let cluster = fabric_with(&[
        change("tor1", 0, &[set(summary, "deny"), set("10.2.0.0/31", "deliver")]),
        String::from_iter(declarers.iter().map(|it| change(it, 0, std::slice::from_ref(&link)))),
        change("tor2", 0, &[set(summary, "deny"), route("10.2.0.0/31", &["up1", "up2"])]),
        change("spine1", 0, &[route("10.2.0.0/31", &["t1"])]),
        change("spine2", 0, &[set(summary, "deliver")]),
    ]);
    let pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine1", 1, "10.2.0.0/31")).exits(1);
    (cluster, pager)
}

#[test]
fn the_loss_of_a_link_pages_nobody_although_a_border_has_a_summary_of_it() {
    let (cluster, mut pager) = lose_a_link_under("10.2.0.0/16", &["tor1"]);
    cluster.run("audit", &[], "").exits(0);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
}

#[test]
fn nor_does_it_under_a_narrow_summary_if_both_its_ends_declare_it() {
    let (cluster, mut pager) = lose_a_link_under("10.2.0.0/20", &["tor1", "spine1"]);
    cluster.run("audit", &[], "").exits(0);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0], "a link has paged");
}

/// The tables are then those of a switch that takes addresses of the summary's for itself.
#[test]
fn it_does_if_its_declarers_are_not_linked() {
    let (_cluster, mut pager) = lose_a_link_under("10.2.0.0/20", &["tor1", "tor2"]);
    pager.until("firing", "spine1 has a null route for 10.2.0.0/31");
}

#[test]
fn a_links_subnet_that_has_come_to_serve_hosts_pages_although_it_is_still_declared() {
    let link = json!({"op": "set_local", "id": "old", "dst": "10.1.2.0/24", "link": true});
    for (switch, cause) in [("spine1", "spine1 has a null route"), ("tor2", "tor2 has lost")] {
        let cluster = fabric_with(&[change("tor2", 0, std::slice::from_ref(&link))]);
        let mut pager = Pager::of(&cluster, "0s");
        cluster.submit(&null(switch, 1, "10.1.2.0/24")).exits(1);
        pager.until("firing", cause);
    }
}

#[test]
fn so_does_one_whose_link_an_edit_has_removed() {
    let subnets = [("up1", "10.2.1.0/24"), ("up2", "10.2.2.0/24")];
    let ports = subnets.map(|(name, dst)| json!({"name": name, "addresses": [dst]}));
    let mut ops = vec![json!({"op": "set_interfaces", "interfaces": ports})];
    for (_, dst) in subnets {
        ops.push(json!({"op": "set_local", "id": dst, "dst": dst, "link": true}));
        ops.push(set(dst, "deliver"));
    }
    ops.push(route("10.1.1.0/24", &["up1"]));
    let drained = change("tor1", 0, &[route("10.1.2.0/24", &["up1"])]);
    let cluster = fabric_with(&[change("tor2", 0, &ops), drained]);
    let mut pager = Pager::of(&cluster, "0s");
    let edit = json!({"edits": [{"op": "remove_link", "link": ["tor2", "up2", "spine2", "t2"]}]});
    cluster.run("edit", &["-"], &format!("{edit}\n")).exits(0);
    cluster.submit(&null("tor2", 1, "10.2.1.0/24")).exits(1);
    cluster.run("audit", &[], "").exits(0);
    cluster.submit(&null("tor2", 2, "10.2.2.0/24")).exits(1);
    assert_eq!(pager.until("firing", "by tor2 #2")["annotations"]["destinations"], "10.2.2.0/24");
    let is_of_it = |it: &Value| it["annotations"]["destinations"] == "10.2.2.0/24";
    assert!(pager.alerts.iter().all(is_of_it), "{:#?}", pager.alerts);
}

#[test]
fn a_waiver_for_a_prefix_leaves_what_is_translated_into_it_to_page() {
    let translate = json!({"set": {"dst": "10.1.2.7"}, "ports": ["up1"]});
    let nat = json!({"op": "set_route", "dst": "203.0.113.7", "action": translate});
    let cluster =
        fabric_with(&[change("tor1", 0, &[nat]), change("tor2", 0, &[set("203.0.113.7", "deny")])]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine1", 1, "10.1.2.0/24")).exits(1);
    pager.until("firing", "by spine1 #1");
    waive_black_hole(&cluster, "10.1.2.0/24");
    assert_only_one_fires_throughout(&cluster, &mut pager);
    waive_black_hole(&cluster, "203.0.113.7");
    pager.until("resolved", "by spine1 #1");
}

#[test]
fn a_waiver_that_retires_one_prefix_of_a_change_leaves_the_other_to_page_at_its_end() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let ops = [set("10.1.1.0/24", "discard"), set("10.1.2.9", "discard")];
    // With the other one waived, the alarm's witness is the prefix that is lost everywhere.
    let first = waive_black_hole(&cluster, "10.1.2.9");
    cluster.submit(&change("tor1", 1, &ops)).exits(1);
    pager.until("firing", "tor1 has lost a destination");
    cluster.run("waivers", &["--withdraw", &first], "").exits(0);
    let waivers = ["10.1.1.0/24", "10.1.0.0/16"].map(|dst| waive_black_hole(&cluster, dst));
    // The other may have fired between the waivers, and would then just go on, with no new post.
    pager.until_none_fires();
    pager.alerts.clear();
    for waiver in waivers.iter().rev() {
        cluster.run("waivers", &["--withdraw", waiver], "").exits(0);
    }
    pager.until("firing", "tor1 has a null route for 10.1.2.9/32");
}

#[test]
fn an_alert_outlasts_an_outage_of_the_verifiers_that_its_dry_run_meets() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let filters = [22, 23].map(|dport| {
        json!({"op": "set_filter", "id": dport.to_string(), "priority": 1, "action": "discard",
            "match": {"dst": "10.1.1.0/25", "dport": dport}})
    });
    let verdict = cluster.submit(&change("tor1", 1, &filters)).exits(1).json().remove(0);
    pager.until("firing", "tor1 has lost a destination");
    let verifiers = ["verifier1", "verifier2", "verifier3"];
    verifiers.iter().for_each(|it| cluster.kill(it));
    waive(&cluster, json!({"dport": verdict["violations"][0]["header"]["dport"]}));
    // Longer than a dry run may take.
    std::thread::sleep(std::time::Duration::from_secs(13));
    verifiers.iter().for_each(|it| cluster.restart(it));
    assert_only_one_fires_throughout(&cluster, &mut pager);
}

/// With no partner, a replica takes no long dry run for as long as the last was out.
#[test]
fn a_loss_pages_although_its_dry_run_waits_long_for_a_turn() {
    let cluster = Cluster::fabric(&["--verifiers", "1", "--replicas", "1"]);
    let filter = |id: &str, priority, matching, action| json!({"op": "set_filter", "id": id, "priority": priority, "match": matching, "action": action});
    let dst = "10.1.1.0/25";
    let mut filters =
        Vec::from_iter([6, 17].map(|it| {
            filter(&it.to_string(), 1, json!({"dst": dst, "proto": it}), json!("discard"))
        }));
    filters.push(filter("all", 2, json!({"dst": dst}), json!({"ports": ["h"]})));
    cluster.submit(&change("tor1", 1, &filters)).exits(0);
    let remove = |seq, id: &str| change("tor1", seq, &[json!({"op": "delete_filter", "id": id})]);
    let verdict = cluster.submit(&remove(2, "all")).exits(1).json().remove(0);
    let shown = verdict["violations"][0]["header"]["proto"].to_string();
    cluster.submit(&remove(3, &shown)).exits(0);

    cluster.signal("verifier1", Signal::SIGSTOP);
    let lines =
        String::from_iter((1..=20).map(|it| change("spine2", it, &[set("192.0.2.0/24", "deny")])));
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run("submit", &["--dry-run", "-"], &lines).exits(0));
        // Longer than the shards may be at a dry run.
        std::thread::sleep(std::time::Duration::from_secs(16));
        cluster.signal("verifier1", Signal::SIGCONT);
    });
    Pager::of(&cluster, "0s").until("firing", "by tor1 #2");
}

/// Only the shards audit tables of over 250,000 rules. A webhook calls for the first audit at once.
#[test]
fn an_audit_that_has_waited_out_an_outage_does_not_put_off_the_next() {
    // Unused groups make the tables large, and leave the audit cheap.
    let group = |it: u32| json!({"op": "set_group", "id": it.to_string(), "ports": ["t1"]});
    let groups = |it: u32| change("spine2", 0, &Vec::from_iter((it..it + 1000).map(group)));
    let mut cluster = fabric_with(&Vec::from_iter((0..=250_000).step_by(1000).map(groups)));
    let verifiers = ["verifier1", "verifier2", "verifier3"];
    verifiers.iter().for_each(|it| cluster.kill(it));
    let mut pager = Pager::of(&cluster, "0s");
    // A rest of ten times this outlasts the pager's patience.
    std::thread::sleep(PATIENCE / 8);
    verifiers.iter().for_each(|it| cluster.restart(it));
    let is_audited = || cluster.run("faults", &["--quick"], "").code == 0;
    eventually("the tables are audited", || is_audited().then_some(()));
    cluster.submit(&change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])).exits(1);
    pager.until("firing", "loop");
    cluster.submit(&change("spine1", 2, &[route("10.1.2.0/24", &["t2"])])).exits(0);
    pager.until("resolved", "loop");
}

#[test]
fn what_is_left_of_an_edit_pages_although_its_root_cause_fires() {
    let hosts = [("h8", "10.8.0.0/24"), ("h9", "10.9.0.0/24")];
    let cluster = fabric_with(&[
        change("tor2", 0, &[route("10.1.2.77", &["nowhere"])]),
        change("spine1", 0, &[set("10.1.2.77", "deliver")]),
    ]);
    let edit = |op, more: String| {
        let edits = hosts.map(|(port, _)| json!({"op": op, "switch": "tor2", "port": port}));
        cluster
            .run("edit", &["-"], &format!("{}\n{more}", json!({"edits": edits})))
            .json()
            .remove(0)
    };
    let own = change("tor2", 1, &hosts.map(|(port, dst)| route(dst, &[port])));
    edit("add_edge_port", own + &change("tor1", 1, &hosts.map(|(_, dst)| set(dst, "deny"))));
    Pager::of(&cluster, "0s").until("firing", "tor2 sends out of an unlinked port");
    Pager::of(&cluster, "1h");
    let verdict = edit("remove_edge_port", String::new());
    let shown = usize::from(verdict["violations"][0]["header"]["dst"] == "10.9.0.0");
    cluster.submit(&change("tor2", 2, &[set(hosts[shown].1, "deliver")])).exits(0);
    let alert = Pager::of(&cluster, "0s").until("firing", "by the edit of the network");
    assert_eq!(alert["annotations"]["destinations"], hosts[1 - shown].1);
}

#[test]
fn a_brief_finding_that_a_wider_expected_change_brings_back_pages_no_one() {
    let cluster = Cluster::fabric(&[]);
    Pager::of(&cluster, "1h");
    let script = [
        null("spine1", 1, "10.1.2.9"),
        delete("spine1", 2, "10.1.2.9"),
        expecting(null("spine1", 3, "10.1.2.0/24"), "10.1.2.0/24"),
    ];
    cluster.submit(&script.concat()).exits(1);
    let mut pager = Pager::of(&cluster, "0s");
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
}

#[test]
fn the_audit_of_a_report_that_is_too_old_goes_by_its_expect() {
    for (meant, is_expected) in [("10.1.2.0/24", true), ("10.1.2.0/25", false)] {
        let cluster = Cluster::fabric(&[]);
        let mut pager = Pager::of(&cluster, "0s");
        // The fault stands already, so the report's verdict has nothing to say of it.
        cluster.submit(&expecting(null("spine1", 1, "10.1.2.0/24"), "10.1.2.0/24")).exits(0);
        let again = timed("spine1", 2, now_us() - 86_400_000_000, 0, set("10.1.2.0/24", "discard"));
        cluster.submit(&expecting(again, meant)).exits(3);
        let is_audit = |it: &Value| it["audit"] == true && it["seq"] == 2;
        let lines = settled(&cluster, |lines| lines.iter().any(is_audit));
        let audit = lines.into_iter().find(is_audit).unwrap();
        assert_eq!(audit["expected"] == true, is_expected, "{audit}");
        let dst = if is_expected { "10.1.2.0" } else { "10.1.2.128" };
        assert_eq!(audit["violations"][0]["header"]["dst"], dst);
        assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
    }
}

#[test]
fn an_expected_verdict_hides_no_late_finding_of_its_kind() {
    let steer = |port| route("10.1.2.0/24", &[port]);
    let cluster = fabric_with(&[change("tor1", 0, &[steer("up2")])]);
    let time_us = now_us();
    let mut both: Value = timed("tor1", 1, time_us - 400_000, 0, steer("up1")).parse().unwrap();
    both["ops"].as_array_mut().unwrap().push(set("10.1.1.7", "discard"));
    let back = timed("tor1", 2, time_us - 200_000, 0, steer("up2"));
    cluster.submit(&(expecting(both.to_string(), "10.1.1.7") + &back));
    cluster.submit(&timed("spine1", 1, time_us - 600_000, 0, set("10.1.2.0/24", "discard")));
    let is_told = |it: &Value| it["late"] == true && it["expected"] != true;
    let lines = settled(&cluster, |lines| lines.iter().any(is_told));
    let late = lines.into_iter().find(is_told).unwrap();
    assert_eq!(
        (&late["switch"], &late["violations"][0]["header"]["dst"]),
        (&json!("tor1"), &json!("10.1.2.0"))
    );
}

#[test]
fn a_brief_late_finding_that_an_expected_change_repeats_pages_no_one() {
    let steer = |port| route("10.1.2.0/24", &[port]);
    let cluster = fabric_with(&[change("tor1", 0, &[steer("up2")])]);
    let time_us = now_us();
    let tor1 = |seq, ago_us, port| timed("tor1", seq, time_us - ago_us, 0, steer(port));
    cluster.submit(&(tor1(1, 400_000, "up1") + &tor1(2, 200_000, "up2")));
    Pager::of(&cluster, "1h");
    let late = timed("spine1", 1, time_us - 600_000, 0, set("10.1.2.0/24", "discard"));
    cluster.submit(&(late + &expecting(tor1(3, 100_000, "up1"), "10.1.2.0/24")));
    settled(&cluster, |lines| lines.iter().any(|it| it["late"] == true && it["expected"] != true));
    let mut pager = Pager::of(&cluster, "0s");
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
}
