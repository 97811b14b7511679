//! What pages, and what doesn't.
//!
//! Nothing here is timed. A test shows that something didn't page by a later fault that did.

use crate::faults::{delete, lives, null};
use crate::harness::webhook::{Pager, webhook};
use crate::harness::{Cluster, PATIENCE, base, change, route};
use serde_json::{Value, json};

/// The harness's fabric, with more lines in its base.
fn fabric_with(lines: &[String]) -> Cluster {
    let cluster = Cluster::fabric(&[]);
    cluster.run("load", &["-"], &(base() + &lines.concat())).exits(0);
    cluster
}

fn deliver(switch: &str, dst: &str) -> String {
    change(switch, 0, &[json!({"op": "set_route", "dst": dst, "action": "deliver"})])
}

/// Returns the waiver's id.
pub fn waive_black_hole(cluster: &Cluster, dst: &str) -> String {
    let matching = json!({ "dst": dst }).to_string();
    let flags = ["--kind", "black_hole", "--match", &matching, "--reason", "known", "--for", "1h"];
    cluster.run("waive", &flags, "").exits(0).json()[0]["id"].as_str().unwrap().to_owned()
}

/// Makes a fault that pages after all earlier ones would have, and returns the others that did.
pub fn others_that_paged(cluster: &Cluster, pager: &mut Pager) -> Vec<String> {
    // An alarm may need a few rounds, and each of these takes at least one.
    for seq in 1..=4 {
        cluster.submit(&null("spine2", seq, &format!("10.1.1.20{seq}"))).exits(1);
        pager.until("firing", &format!("10.1.1.20{seq}"));
    }
    pager.fired().into_iter().filter(|it| !it.starts_with("spine2 has a null route")).collect()
}

#[test]
fn an_alert_fires_for_a_fault_that_lasts_and_is_resolved_by_the_next_leader() {
    let (mut cluster, (url, posts)) = (Cluster::fabric(&[]), webhook());
    cluster.run("alerts", &["--webhook", "nowhere"], "").exits(2);
    cluster.run("alerts", &["--webhook", &url, "--after", "1h"], "").exits(0);
    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    assert_eq!(lives(&cluster, &[]).len(), 1);
    cluster.submit(&delete("spine1", 2, "10.1.2.1")).exits(0);
    let mut meant: Value = null("spine1", 3, "10.1.2.2").parse().unwrap();
    meant["expect"] = json!([{"kind": "black_hole"}]);
    cluster.submit(&meant.to_string()).exits(0);
    cluster.submit(&null("spine1", 4, "10.1.2.3")).exits(1);
    waive_black_hole(&cluster, "10.1.2.3");
    cluster.submit(&null("spine1", 5, "10.1.2.4")).exits(1);
    assert_eq!(lives(&cluster, &[]).len(), 3);

    cluster.run("alerts", &["--webhook", &url, "--after", "0s"], "").exits(0);
    let fired = posts.recv_timeout(PATIENCE).unwrap();
    assert_eq!(
        (&fired["version"], &fired["status"], fired["alerts"].as_array().unwrap().len()),
        (&json!("4"), &json!("firing"), 1)
    );
    let alert = &fired["alerts"][0];
    assert_eq!(
        alert["annotations"]["summary"],
        "spine1 has a null route for 10.1.2.4/32 in default"
    );
    assert_eq!(alert["annotations"]["opened"], "by spine1 #5 at position 5");

    // Alertmanager's own format repeats the alert, which shows that its sending has been noted.
    let (url, posts) = webhook();
    cluster
        .run("alerts", &["--webhook", &format!("{url}/api/v2/alerts"), "--after", "0s"], "")
        .exits(0);
    let repeated = posts.recv_timeout(PATIENCE).unwrap()[0].clone();
    assert_eq!(repeated["labels"], alert["labels"]);
    // It must outlast an outage of the service, so it ends days ahead.
    let time = |field: &str| humantime::parse_rfc3339(repeated[field].as_str().unwrap()).unwrap();
    assert!(time("endsAt") > time("startsAt") + std::time::Duration::from_secs(7 * 86_400));
    cluster.kill(&cluster.leader());
    cluster.submit(&delete("spine1", 6, "10.1.2.4")).exits(0);
    let mut later = std::iter::repeat_with(|| posts.recv_timeout(PATIENCE).unwrap());
    let resolved = later.find(|post| post[0]["annotations"]["cleared"].is_string()).unwrap();
    assert_eq!(
        (&resolved[0]["labels"], &resolved[0]["annotations"]["cleared"]),
        (&alert["labels"], &json!("by spine1 #6 at position 6"))
    );
}

#[test]
fn an_outage_pages_although_a_standing_fault_has_its_root_cause() {
    let cluster = fabric_with(&[deliver("tor2", "10.0.0.2")]);
    let mut pager = Pager::of(&cluster, "0s");
    let standing = pager.until("firing", "10.0.0.2");
    cluster.submit(&delete("tor1", 1, "10.1.2.0/24")).exits(1);
    let outage = pager.until("firing", "by tor1 #1");
    assert_eq!(outage["annotations"]["summary"], "tor1 has no route");
    assert_eq!(outage["labels"]["fault"], standing["labels"]["fault"]);
    assert_ne!(outage["labels"], standing["labels"]);
    assert_ne!(outage["fingerprint"], standing["fingerprint"]);

    // A new webhook hears of both, and of the end of one.
    let mut second = Pager::of(&cluster, "0s");
    assert_eq!(second.until("firing", "in the base")["labels"], standing["labels"]);
    assert_eq!(second.until("firing", "by tor1 #1")["labels"], outage["labels"]);
    cluster.submit(&change("tor1", 2, &[route("10.1.2.0/24", &["up1"])])).exits(0);
    assert_eq!(second.until("resolved", "")["labels"], outage["labels"]);
}

#[test]
fn a_second_loop_between_the_same_switches_pages_and_each_names_its_rule() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    // The changed route is no longer than the one that it turns packets against.
    cluster.submit(&change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])).exits(1);
    let first = pager.until("firing", "by spine1 #1");
    let listed = cluster.run("faults", &[], "").json().remove(0);
    assert_eq!(first["labels"]["fault"], listed["id"]);
    for blame in [&first["annotations"]["blame"], &listed["blame"]] {
        assert_eq!(blame, "spine1 set route 10.1.2.0/24: ports [t1]");
    }
    cluster.submit(&change("tor1", 1, &[route("10.1.1.128/25", &["up1"])])).exits(1);
    let second = pager.until("firing", "by tor1 #1");
    assert_eq!(second["annotations"]["summary"], "packets go round spine1, tor1");
    assert_ne!(first["labels"], second["labels"]);
}

#[test]
fn what_is_left_of_a_change_pages_when_its_witness_is_mended_or_waived() {
    for waives in [false, true] {
        let cluster = fabric_with(&[deliver("tor2", "10.0.0.2")]);
        Pager::of(&cluster, "1h");
        let dsts = ["10.1.2.1", "10.1.2.2"];
        let verdict = cluster.submit(&change("tor1", 1, &dsts.map(|dst| route(dst, &[])))).json();
        let shown = verdict[0]["violations"][0]["header"]["dst"].as_str().unwrap();
        if waives {
            waive_black_hole(&cluster, shown);
        } else {
            cluster.submit(&delete("tor1", 2, shown)).exits(0);
        }
        let alert = Pager::of(&cluster, "0s").until("firing", "by tor1 #1");
        let left = dsts.into_iter().find(|&dst| dst != shown).unwrap();
        assert_eq!(alert["annotations"]["destinations"], format!("{left}/32"));
    }
}

#[test]
fn a_brief_finding_pages_no_one_even_beside_a_waived_fault_with_its_cause() {
    let cluster = Cluster::fabric(&[]);
    Pager::of(&cluster, "1h");
    waive_black_hole(&cluster, "10.1.2.1");
    cluster.submit(&change("spine1", 1, &[route("10.1.2.1", &[])])).exits(0);
    cluster.submit(&change("spine1", 2, &[route("10.1.2.2", &[])])).exits(1);
    cluster.submit(&change("spine1", 3, &[route("10.1.2.2", &["t2"])])).exits(0);
    let mut pager = Pager::of(&cluster, "0s");
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
    cluster.submit(&change("spine1", 4, &[route("10.1.2.3", &[])])).exits(1);
    assert_eq!(pager.until("firing", "by spine1 #4")["annotations"]["destinations"], "10.1.2.3/32");
}

#[test]
fn a_finding_that_went_and_came_back_pages_for_its_second_life_only() {
    let cluster = Cluster::fabric(&[]);
    Pager::of(&cluster, "1h");
    let flaps = [
        null("spine1", 1, "10.1.2.1"),
        delete("spine1", 2, "10.1.2.1"),
        null("spine1", 3, "10.1.2.1"),
    ];
    cluster.submit(&flaps.concat()).exits(1);
    let mut pager = Pager::of(&cluster, "0s");
    assert_eq!(others_that_paged(&cluster, &mut pager).len(), 1);
    assert_eq!(
        pager.until("firing", "10.1.2.1")["annotations"]["opened"],
        "by spine1 #3 at position 3"
    );
}

#[test]
fn a_prefix_that_is_lost_everywhere_pages_until_a_waiver_retires_it() {
    let cluster = Cluster::fabric(&[]);
    Pager::of(&cluster, "1h");
    for switch in ["tor2", "spine1", "tor1"] {
        cluster.submit(&delete(switch, 1, "10.1.2.0/24"));
    }
    let mut pager = Pager::of(&cluster, "0s");
    cluster.run("audit", &[], "").exits(0);
    let alert = pager.until("firing", "tor2 has lost a destination that was reachable");
    assert_eq!(alert["annotations"]["destinations"], "10.1.2.0/24");
    assert_eq!(others_that_paged(&cluster, &mut pager), [alert["annotations"]["summary"].clone()]);
    waive_black_hole(&cluster, "10.1.2.0/24");
    assert_eq!(pager.until("resolved", "")["labels"], alert["labels"]);
}

#[test]
fn a_waiver_silences_a_page_only_until_it_ends() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    pager.until("firing", "10.1.2.1");
    let waiver =
        cluster.run("waive", &["--kind", "black_hole", "--reason", "r", "--for", "1h"], "");
    pager.until("resolved", "10.1.2.1");
    pager.alerts.clear();
    cluster.run("waivers", &["--withdraw", waiver.json()[0]["id"].as_str().unwrap()], "").exits(0);
    pager.until("firing", "10.1.2.1");
}

#[test]
fn a_links_own_addresses_page_no_one_although_they_were_announced() {
    let link = json!({"op": "set_local", "id": "up1", "dst": "10.2.0.0/31", "link": true});
    let cluster = fabric_with(&[
        deliver("tor1", "10.2.0.0/31"),
        change("tor1", 0, &[link]),
        change("spine1", 0, &[route("10.2.0.0/31", &["t1"])]),
        change("tor2", 0, &[route("10.2.0.0/31", &["up1"])]),
    ]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&delete("tor2", 1, "10.2.0.0/31")).exits(1);
    assert_eq!(others_that_paged(&cluster, &mut pager), [""; 0]);
}

#[test]
fn a_switch_that_stays_blind_pages_until_it_is_known_again() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&change("spine1", 1, &[json!({"op": "nonsense"})])).exits(2);
    let alert = pager.until("firing", "HopcheckBlindSpot");
    assert_eq!(alert["labels"]["switch"], "spine1");
    cluster.submit(&change("spine1", 1, &[])).exits(0);
    assert_eq!(pager.until("resolved", "")["labels"], alert["labels"]);
}

#[test]
fn a_loop_that_another_rule_brings_back_at_once_pages_with_that_rule() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&change("spine1", 1, &[route("10.1.2.0/24", &["t1"])])).exits(1);
    let first = pager.until("firing", "by spine1 #1");
    let script = [
        change("spine1", 2, &[route("10.1.2.0/24", &["t2"])]),
        change("spine1", 3, &[route("10.1.2.0/25", &["t1"])]),
    ];
    cluster.submit(&script.concat()).exits(1);
    let second = pager.until("firing", "by spine1 #3");
    assert_eq!(second["annotations"]["blame"], "spine1 set route 10.1.2.0/25: ports [t1]");
    assert_eq!(pager.until("resolved", "by spine1 #1")["labels"], first["labels"]);
}

#[test]
fn a_new_base_resolves_the_alerts_of_the_faults_that_it_lacks_and_no_other() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let [kept, mended] = ["10.1.2.1", "10.1.2.2"].map(|dst| null("spine1", 0, dst));
    cluster.run("load", &["-"], &(crate::harness::base() + &kept + &mended)).exits(0);
    ["10.1.2.1", "10.1.2.2"].iter().for_each(|dst| _ = pager.until("firing", dst));
    cluster.run("load", &["-"], &(crate::harness::base() + &kept)).exits(0);
    pager.until("resolved", "10.1.2.2");
    assert_eq!(pager.last["status"], "firing");
    let mut ended = pager.alerts.iter().filter(|it| it["status"] == "resolved");
    assert!(ended.all(|it| !it.to_string().contains("10.1.2.1/")), "{:#?}", pager.alerts);
}
