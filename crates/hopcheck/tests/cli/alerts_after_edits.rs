//! A large edit that is unsafe holds up no later page.

use serde_json::json;

use crate::harness::webhook::Pager;
use crate::harness::*;

#[test]
fn an_outage_pages_after_an_unsafe_edit_that_adds_many_vrfs() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    let mut edits =
        Vec::from_iter((0..50_000).map(|it| json!({"op": "add_vrf", "vrf": format!("v{it}")})));
    edits.push(json!({"op": "remove_edge_port", "switch": "tor2", "port": "h"}));
    cluster.run("edit", &["-"], &json!({"edits": edits}).to_string()).exits(1);
    pager.until("firing", "tor2");
    let null = json!({"op": "set_route", "dst": "10.1.1.7", "action": "discard"});
    cluster.submit(&change("spine1", 1, &[null])).exits(1);
    pager.until("firing", "10.1.1.7");
}
