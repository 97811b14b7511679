//! Files of steps on a paused clock, against a leader that takes as long as a test says.

use std::convert::Infallible;
use std::time::Duration;

use hopcheck_messages::{Answer, ToGateway, ToLeader};
use hopcheck_model::json::parse_network;
use hopcheck_model::{Outcome, Position};
use hopcheck_net::{Access, Config, Node, Role, Transport};
use tokio::runtime::Handle;

use super::*;
use crate::core::{Core, Sendings};

const STEPS: u64 = 2000;
const DEADLINE_MS: u64 = 500;
const TICK_MS: u64 = 10;

/// Answers the step with each `seq` so long after it has come.
async fn lead(worker: &Worker, takes_ms: impl Fn(u64) -> u64) -> Infallible {
    let tell = |message| worker.step(|core, now_us| core.handle_message(message, now_us));
    let network = parse_network(br#"{"switches": [{"name": "a"}], "links": []}"#).unwrap();
    worker.step(|core, _| core.handle_lead(Default::default()));
    tell(ToGateway::Network(network.into()));
    let mut open = Vec::new();
    loop {
        worker.step(Core::handle_time);
        while let Some(message) = worker.step(Core::poll_to_leader) {
            let lines = match message {
                ToLeader::SubmitStep(lines, _) => lines,
                ToLeader::Gate(gate) => gate.changes,
                _ => continue,
            };
            let due_us = |seq| worker.now_us() + 1000 * takes_ms(seq);
            open.extend(
                lines.iter().map(|((ticket, _), it)| (due_us(it.seq.0), *ticket, it.seq.0)),
            );
        }
        for (_, ticket, seq) in open.extract_if(.., |it| it.0 <= worker.now_us()) {
            tell(ToGateway::Answers(vec![(ticket, Answer::Safe(Position(seq)))]));
        }
        tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
    }
}

/// How many steps passed, and how long the file took. All the others must have got `deadline`.
async fn send_file(mode: Mode, takes_ms: impl Fn(u64) -> u64) -> (u64, u64) {
    let config = Config::new("test", "", vec![Node::new("g", Role::Gateway, "127.0.0.1:1")]);
    // Its link is never polled, so it dials nobody.
    let (worker, _) =
        Worker::new(&Handle::current(), Transport::new(&config, "g").unwrap(), &config);
    let settings = Settings {
        mode,
        caller: Arc::new(Access::Admin.into()),
        attempt: Attempt::default(),
        is_keyed: true,
        deadline_us: Some(1000 * DEADLINE_MS),
        acks: false,
        will_confirm: false,
        sending: Sendings::Own(0),
        is_in_hand: true,
        release_us: None,
    };
    let line = |id| {
        let json = format!(r#"{{"step": {id}, "switch": "a", "seq": {id}, "ops": []}}"#);
        Change { id, json: json.into() }
    };
    let mut batches = verdicts(worker.clone(), settings, (1..=STEPS).map(line).collect(), (0, 0));
    let verdicts = tokio::select! {
        all = batches.next() => all.unwrap().unwrap(),
        never = lead(&worker, takes_ms) => match never {},
    };
    let encoded = Response { verdicts, rest: Default::default() }.encode().verdicts;
    let mut all = Vec::from_iter(encoded.iter().map(|it| (it.id, it.decode_verdict().unwrap())));
    all.sort_by_key(|it| it.0);
    assert!(all.iter().map(|it| it.0).eq(1..=STEPS));
    let passed = all.iter().take_while(|it| it.1.result == Outcome::Safe).count();
    assert!(all[passed..].iter().all(|it| it.1.unknown_reason() == Some(Reason::Deadline)));
    (passed as u64, worker.now_us() / 1000)
}

#[tokio::test(start_paused = true)]
async fn each_step_of_a_file_has_the_whole_deadline() {
    for mode in [Mode::IfSafe, Mode::Record] {
        let (passed, took_ms) = send_file(mode, |_| DEADLINE_MS - 2 * TICK_MS).await;
        assert_eq!(passed, STEPS);
        assert!(took_ms >= STEPS * (DEADLINE_MS - 2 * TICK_MS), "the steps go one after another");
    }
}

#[tokio::test(start_paused = true)]
async fn and_no_more_and_then_the_rest_get_deadline_at_once() {
    for mode in [Mode::IfSafe, Mode::Record] {
        let takes_ms = |seq| if seq < 4 { 100 } else { DEADLINE_MS + 2 * TICK_MS };
        let (passed, took_ms) = send_file(mode, takes_ms).await;
        assert_eq!(passed, 3);
        assert!((300 + DEADLINE_MS..400 + DEADLINE_MS).contains(&took_ms), "{took_ms}");
    }
}
