//! A cluster that is offered far more than it can hold.

use crate::harness::*;
use nix::sys::signal::Signal;
use serde_json::json;

const SWITCHES: [&str; 3] = ["tor1", "tor2", "spine1"];
/// The leader holds 64 MiB of steps that have no verdict. Each switch sends that much.
const PADDING_BYTES: usize = 64 << 10;
const HELD_STEPS: u64 = 1024;

#[test]
fn three_times_what_fits_is_pushed_back_and_then_all_answered() {
    let cluster = Cluster::fabric(&[]);
    let signal_verifiers = |signal| {
        (1..=3).for_each(|number| cluster.signal(&format!("verifier{number}"), signal));
    };
    let position = || cluster.status()["position"].as_u64().unwrap();
    let padding = "x".repeat(PADDING_BYTES);
    let flood = |switch| -> String {
        let line = |seq| json!({"switch": switch, "seq": seq, "ops": [], "meta": padding});
        (1..=HELD_STEPS).map(|seq| format!("{}\n", line(seq))).collect()
    };
    signal_verifiers(Signal::SIGSTOP);
    let (dir, args) = (cluster.dir.path(), ["submit", "--json", "--server", &cluster.server, "-"]);
    std::thread::scope(|scope| {
        let floods = SWITCHES.map(|it| scope.spawn(move || Run::new(dir, &args, &flood(it))));
        eventually("the leader to fill", || (position() >= HELD_STEPS * 9 / 10).then_some(()));
        let late =
            cluster.run("submit", &["--deadline-ms", "1000", "-"], &change("spine2", 1, &[]));
        let taken = position();
        signal_verifiers(Signal::SIGCONT);

        assert_eq!(late.exits(3).json()[0]["reason"], "deadline");
        // It looks for room before each message, and a gateway's has 256 of one call's changes.
        assert!(taken <= HELD_STEPS + 3 * 256, "it took {taken}");
        for (switch, flood) in SWITCHES.iter().zip(floods) {
            let wanted: Vec<_> =
                (1..=HELD_STEPS).map(|seq| format!("{switch} {seq} safe")).collect();
            assert_eq!(flood.join().unwrap().exits(0).verdicts(), wanted);
        }
    });
    cluster.submit(&change("spine2", 1, &[])).exits(0);
}
