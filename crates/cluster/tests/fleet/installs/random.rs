//! Controllers race, fail, stall past their time and roll back, while leaders change.
//!
//! The judge knows nothing of footprints or of what is pending. At each install it traces packets with the
//! from-scratch checker, and demands that those which the change bears on go just as in its verdict's cut.
//! That goes for the inverse of a confirmed change too. Any other is installed whatever has failed, so only later
//! changes and the last cut are held against it.

use std::collections::BTreeSet;

use hopcheck_model::{End, Name, SwitchId, json};
use rand::seq::IndexedRandom;

use super::*;
use crate::lines::via;

/// The last are the ends of tunnels.
const ADDRESSES: [&str; 6] =
    ["10.0.0.1", "10.0.1.1", "10.0.2.1", "10.0.3.1", "10.0.4.1", "10.0.5.1"];
const EXPECT: &str =
    r#""expect": [{"kind": "loop"}, {"kind": "black_hole"}, {"kind": "inconsistent"}],"#;
const BUSY_TICKS: usize = 100 * SECOND;

/// An address's paths from every switch.
type Paths = Vec<(End, Vec<(Name, Option<Name>)>)>;

enum Controller {
    Idle,
    Gating(usize),
    Waiting(Position, usize),
    Installing {
        at: Position,
        ticks_left: usize,
    },
    /// It has confirmed the change, and will roll it back.
    Regretting {
        at: Position,
        ticket: usize,
        ticks_left: usize,
    },
    Undoing(Position, PendingEdit),
}

#[derive(Debug, Default)]
struct Tally {
    installs: usize,
    inverses: usize,
    tunnels: usize,
    stalls: usize,
}

struct Run<'a> {
    seed: u64,
    world: World,
    sender: Sender,
    /// The changes that have been installed, and the inverses of those.
    installed: BTreeSet<Position>,
    regrets: BTreeSet<Position>,
    real: Oracle,
    recorded: Oracle,
    /// By position.
    cuts: Vec<Vec<Paths>>,
    /// How many addresses tunnels may lead to so far. Filters are narrowed only while there are none.
    ends: usize,
    tally: &'a mut Tally,
}

fn paths_in(oracle: &Oracle) -> Vec<Paths> {
    let paths_of = |dst| {
        let text = format!(r#"{{"dst": "{dst}"}}"#);
        let header = json::parse_header(oracle.network(), text.as_bytes()).unwrap();
        let paths = (0..4).flat_map(|it| oracle.trace(&header, (SwitchId(it), None), 9).0.paths);
        paths
            .map(|it| (it.end, it.hops.into_iter().map(|it| (it.switch, it.out)).collect()))
            .collect()
    };
    ADDRESSES.map(paths_of).into()
}

impl Run<'_> {
    fn draw_op(&mut self) -> String {
        let rng = &mut self.world.rng;
        let (dst, id) = (ADDRESSES.choose(rng).unwrap(), rng.random_range(0..2));
        let port = ["left", "right", "host"].choose(rng).unwrap();
        match (rng.random_range(0..10), ADDRESSES[6 - self.ends..].choose(rng)) {
            (0..3, Some(end)) => via(
                ADDRESSES[rng.random_range(0..3)],
                &format!(r#"{{"encap": {{"dst": "{end}"}}}}"#),
            ),
            (3 | 4, _) => format!(r#"{{"op": "delete_filter", "id": "{id}"}}"#),
            (5 | 6, _) => format!(
                r#"{{"op": "set_filter", "id": "{id}", "priority": {id},
                "match": {{"vrf": "default", "dst": "{dst}"}}, "action": {{"ports": ["{port}"]}}}}"#
            ),
            _ => out_of(dst, port),
        }
    }

    fn change_at(&self, at: Position) -> (String, Change) {
        let placed = self.world.ledger.steps(Position(at.0 - 1)).next().unwrap().unwrap();
        let change = placed.step.changes[0].clone();
        (format!("s{}", change.switch.0), change)
    }

    fn wait(&mut self, at: Position) -> Controller {
        let (switch, change) = self.change_at(at);
        Controller::Waiting(at, self.world.wait(&switch, change.seq.0))
    }

    fn undo(&mut self, at: Position) -> Controller {
        let (switch, change) = self.change_at(at);
        Controller::Undoing(
            at,
            self.world.undo_saying(self.sender, (&switch, change.seq), 1 << 50 | at.0),
        )
    }

    fn read_cuts(&mut self) {
        for placed in self.world.ledger.steps(Position(self.cuts.len() as u64 - 1)) {
            self.recorded.apply(&placed.unwrap().step);
            self.cuts.push(paths_in(&self.recorded));
        }
    }

    /// Returns the confirmation's ticket.
    fn install(&mut self, at: Position) -> usize {
        self.read_cuts();
        let ((switch, change), real_before) = (self.change_at(at), paths_in(&self.real));
        self.real.apply(&change.clone().into());
        let (before, after) = (&self.cuts[at.0 as usize - 1], &self.cuts[at.0 as usize]);
        for (index, real) in paths_in(&self.real).into_iter().enumerate() {
            let bears_on_it = real != real_before[index] || after[index] != before[index];
            if bears_on_it && (change.meta.is_none() || self.regrets.contains(&at)) {
                assert_eq!(
                    real, after[index],
                    "seed {}, {}: {change:?}",
                    self.seed, ADDRESSES[index]
                );
            }
        }
        self.installed.insert(at);
        self.tally.installs += 1;
        self.tally.inverses += usize::from(change.meta.is_some());
        self.tally.tunnels += usize::from(change.ops.iter().any(|it| it.rewrite().is_some()));
        self.world.ask_about_install(&switch, change.seq, InstallStage::Installed)
    }

    fn advance(&mut self, controller: Controller, is_busy: bool) -> Controller {
        use Controller::*;
        let world = &mut self.world;
        match controller {
            Idle if is_busy && world.rng.random_ratio(1, 20) => {
                let switch = format!("s{}", world.rng.random_range(0..2));
                let op = self.draw_op();
                Gating(self.world.gate(&switch, EXPECT, &[&op]))
            }
            Gating(ticket) if !world.sent[ticket].1.is_empty() => {
                let go_on = if world.rng.random_ratio(1, 8) { Self::undo } else { Self::wait };
                world.fate(ticket).map_or(Idle, |at| go_on(self, Position(at)))
            }
            Waiting(at, ticket) => match world.installs[ticket].1 {
                None => controller,
                Some(InstallAnswer::Clear) if world.rng.random_ratio(1, 200) => {
                    self.tally.stalls += 1;
                    Installing { at, ticks_left: 40 * SECOND }
                }
                Some(InstallAnswer::Clear) => {
                    Installing { at, ticks_left: 1 << world.rng.random_range(0..7) }
                }
                Some(InstallAnswer::GateAgain(_)) => self.undo(at),
                Some(_) => {
                    assert!(
                        self.change_at(at).1.meta.is_some(),
                        "only an inverse needs no install"
                    );
                    Idle
                }
            },
            Installing { at, ticks_left: left @ 1.. } => Installing { at, ticks_left: left - 1 },
            Installing { at, .. } if world.rng.random_ratio(1, 20) => self.undo(at),
            Installing { at, .. } => {
                let (regrets, ticks_left) =
                    (world.rng.random_ratio(1, 12), world.rng.random_range(0..50));
                let ticket = self.install(at);
                if regrets { Regretting { at, ticket, ticks_left } } else { Idle }
            }
            Regretting { at, ticket, ticks_left: left @ 1.. } => {
                Regretting { at, ticket, ticks_left: left - 1 }
            }
            Regretting { at, ticket, .. } if world.installs[ticket].1.is_some() => self.undo(at),
            Undoing(undone, ref undo) => match undo.outcome() {
                Some(EditOutcome::Placed(at)) if at <= world.leader.committed() => {
                    self.regrets.extend(self.installed.contains(&undone).then_some(at));
                    self.wait(at)
                }
                _ => controller,
            },
            Idle | Gating(_) | Regretting { .. } => controller,
        }
    }
}

/// A short run is all about the first tunnels to each end.
fn try_seed(seed: u64, is_short: bool, sender: Sender, tally: &mut Tally) {
    let (mut world, ring) = (ring_world(), Ring::new(seed));
    world.rng = rand::SeedableRng::seed_from_u64(seed);
    world.narrow_filters();
    let [real, recorded] = [(); 2].map(|()| {
        let mut oracle = Oracle::new(ring.network.clone());
        oracle.load_all(ring.base.clone());
        oracle
    });
    let (cuts, (installed, regrets)) = (vec![paths_in(&real)], Default::default());
    let mut run =
        Run { seed, world, sender, installed, regrets, cuts, real, recorded, ends: 0, tally };
    let mut controllers = [const { Controller::Idle }; 5];
    let busy_ticks = if is_short { 3 * SECOND } else { BUSY_TICKS };
    for tick in 0.. {
        if is_short {
            run.ends = (2 * tick / SECOND).min(3);
        } else if seed % 2 == 1 {
            run.ends = (tick / (4 * SECOND)).min(3);
        }
        if run.world.rng.random_ratio(1, if seed % 4 < 2 { 5000 } else { 300 }) {
            run.world.replace_leader();
            controllers = controllers.map(|it| match it {
                Controller::Undoing(at, _) => run.undo(at),
                other => other,
            });
        }
        controllers = controllers.map(|it| run.advance(it, tick < busy_ticks));
        run.world.tick();
        if tick >= busy_ticks && controllers.iter().all(|it| matches!(it, Controller::Idle)) {
            break;
        }
        assert!(tick < 4 * BUSY_TICKS, "seed {seed} is stuck");
    }
    run.read_cuts();
    assert_eq!(run.cuts.pop(), Some(paths_in(&run.real)), "seed {seed}");
    assert_eq!(run.world.leader.status().overdue, [], "seed {seed}");
}

#[test]
fn packets_go_after_each_install_as_they_did_in_the_cut_of_its_verdict() {
    try_seeds(Sender::OfFormat1);
}

#[test]
fn so_they_do_if_senders_say_that_nothing_was_installed() {
    try_seeds(Sender::SaysNotInstalled);
}

#[test]
fn so_they_do_if_senders_undo_with_no_word() {
    try_seeds(Sender::SaysNothing);
}

fn try_seeds(sender: Sender) {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(16, |it| it.parse().unwrap());
    let mut tally = Tally::default();
    (0..seeds).for_each(|seed| try_seed(seed as u64, false, sender, &mut tally));
    (0..16 * seeds).for_each(|seed| try_seed(seed as u64, true, sender, &mut Tally::default()));
    println!("{tally:?}");
    let Tally { installs, inverses, tunnels, stalls } = tally;
    assert!(
        installs > 100 * seeds && inverses.min(tunnels) > seeds && 3 * stalls > seeds,
        "{tally:?}"
    );
}
