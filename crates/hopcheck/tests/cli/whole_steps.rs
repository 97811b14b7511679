//! An atomic step stays whole if the leader dies part of the way through its answer.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, OnceLock};

use serde_json::{Value, json};

use crate::harness::relay::{Call, in_front_of_logs, read_message};
use crate::harness::{Cluster, Run, eventually, route};

/// The leader's answers to so many take several messages.
const LINES: usize = 20_000;

/// Passes on a link's first message of verdicts, and nothing from its second on. That happens to
/// one link only, whose log node is then in `muted`.
fn relay(call: Call, muted: &OnceLock<String>) -> io::Result<()> {
    let Call { mut near, greeting, from, to, inner } = call;
    let mut far = TcpStream::connect(inner)?;
    [&near, &far].into_iter().try_for_each(|it| it.set_nodelay(true))?;
    far.write_all(&greeting)?;
    let (mut reader, mut writer) = (near.try_clone()?, far.try_clone()?);
    std::thread::spawn(move || {
        (io::copy(&mut reader, &mut writer), writer.shutdown(Shutdown::Both))
    });
    let (mut with_verdicts, mut is_muted) = (0, false);
    while let Ok(message) = read_message(&mut far) {
        // Nothing else that a gateway gets here is long and names a switch, as a witness does.
        let has_verdicts = message.len() > 4_000 && message.windows(5).any(|it| it == b"spine");
        with_verdicts += usize::from(from.starts_with("g") && has_verdicts);
        is_muted |= with_verdicts == 2 && muted.set(to.clone()).is_ok();
        if !is_muted && near.write_all(&message).is_err() {
            break;
        }
    }
    near.shutdown(Shutdown::Both)
}

/// Submits a step whose first line makes a loop. Returns the result, `recorded` and position that
/// every line gets, and the log's last position with the two switches' `seq`s.
fn submit_with_the_answer_cut_short(expect: Value) -> (Value, Value) {
    let mut cluster = Cluster::fabric(&[]);
    let muted = Arc::new(OnceLock::new());
    let shared = muted.clone();
    let _ports = in_front_of_logs(&mut cluster, move |call| relay(call, &shared));
    cluster.leader();
    let looping =
        json!({"switch": "spine1", "expect": expect, "ops": [route("10.1.1.0/24", &["t2"])]});
    let harmless = (1..LINES).map(|it| {
        let dst = format!("20.0.{}.{}", it / 256, it % 256);
        json!({"switch": "tor1", "ops": [{"op": "set_route", "dst": dst, "action": "deny"}]})
    });
    let step: String = [looping].into_iter().chain(harmless).map(|it| format!("{it}\n")).collect();
    let (dir, server) = (cluster.dir.path().to_owned(), cluster.server.clone());
    let submit = std::thread::spawn(move || {
        let args =
            ["submit", "--json", "--server", &server, "--if-safe", "--atomic", "--key", "k", "-"];
        Run::new(&dir, &args, &step)
    });
    cluster.kill(eventually("the answer is cut short", || muted.get()));
    eventually("the step is answered", || submit.is_finished().then_some(()));

    let run = submit.join().unwrap();
    let answers = run.json();
    let fate = |it: &Value| json!([it["result"], it["recorded"], it["position"]]);
    let fates = BTreeSet::from_iter(answers.iter().map(|it| fate(it).to_string()));
    assert_eq!((answers.len(), fates.len()), (LINES, 1), "{fates:?} {}", run.stderr);
    if answers[0]["recorded"] == true {
        let seqs = answers.iter().filter(|it| it["switch"] == "tor1").map(|it| it["seq"].as_u64());
        assert!(BTreeSet::from_iter(seqs).into_iter().eq((1..LINES as u64).map(Some)));
    }
    let cut = cluster.run("cut", &[], "").exits(0).json().remove(0);
    let seq = |name: &str| cut["seqs"][name].as_u64().unwrap_or(0);
    (fate(&answers[0]), json!([cut["position"], seq("spine1"), seq("tor1")]))
}

#[test]
fn no_part_of_a_step_that_was_turned_down_is_recorded() {
    let outcome = submit_with_the_answer_cut_short(json!([]));
    assert_eq!(outcome, (json!(["unsafe", false, 0]), json!([0, 0, 0])));
}

#[test]
fn no_part_of_a_step_that_was_recorded_is_recorded_again() {
    let outcome =
        submit_with_the_answer_cut_short(json!([{"kind": "loop"}, {"kind": "black_hole"}]));
    assert_eq!(outcome, (json!(["unsafe", true, 1]), json!([1, 1, LINES - 1])));
}
