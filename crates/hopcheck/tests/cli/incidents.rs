//! Labels, incidents, their alerts, and the summary of the history.

use hopcheck_needs::needs;
use serde_json::{Value, json};

use crate::harness::webhook::webhook;
use crate::harness::{Cluster, PATIENCE, Run, change, eventually, free_ports, route};
use crate::webhooks::Alertmanager;

const PODS: [u32; 3] = [1, 2, 3];

/// Three labelled pods of two racks and an aggregation switch, under two spines.
fn pods() -> Cluster {
    let spines = ["spine1", "spine2"];
    let mut switches = Vec::from_iter(spines.map(|it| json!({"name": it, "transit": true})));
    let (mut links, mut base) = (Vec::new(), String::new());
    for pod in PODS {
        let (agg, labels) = (format!("agg{pod}"), json!({"pod": pod.to_string()}));
        switches.push(json!({"name": agg, "transit": true, "labels": labels}));
        links.extend(spines.map(|it| json!([agg, it, it, agg])));
        for rack in [1, 2] {
            let (tor, dst) = (format!("tor{pod}-{rack}"), format!("10.{pod}.{rack}.0/24"));
            switches.push(json!({"name": tor, "edge_ports": ["h"], "labels": labels}));
            links.push(json!([tor, "up", agg, tor]));
            base += &change(&tor, 0, &[route(&dst, &["h"]), route("10.0.0.0/8", &["up"])]);
            base += &change(&agg, 0, &[route(&dst, &[&tor])]);
            base.extend(spines.map(|it| change(it, 0, &[route(&dst, &[&agg])])));
            for other in PODS.into_iter().filter(|&it| it != pod) {
                base += &change(&format!("agg{other}"), 0, &[route(&dst, &spines)]);
            }
        }
        base += &change(&agg, 0, &[discard("10.0.0.0/8")]);
    }
    let dir = tempfile::tempdir().unwrap();
    let network = json!({"switches": switches, "links": links}).to_string();
    std::fs::write(dir.path().join("network.json"), network).unwrap();
    let cluster = Cluster::start_in(dir, &[]);
    cluster.run("load", &["-"], &base).exits(0);
    cluster
}

fn discard(dst: &str) -> Value {
    json!({"op": "set_route", "dst": dst, "action": "discard"})
}

fn set_pod_2(seq: u64, up: bool) -> String {
    let op = [json!({"op": "set_port", "port": "agg2", "up": up})];
    change("spine1", seq, &op) + &change("spine2", seq, &op)
}

fn plain(cluster: &Cluster, words: &[&str]) -> String {
    Run::new(cluster.dir.path(), &[words, &["--server", &cluster.server]].concat(), "").stdout
}

fn incidents_when(cluster: &Cluster, what: &str, is_so: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    eventually(what, || Some(cluster.run("incidents", &[], "").json()).filter(|it| is_so(it)))
}

#[test]
fn a_lost_pod_is_one_incident_that_leads_the_status_through_a_failover() {
    let mut cluster = pods();
    cluster.submit(&change("agg3", 1, &[discard("10.3.1.9")])).exits(1);
    cluster.submit(&set_pod_2(1, false)).exits(1);
    let faults = cluster.run("faults", &[], "").json();
    assert!(faults.len() > 2, "{faults:#?}");
    let is_whole = |all: &[Value]| {
        let count: u64 = all.iter().filter_map(|it| it["fault_count"].as_u64()).sum();
        count == faults.len() as u64 && all[0]["prefixes"] == 2
    };
    let all = incidents_when(&cluster, "all faults are grouped", is_whole);
    let [pod, other] = &all[..] else { panic!("{all:#?}\n{faults:#?}") };
    assert_eq!(pod["summary"], "pod 2 is cut off");
    assert_eq!(pod["cut_off"], json!(["agg2", "tor2-1", "tor2-2"]));
    assert_eq!((&pod["entries"], &pod["labels"]), (&json!(4), &json!({"pod": "2"})));
    assert!(pod["since"]["switch"].as_str().unwrap().starts_with("spine"));
    assert_eq!(other["summary"], "agg3 has a null route for 10.3.1.9/32 in default");
    assert_eq!((&other["fault_count"], &other["labels"]), (&json!(1), &json!({"pod": "3"})));

    let status = plain(&cluster, &["status"]);
    assert!(status.starts_with("incident  pod 2 is cut off, since 20"), "{status}");
    assert!(
        !status.contains("replicas")
            && plain(&cluster, &["status", "--shards"]).contains("replicas")
    );

    cluster.change_leader();
    let later = cluster.run("incidents", &[], "").json().remove(0);
    assert_eq!((&later["id"], &later["since"]), (&pod["id"], &pod["since"]));
    cluster.submit(&set_pod_2(2, true));
    let left = incidents_when(&cluster, "the pod is back", |all| all.len() == 1);
    assert_eq!(left[0]["id"], other["id"]);
}

#[needs("prometheus-alertmanager")]
#[test]
fn the_shipped_alertmanager_notifies_once_for_a_lost_pod_and_once_for_another_fault() {
    let ((url, posts), (port, _reserved)) = (webhook(), free_ports());
    let shipped = include_str!("../../../../deploy/prometheus/alertmanager.yml");
    let config = shipped.replace("http://127.0.0.1:5001/replace-with-your-pager", &url);
    let (manager, cluster) = (Alertmanager::configured(port, &config), pods());
    cluster.run("alerts", &["--webhook", &manager.url(), "--after", "2s"], "").exits(0);
    let withdrawals =
        [1, 2].map(|it| json!({"op": "delete_route", "dst": format!("10.2.{it}.0/24")}));
    cluster.submit(&(set_pod_2(1, false) + &change("agg1", 1, &withdrawals)));
    cluster.submit(&change("agg3", 1, &[discard("10.3.1.9")])).exits(1);
    let mut all = [(); 2].map(|()| posts.recv_timeout(PATIENCE).unwrap());
    all.sort_by_key(|it| it["commonLabels"]["pod"].to_string());
    assert_eq!(all[0]["commonAnnotations"]["incident"], "pod 2 is cut off", "{all:#?}");
    assert!(all[0]["alerts"].as_array().unwrap().len() > 1, "{all:#?}");
    assert_eq!(all[1]["commonLabels"]["switch"], "agg3", "{all:#?}");
    let listed = cluster.run("incidents", &[], "").json();
    let paging = listed.iter().filter(|it| it["pages"] == true).map(|it| &it["id"]);
    assert!(paging.eq(all.iter().map(|it| &it["groupLabels"]["incident"])), "{listed:#?}");
}

#[test]
fn labels_are_replaced_whole_and_bad_ones_are_refused_with_the_cause() {
    let cluster = Cluster::fabric(&[]);
    let line = |switch, labels| format!("{}\n", json!({"switch": switch, "labels": labels}));
    let good = line("tor*", json!({"role": "rack"})) + &line("tor2", json!({"role": "lab"}));
    cluster.run("labels", &["-"], &good).exits(0);
    for (bad, cause) in [
        (line("leaf*", json!({"a": "b"})), "line 3: there is no switch \"leaf*\""),
        (line("tor1", json!({"my-pod": "3"})), "only letters, digits and _"),
        (line("tor1", json!({"severity": "low"})), "alerts have a label \"severity\""),
        (line("tor1", json!({"pod": 3})), "expected a string"),
        (line("tor1", json!({"pod": ""})), "needs a value"),
    ] {
        let refusal = cluster.run("labels", &["-"], &(good.clone() + &bad)).exits(2).stderr;
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert!(cluster.run("labels", &["-"], "").exits(2).stderr.contains("allow_empty"));
    assert_eq!(cluster.run("labels", &[], "").exits(0).json().len(), 2);

    let shut = ["up1", "up2"].map(|it| json!({"op": "set_port", "port": it, "up": false}));
    cluster.submit(&change("tor2", 1, &shut));
    let rack = cluster.run("incidents", &[], "").exits(1).json().remove(0);
    assert_eq!(
        (&rack["summary"], &rack["labels"]),
        (&json!("tor2 is cut off"), &json!({"role": "lab"}))
    );
}

#[test]
fn what_a_maintenance_window_holds_back_is_expected() {
    let cluster = Cluster::fabric(&[]);
    cluster.run("maintenance", &["spine1", "--for", "1h"], "").exits(0);
    cluster.submit(&change("spine1", 1, &[discard("10.1.1.7")])).exits(1);
    assert_eq!(incidents_when(&cluster, "it is listed", |all| all.len() == 1)[0]["expected"], true);
}

#[test]
fn a_summary_says_who_changed_what_in_a_span() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&change("tor2", 1, &[])).exits(0);
    let hosts =
        (1..=300).map(|it| change("tor1", it, &[route(&format!("10.1.1.{}", it % 100), &["h"])]));
    cluster.submit(&hosts.collect::<String>()).exits(0);
    let mistake =
        json!({"switch": "spine1", "seq": 1, "ops": [discard("10.1.1.7")], "meta": "CHG-7"});
    cluster.submit(&mistake.to_string()).exits(1);
    let all = cluster.run("history", &["--summary", "--from", "2"], "").exits(0).json();
    let [own] = &all[..] else { panic!("{all:#?}") };
    assert_eq!(
        (&own["results"], &own["ops"]),
        (&json!({"safe": 300, "unsafe": 1}), &json!({"routes_set": 301}))
    );
    assert_eq!(own["switches"], json!([["tor1", 300], ["spine1", 1]]));
    assert_eq!(
        (&own["prefixes"][0], &own["meta"]),
        (&json!(["10.1.1.7/32", 4]), &json!([["\"CHG-7\"", 1]]))
    );
    let text = plain(&cluster, &["history", "--summary", "--switch", "spine1"]);
    assert!(
        text.starts_with("No credential: unsafe 1, from 20") && text.lines().count() == 6,
        "{text}"
    );
}
