//! A leader of 0.7.0 could keep a followed switch's route from a shard. That must not outlast its term.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use crate::faults::null;
use crate::harness::relay::{Call, in_front_of_logs, read_message};
use crate::harness::{Cluster, base, change, eventually, fabric};

static IS_OLD: AtomicBool = AtomicBool::new(true);

/// Tells verifiers that the log nodes run another release.
fn relay(Call { mut near, greeting, from, inner, .. }: Call) -> io::Result<()> {
    let mut far = TcpStream::connect(inner)?;
    far.write_all(&greeting)?;
    let (mut answer, version) = (read_message(&mut far)?, env!("CARGO_PKG_VERSION").as_bytes());
    let place = answer.windows(version.len()).position(|it| it == version);
    if let Some(place) = place.filter(|_| from.starts_with("verifier") && IS_OLD.load(Relaxed)) {
        answer[place] = b'x';
    }
    near.write_all(&answer)?;
    let pass = |mut from: TcpStream, mut to: TcpStream| {
        _ = to.set_nodelay(true).and_then(|()| io::copy(&mut from, &mut to));
        to.shutdown(Shutdown::Both)
    };
    let back = (far.try_clone()?, near.try_clone()?);
    std::thread::spawn(move || pass(back.0, back.1));
    pass(near, far)
}

#[test]
fn replicas_that_follow_a_switch_are_built_again_once_this_release_leads() {
    let mut cluster = Cluster::start_in(fabric(), &["--shards", "2"]);
    let _ports = in_front_of_logs(&mut cluster, relay);
    let premise = json!({"op": "set_premise", "id": "rp", "why": "rp_filter", "subject": "sources",
        "dst": "10.1.1.0/24", "each": [["t1"]], "never": ["t2"]});
    cluster.run("load", &["-"], &(base() + &change("spine1", 0, &[premise]))).exits(0);
    cluster.submit(&null("spine2", 1, "10.1.2.7")).exits(1);
    IS_OLD.store(false, Relaxed);
    let logs = ["log1", "log2", "log3"];
    logs.iter().for_each(|it| cluster.kill(it));
    logs.iter().for_each(|it| cluster.restart(it));
    eventually("a replica is built again", || {
        let logs = std::fs::read_dir(cluster.folder().join("logs")).unwrap();
        let mut logs = logs.map(|it| std::fs::read_to_string(it.unwrap().path()).unwrap());
        logs.find(|it| {
            it.split_once("another release fed").is_some_and(|it| it.1.contains("built a replica"))
        })
    });
    cluster.submit(&null("spine2", 2, "10.1.2.8")).exits(1);
}
