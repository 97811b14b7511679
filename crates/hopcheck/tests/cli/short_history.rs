//! Pages and plans while a flood of unsafe changes runs through a history that keeps almost nothing.

use crate::alerts::waive_black_hole;
use crate::faults::{delete, null};
use crate::harness::webhook::Pager;
use crate::harness::{Cluster, change, eventually, route};
use std::sync::atomic::{AtomicBool, Ordering};

/// Ends the flood even if the test fails.
struct Stopper<'a>(&'a AtomicBool);

impl Drop for Stopper<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn an_outage_pages_and_ends_and_a_plan_is_found_amid_a_flood() {
    let mut cluster = Cluster::fabric(&["--shards", "2", "--rewind-s", "1"]);
    cluster.stop();
    let file = cluster.folder().join("cluster.toml");
    let mut config = hopcheck_net::Config::load(&file).unwrap();
    (config.retention.changes, config.retention.hours) = (100, 0);
    config.log.snapshot_after_kib = 16;
    config.save(&file).unwrap();
    cluster.resume();
    let (cluster, is_over) = (&cluster, &AtomicBool::new(false));
    let mut pager = Pager::of(cluster, "2s");
    let await_a_drop = || {
        let position = cluster.status()["position"].as_u64();
        let is_dropped = || cluster.status()["retained_from"].as_u64() > position;
        eventually("the history has moved on", || is_dropped().then_some(()));
    };
    std::thread::scope(|scope| {
        let _stopper = Stopper(is_over);
        scope.spawn(|| {
            let flap = |it: u64| {
                null("spine2", 2 * it + 1, "10.1.1.9") + &delete("spine2", 2 * it + 2, "10.1.1.9")
            };
            let mut flaps = (0..).map(flap);
            while !is_over.load(Ordering::Relaxed) {
                cluster.submit(&String::from_iter(flaps.by_ref().take(100)));
            }
        });
        let waiver = waive_black_hole(cluster, "10.1.2.0/24");
        cluster.submit(&null("tor2", 1, "10.1.2.0/24")).exits(0);
        let ways = [("tor1", "up1"), ("spine1", "t2"), ("tor2", "h")];
        let wanted = ways.map(|(switch, port)| change(switch, 0, &[route("10.9.0.0/24", &[port])]));
        cluster.run("plan", &["-"], &wanted.concat()).exits(0);
        await_a_drop();
        cluster.run("plan", &["-"], &wanted.concat()).exits(0);

        cluster.run("waivers", &["--withdraw", &waiver], "").exits(0);
        pager.until("firing", "tor2 has lost a destination");
        cluster.submit(&change("tor2", 2, &[route("10.1.2.0/24", &["h"])])).exits(0);
        pager.until("resolved", "tor2 has lost a destination");
    });
    assert_eq!(pager.fired(), ["tor2 has lost a destination that was reachable"]);
}
