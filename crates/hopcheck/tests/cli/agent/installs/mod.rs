//! A controller gates changes of two routers that have agents, and installs them promptly, late, in part,
//! wrongly or never. Meanwhile the routers write for themselves, agents are killed, and leaders fail.
//!
//! After each wait, real packets must end where `trace` says. And every cut must be a state that the
//! router had, plus gated values. `HOPCHECK_SEEDS=FIRST..LAST` names other seeds.

mod judge;
mod state;

use self::judge::{Probes, Recorded, must_be_true_states};
use self::state::{DSTS, Hop, PORTS, Rule, State, Write};
use super::pair::Pair;
use super::random::seeds;
use crate::harness::eventually;
use hopcheck_needs::needs;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;

const ROUTERS: [&str; 2] = ["r1", "r2"];
const FLAGS: &[&str] = &["--compare-every-s", "3600", "--install-within-s", "2"];
const ROUNDS: usize = 8;
const STEPS: usize = 5;

#[derive(Debug, Default)]
struct Tally {
    gated: usize,
    /// By kind.
    passed: BTreeMap<&'static str, usize>,
    delivered: usize,
    dropped: usize,
    unknown: usize,
}

struct Run<'a> {
    pair: Pair,
    rng: StdRng,
    /// For each router, every state that it has had.
    states: [Vec<State>; 2],
    /// The installs that are put off until the end of the round, and until after its wait.
    slow: Vec<(usize, Write)>,
    late: Vec<(usize, Write)>,
    last_id: usize,
    tally: &'a mut Tally,
    done: String,
}

impl Run<'_> {
    fn state(&self, router: usize) -> &State {
        self.states[router].last().unwrap()
    }

    fn draw_route(&mut self, router: usize, may_discard: bool) -> Write {
        let own: &[_] = if router == 0 { &[Hop::Up1, Hop::Up2] } else { &[Hop::Host, Hop::Host] };
        let others =
            &[Some(Hop::Prohibit), None, Some(Hop::Blackhole)][..2 + usize::from(may_discard)];
        let hops = own.iter().copied().map(Some).chain(others.iter().copied());
        Write::Route(self.rng.random_range(0..DSTS), hops.choose(&mut self.rng).unwrap())
    }

    fn draw_rule(&mut self, drops: bool) -> Rule {
        let dst = Some(self.rng.random_range(0..DSTS)).filter(|_| self.rng.random_ratio(5, 6));
        let port =
            PORTS.choose(&mut self.rng).copied().filter(|_| dst.is_none() || self.rng.random());
        Rule { dst, port, drops }
    }

    fn draw_edit(&mut self) -> Write {
        match self.rng.random_range(0..5) {
            0 => Write::Insert(self.draw_rule(true)),
            1 => Write::Insert(self.draw_rule(false)),
            2 | 3 => Write::DeleteRule(self.rng.random_range(0..2)),
            _ => Write::Flush,
        }
    }

    fn draw_own_write(&mut self, router: usize) -> Write {
        match self.rng.random_range(0..10) {
            0..4 => self.draw_edit(),
            4 if router == 0 => Write::Link(!self.state(0).is_linked),
            _ => self.draw_route(router, true),
        }
    }

    /// Makes the writes that the kernel would take, in one go, and holds the result against a dump.
    fn write(&mut self, router: usize, writes: &[Write]) {
        let script = self.script(router, writes);
        self.pair.sh(ROUTERS[router], &script);
        assert_eq!(
            State::dumped(&self.pair, ROUTERS[router]),
            *self.state(router),
            "{}",
            self.done
        );
    }

    fn script(&mut self, router: usize, writes: &[Write]) -> String {
        let mut commands = Vec::new();
        for write in writes {
            let mut next = self.state(router).clone();
            commands.extend(next.apply(write));
            self.states[router].push(next);
        }
        let script = state::script(&commands);
        self.done += &format!("{}: {script}\n", ROUTERS[router]);
        script
    }

    /// A change that a controller writes by hand.
    fn draw_change(&mut self, router: usize) -> (Value, Vec<Write>) {
        let count = self.rng.random_range(1..=2);
        let mut writes = match self.rng.random_range(0..8) {
            0..3 => Vec::from_iter((0..count).map(|_| Write::Insert(self.draw_rule(true)))),
            3 | 4 if router == 0 => vec![Write::Link(!self.state(0).is_linked)],
            _ => Vec::from_iter((0..count).map(|_| self.draw_route(router, false))),
        };
        writes
            .dedup_by(|a, b| matches!((a, b), (Write::Route(a, _), Write::Route(b, _)) if a == b));
        let ops = Vec::from_iter(writes.iter().map(|write| {
            self.last_id += 1;
            write.op(&format!("ban {}", self.last_id))
        }));
        let mut line = json!({"switch": ROUTERS[router], "ops": ops});
        if self.rng.random_ratio(1, 3) {
            line["seq"] = json!(self.pair.seq_of(ROUTERS[router]) + 1);
        }
        (line, writes)
    }

    /// A change of the router's own rules, as `agent --propose` works it out unless filters are pending.
    fn draw_proposal(&mut self, router: usize) -> Option<(Value, Vec<Write>)> {
        let write = self.draw_edit();
        let mut listing = self.pair.sh(ROUTERS[router], "nft -j list ruleset").parse().unwrap();
        write.edit(&mut listing);
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("nft.json"), listing.to_string()).unwrap();
        let mut agent = self.pair.agent(ROUTERS[router], &self.pair.cluster);
        let output = agent.arg("--propose").arg(dir.path()).output().unwrap();
        if String::from_utf8_lossy(&output.stderr).contains("a change of them is pending") {
            return None;
        }
        assert!(output.status.success(), "{}{output:?}", self.done);
        Some((serde_json::from_slice(&output.stdout).unwrap(), vec![write]))
    }

    /// Returns the writes that passed.
    fn gate(&mut self, router: usize) -> Vec<Write> {
        let is_proposed = self.rng.random_ratio(1, 5);
        let drawn =
            if is_proposed { self.draw_proposal(router) } else { Some(self.draw_change(router)) };
        self.tally.gated += 1;
        let Some((mut line, writes)) = drawn else { return Vec::new() };
        // What is tested is the record, so a fault is no reason to turn a change down.
        line["expect"] = json!([{"kind": "black_hole"}, {"kind": "inconsistent"}]);
        let run = self.pair.cluster.run("submit", &["--if-safe", "-"], &line.to_string());
        let verdict = run.json().remove(0);
        self.done += &format!("gate {writes:?}, proposed: {is_proposed}: {verdict}\n");
        if verdict["recorded"] != true {
            return Vec::new();
        }
        let kind = match writes[0] {
            _ if is_proposed => "proposals",
            Write::Route(..) => "routes",
            Write::Link(_) => "ports",
            _ => "denies",
        };
        *self.tally.passed.entry(kind).or_default() += 1;
        writes
    }

    fn install(&mut self, router: usize, writes: Vec<Write>) {
        let own = writes.iter().map(|it| (router, it.clone()));
        match self.rng.random_range(0..10) {
            0 => {}
            1 => self.slow.extend(own),
            2 => self.late.extend(own),
            3 => self.write(router, &writes[..writes.len() / 2]),
            _ => self.write(router, &writes),
        }
    }

    fn step(&mut self) {
        let router = self.rng.random_range(0..2);
        match self.rng.random_range(0..20) {
            // The router does something else to what was gated, and no later write covers that up.
            0..3 => {
                let gated = self.gate(router);
                let other = |write: &Write| match *write {
                    Write::Route(dst, _) => Write::Route(dst, Some(Hop::Blackhole)),
                    _ => self.draw_edit(),
                };
                let others = Vec::from_iter(gated.iter().map(other));
                self.write(router, &others);
                self.wait();
            }
            3..11 => {
                let writes = self.gate(router);
                self.install(router, writes);
            }
            11..15 => {
                let write = self.draw_own_write(router);
                self.write(router, &[write]);
            }
            15..17 => {
                let burst = Vec::from_iter((0..60).map(|_| self.draw_route(router, true)));
                let script = self.script(router, &burst);
                let mut shell = self.pair.command(ROUTERS[router], "sh");
                let mut bursting = shell.args(["-ec", &script]).spawn().unwrap();
                let writes = self.gate(router);
                assert!(bursting.wait().unwrap().success(), "{}", self.done);
                self.install(router, writes);
            }
            17..19 => {
                let writes = self.gate(router);
                self.done += &format!("restart {}\n", ROUTERS[router]);
                self.pair.kill(ROUTERS[router], "agent");
                self.install(router, writes);
                let write = self.draw_own_write(router);
                self.write(router, &[write]);
                self.pair.start_agent_on(ROUTERS[router], FLAGS);
            }
            _ => {
                let writes = self.gate(router);
                self.done += "failover\n";
                self.pair.cluster.change_leader();
                self.install(router, writes);
                self.pair.until_known();
            }
        }
    }

    /// Until nothing is pending, and the record is just what the routers have.
    fn wait(&mut self) {
        for (router, name) in ROUTERS.into_iter().enumerate() {
            let what =
                format!("{name} is recorded as {:?} after\n{}", self.state(router), self.done);
            eventually(&what, || {
                Recorded::now(&self.pair, name)
                    .is_just(self.state(router), self.state(0).is_linked)
                    .then_some(())
            });
        }
        self.pair.until_known();
        self.done += "wait\n";
    }
}

fn try_seed(seed: u64, tally: &mut Tally) {
    let nodes = Pair::wire();
    let chain =
        "nft 'add table inet t; add chain inet t c { type filter hook forward priority 0; }'";
    nodes.sh("r1", &format!("{chain}; ip route add 10.7.0.0/24 via 10.2.1.2"));
    nodes.sh("r2", &format!("{chain}; ip route add 10.7.0.0/24 via 10.1.2.10"));
    nodes.sh("h2", "ip route add local 10.7.0.0/24 dev lo");
    let mut pair = Pair::of(nodes);
    ROUTERS.iter().for_each(|router| pair.start_agent_on(router, FLAGS));
    let mut probes = Probes::new(&pair);
    let states = ROUTERS.map(|router| vec![State::dumped(&pair, router)]);
    let (rng, done) = (StdRng::seed_from_u64(seed), format!("seed {seed}\n"));
    let mut run = Run { pair, rng, states, slow: vec![], late: vec![], last_id: 0, tally, done };
    for _ in 0..ROUNDS {
        for (router, write) in std::mem::take(&mut run.late) {
            run.write(router, &[write]);
        }
        (0..STEPS).for_each(|_| run.step());
        for (router, write) in std::mem::take(&mut run.slow) {
            run.write(router, &[write]);
        }
        run.wait();
        probes.send_all(&run.pair, run.tally, &run.done);
    }
    // With all mended, packets come in behind any that should have been lost.
    let mending = Vec::from_iter((0..DSTS).map(|it| Write::Route(it, None)).chain([Write::Flush]));
    (0..2).for_each(|router| run.write(router, &mending));
    run.wait();
    probes.send_all(&run.pair, &mut Tally::default(), &run.done);
    probes.none_that_was_lost_has_arrived(&run.done);
    for (router, states) in ROUTERS.into_iter().zip(&run.states) {
        must_be_true_states(&run.pair, router, states, &run.done);
    }
    println!("{}", run.done);
}

#[needs("root", "nft")]
#[test]
fn every_cut_is_a_true_state_plus_gated_values_and_real_packets_follow_it() {
    let mut tally = Tally::default();
    seeds().for_each(|seed| try_seed(seed, &mut tally));
    println!("{tally:?}");
    let Tally { gated, ref passed, delivered, dropped, unknown } = tally;
    assert!(passed.values().sum::<usize>() * 2 >= gated && passed.len() == 4, "{tally:?}");
    assert!(delivered.min(dropped) > 5 * unknown, "{tally:?}");
}
