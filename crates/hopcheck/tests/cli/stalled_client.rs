//! A source whose own process can't send for a while.

use hopcheck_client::{Client, Mark, SessionOptions, Target};
use hopcheck_model::Seq;
use serde_json::{Value, json};

use crate::harness::{Cluster, route};
use crate::time::{now_us, settled, timed};

#[test]
fn a_stall_that_lost_nothing_hides_no_loop_before_a_resync() {
    let cluster = Cluster::fabric(&[]);
    // Nothing is sent but in `block_on`.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(&Target::new(&cluster.server).unwrap());
    let (session, driver) = client.session(SessionOptions::default(), drop);
    let driver = runtime.spawn(driver);
    let mark = |time_us, seq, sign_off| {
        session.mark(Mark { sign_off, ..Mark::new("tor1".into(), time_us, Seq(seq)) });
    };
    let stalled_us = now_us();
    mark(stalled_us, 0, false);
    runtime.block_on(session.sync());

    let change = |seq, after_us, port| {
        timed("spine1", seq, stalled_us + after_us, 0, route("10.1.2.0/24", &[port]))
    };
    let verdicts = cluster.submit(&(change(1, 10_000, "t1") + &change(2, 30_000, "t2"))).json();
    assert_eq!(verdicts[0]["reason"], "stale");

    let resync_us = now_us();
    mark(resync_us - 1, 0, false);
    let resync = json!({"switch": "tor1", "seq": 1, "resync": true, "time_us": resync_us,
        "ops": [{"op": "clear"}]});
    session.send(1, resync.to_string().into());
    mark(resync_us + 1, 1, true);
    session.finish(false);
    runtime.block_on(driver).unwrap().unwrap();

    let is_notice = |it: &&Value| it["switch"] == "spine1" && it["result"].is_null();
    let lines = settled(&cluster, |lines| lines.iter().any(|it| is_notice(&it)));
    let notice = lines.iter().find(is_notice).unwrap();
    assert_eq!((&notice["late"], &notice["audit"]), (&json!(true), &Value::Null), "{notice}");
    assert_eq!(notice["violations"][0]["kind"], "loop");
}
