//! A route can break a premise that puts other shards' packets in doubt. Reports, the gate and dry runs
//! must all say what one engine says that holds everything.

use hopcheck_cluster::message::GateMode;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Op, Outcome, Position, Scope, Seq, Step, Verdict};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{KINDS, anything, check, play};
use crate::lines::{out_of, via};
use crate::ring::Ring;
use crate::world::World;
use crate::{THREE, start};

/// In different shards. No switch but `s0` delivers any.
const PREFIXES: [&str; 3] = ["10.0.4.0/24", "10.0.32.0/24", "10.0.60.0/24"];

/// Packets of the subject are in doubt unless `dst` is routed to the right.
fn premise(subject: &str, dst: &str) -> String {
    format!(
        r#"{{"op": "set_premise", "id": "p", "why": "{subject} by {dst}", "subject": "{subject}", "dst": "{dst}",
            "each": [["right"]], "never": ["host"]}}"#
    )
}

fn permit(dst: &str) -> String {
    format!(
        r#"{{"op": "set_filter", "id": "f{dst}", "stage": "in", "priority": 1,
            "match": {{"vrf": "default", "dst": "{dst}"}}, "action": "permit"}}"#
    )
}

fn random_change(world: &mut World, ring: &Ring, has_rewrites: bool) -> Change {
    let [own, other] = [(); 2].map(|()| *PREFIXES.choose(&mut world.rng).unwrap());
    let route = out_of(own, ["host", "right", "right", "left"].choose(&mut world.rng).unwrap());
    let subject = *["sources", "destinations", other, other].choose(&mut world.rng).unwrap();
    let (roll, claim) = (world.rng.random_range(0..24), premise(subject, own));
    let ops = match roll {
        0 | 1 => vec![claim],
        2 => vec![route, claim],
        3..6 => vec![r#"{"op": "delete_premise", "id": "p"}"#.into()],
        6 if has_rewrites => {
            vec![via(own, &format!(r#"{{"set": {{"dst": "{}"}}}}"#, other.replace("0/24", "1")))]
        }
        6..15 => vec![route, permit(own)],
        _ => vec![route],
    };
    let switch = world.rng.random_range(1..if roll < 6 { 3 } else { 4 });
    let ops = Vec::from_iter(ops.iter().map(String::as_str));
    let mut change = world.change(&format!("s{switch}"), "", &ops);
    if roll == 0 {
        change.ops = [&[Op::Clear], &ring.base[switch].ops[..], &change.ops].concat();
    }
    if world.rng.random_bool(0.2) {
        change.expect = anything(&KINDS);
    }
    change
}

/// Returns how many of the lines are in doubt.
fn check_dry_run(world: &mut World, ring: &Ring, pool: &[Change]) -> usize {
    let mut whole = Engine::new(ring.network.clone(), Scope::everything());
    ring.base.iter().for_each(|it| whole.load(it.switch, &it.ops));
    whole.finish_load();
    world.ledger.steps(Position(0)).for_each(|it| whole.apply(&it.unwrap().step));
    let draw = |_| Change { seq: Seq(0), ..pool.choose(&mut world.rng).unwrap().clone() };
    let (lines, first) = (Vec::from_iter((0..8).map(draw)), world.sent.len());
    world.submit_lines(GateMode::DryRun, false, lines.clone());
    let is_in_doubt = |(ticket, line): &(usize, &Change)| {
        let (given, right) = (world.verdict(*ticket), whole.judge(&Step::from((*line).clone())));
        let (number, right) = (ticket - first, Verdict::of_step(Position(0), right));
        assert_eq!(
            (given.result, given.kinds()),
            (right.result, right.kinds()),
            "{number} of {lines:#?}"
        );
        given.result == Outcome::Unknown
    };
    let in_doubt = (first..).zip(&lines).filter(is_in_doubt).count();
    world.sent.truncate(first);
    in_doubt
}

fn scenes() -> impl Iterator<Item = (u64, World, Ring, Vec<Change>)> {
    (0..std::env::var("HOPCHECK_SEEDS").map_or(24, |it| it.parse().unwrap())).map(|seed| {
        println!("seed {seed}");
        let (mut world, ring) = start(seed, &THREE, Some(3));
        world.set_fork_chance([1.0, 0.04][seed as usize / 6 % 2]);
        let pool = (0..100).map(|_| random_change(&mut world, &ring, seed % 2 == 1)).collect();
        (seed, world, ring, pool)
    })
}

#[test]
fn reports_beside_premises_get_the_whole_engines_verdicts() {
    for (seed, mut world, ring, pool) in scenes() {
        play(&mut world, &pool, 1, 1.0, [0.0, 0.0, 0.02][seed as usize % 3]);
        check(&mut world, &ring.network, &ring.base);
    }
}

#[test]
fn so_do_gated_changes() {
    let mut turned_down = 0;
    for (seed, mut world, ring, pool) in scenes() {
        play(&mut world, &pool, 4, 0.15, [0.0, 0.0, 0.02][seed as usize % 3]);
        turned_down += check(&mut world, &ring.network, &ring.base).0;
    }
    assert!(turned_down > 100, "{turned_down}");
}

#[test]
fn so_do_the_lines_of_dry_runs() {
    let mut in_doubt = 0;
    for (_, mut world, ring, pool) in scenes() {
        let mut seqs = [Seq(0); 4];
        for _ in 0..20 {
            in_doubt += check_dry_run(&mut world, &ring, &pool);
            let change = pool.choose(&mut world.rng).unwrap().clone();
            let seq = &mut seqs[change.switch.index()];
            *seq = seq.next();
            world.submit(Change { seq: *seq, ..change });
            world.run_until("it is answered", World::is_answered);
        }
    }
    assert!(in_doubt > 100, "{in_doubt}");
}
