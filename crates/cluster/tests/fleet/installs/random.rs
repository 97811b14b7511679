//! Controllers race, fail, stall past their time, roll back and crash, while leaders change.
//!
//! The judge knows nothing of footprints or of what is pending. At each install it traces packets with the
//! from-scratch checker, and demands that those which the change bears on go just as in its verdict's cut.
//! That goes for the inverse of a confirmed change too. Any other inverse may also lead to the cut on either side of
//! a change in its chain of undos, if that change was clear.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{End, Name, SwitchId, json};
use rand::seq::IndexedRandom;

use super::*;
use crate::lines::via;

/// The last are the ends of tunnels.
const ADDRESSES: [&str; 6] =
    ["10.0.0.1", "10.0.1.1", "10.0.2.1", "10.0.3.1", "10.0.4.1", "10.0.5.1"];
pub const EXPECT: &str =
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
    /// Once its time is well over, an operator looks at the switch.
    Crashed {
        at: Position,
        ticks_left: usize,
    },
    /// Only a resync could tell what the switch has, and that ends the run.
    Lost(Position),
}

#[derive(Debug, Default)]
struct Tally {
    installs: usize,
    inverses: usize,
    tunnels: usize,
    stalls: usize,
    crashes: usize,
    /// The undos that have had a later change of their rule gated again.
    made_way: usize,
    lost_runs: usize,
}

struct Run<'a> {
    seed: u64,
    world: World,
    sender: Sender,
    /// Senders say that they will confirm, and may then crash.
    will_confirm: bool,
    /// The change that each inverse takes back.
    undone: BTreeMap<Position, Position>,
    cleared: BTreeSet<Position>,
    /// How often each change's undo has been refused.
    refusals: BTreeMap<Position, u64>,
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
        let attempt = 1 << 50 | self.refusals.get(&at).unwrap_or(&0) << 32 | at.0;
        let said = if self.regrets_it(at) { Sender::SaysNothing } else { self.sender };
        Controller::Undoing(at, self.world.undo_saying(said, (&switch, change.seq), attempt))
    }

    /// Whether some changes write two rules.
    fn has_pairs(&self) -> bool {
        self.will_confirm && self.seed % 8 >= 4
    }

    /// Those that can crash say only what is true.
    fn regrets_it(&self, at: Position) -> bool {
        self.will_confirm && self.installed.contains(&at)
    }

    fn unless_crashed(
        &mut self,
        at: Position,
        go_on: fn(&mut Self, Position) -> Controller,
    ) -> Controller {
        let crashes = self.will_confirm && self.world.rng.random_ratio(1, 150);
        self.tally.crashes += usize::from(crashes);
        if crashes { Controller::Crashed { at, ticks_left: 40 * SECOND } } else { go_on(self, at) }
    }

    fn read_cuts(&mut self) {
        for placed in self.world.ledger.steps(Position(self.cuts.len() as u64 - 1)) {
            self.recorded.apply(&placed.unwrap().step);
            self.cuts.push(paths_in(&self.recorded));
        }
    }

    fn install(&mut self, at: Position) {
        self.read_cuts();
        let (change, real_before) = (self.change_at(at).1, paths_in(&self.real));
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
            } else if real != real_before[index] && real != after[index] {
                let chain = std::iter::successors(Some(&at), |it| self.undone.get(it)).skip(1);
                let chain = chain.filter(|it| self.cleared.contains(it));
                let mut sides = chain.flat_map(|it| &self.cuts[it.0 as usize - 1..=it.0 as usize]);
                assert!(
                    sides.any(|it| it[index] == real),
                    "seed {}, {}: {change:?} leads to an unjudged state",
                    self.seed,
                    ADDRESSES[index]
                );
            }
        }
        self.installed.insert(at);
        self.tally.installs += 1;
        self.tally.inverses += usize::from(change.meta.is_some());
        self.tally.tunnels += usize::from(change.ops.iter().any(|it| it.rewrite().is_some()));
    }

    fn confirm(&mut self, at: Position) -> Controller {
        let (switch, change) = self.change_at(at);
        let ticket = self.world.ask_about_install(&switch, change.seq, InstallStage::Installed);
        let rng = &mut self.world.rng;
        match rng.random_ratio(1, if self.will_confirm { 4 } else { 12 }) {
            true => Controller::Regretting { at, ticket, ticks_left: rng.random_range(0..50) },
            false => Controller::Idle,
        }
    }

    fn advance(&mut self, controller: Controller, is_busy: bool) -> Controller {
        use Controller::*;
        let world = &mut self.world;
        if let Waiting(at, ticket) = controller
            && world.installs[ticket].1 == Some(InstallAnswer::Clear)
        {
            self.cleared.insert(at);
        }
        match controller {
            Idle if is_busy && world.rng.random_ratio(1, 20) => {
                let switch = format!("s{}", world.rng.random_range(0..2));
                let has_two = self.has_pairs() && self.world.rng.random_ratio(1, 3);
                let ops = Vec::from_iter((0..=u8::from(has_two)).map(|_| self.draw_op()));
                let ops = Vec::from_iter(ops.iter().map(String::as_str));
                let gate = if self.will_confirm { World::promise } else { World::gate };
                Gating(gate(&mut self.world, &switch, EXPECT, &ops))
            }
            Gating(ticket) if !world.sent[ticket].1.is_empty() => {
                let go_on = if world.rng.random_ratio(1, 8) { Self::undo } else { Self::wait };
                world.fate(ticket).map_or(Idle, |at| self.unless_crashed(Position(at), go_on))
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
                Some(InstallAnswer::GateAgain(ref why)) => {
                    self.tally.made_way += usize::from(why.ends_with("is being undone"));
                    self.unless_crashed(at, Self::undo)
                }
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
            Installing { at, .. } => self.unless_crashed(at, |run, at| {
                run.install(at);
                run.unless_crashed(at, Self::confirm)
            }),
            Regretting { at, ticket, ticks_left: left @ 1.. } => {
                Regretting { at, ticket, ticks_left: left - 1 }
            }
            Regretting { at, ticket, .. } if world.installs[ticket].1.is_some() => self.undo(at),
            Undoing(undone, ref undo) => match undo.outcome() {
                Some(EditOutcome::Placed(at)) if at <= world.leader.committed() => {
                    self.regrets.extend(self.installed.contains(&undone).then_some(at));
                    self.undone.insert(at, undone);
                    self.unless_crashed(at, Self::wait)
                }
                Some(EditOutcome::NotRecorded(verdict)) => {
                    let reason = verdict.reason.unwrap();
                    if reason.contains("resync it") {
                        return Lost(undone);
                    }
                    assert!(reason.contains("writes the same rule"), "{reason}");
                    *self.refusals.entry(undone).or_default() += 1;
                    self.undo(undone)
                }
                _ => controller,
            },
            Crashed { at, ticks_left: left @ 1.. } => Crashed { at, ticks_left: left - 1 },
            Crashed { at, .. } => {
                let (switch, change) = self.change_at(at);
                let Some(awaited) = self.world.leader.awaited_installs(change.switch) else {
                    return controller;
                };
                let overdue = self.world.leader.status().overdue;
                match awaited.contains(&change.seq)
                    || overdue.contains(&(switch.as_str().into(), change.seq))
                {
                    true if self.installed.contains(&at) => self.confirm(at),
                    true if change.meta.is_some() && at.0 % 2 == 0 => self.wait(at),
                    true => self.undo(at),
                    // Nothing tells the operator of it.
                    false => Idle,
                }
            }
            Idle | Gating(_) | Regretting { .. } | Lost(_) => controller,
        }
    }
}

/// A short run is all about the first tunnels to each end.
fn try_seed(seed: u64, is_short: bool, (sender, will_confirm): (Sender, bool), tally: &mut Tally) {
    let (mut world, ring) = (ring_world(), Ring::new(seed));
    world.rng = rand::SeedableRng::seed_from_u64(seed);
    world.narrow_filters();
    let [real, recorded] = [(); 2].map(|()| {
        let mut oracle = Oracle::new(ring.network.clone());
        oracle.load_all(ring.base.clone());
        oracle
    });
    let (cuts, (installed, regrets, undone, refusals)) =
        (vec![paths_in(&real)], Default::default());
    let mut run = Run {
        seed,
        world,
        sender,
        will_confirm,
        undone,
        cleared: BTreeSet::new(),
        refusals,
        installed,
        regrets,
        cuts,
        real,
        recorded,
        ends: 0,
        tally,
    };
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
        let lost = |it: &_| if let Controller::Lost(at) = it { Some(*at) } else { None };
        if let Some(at) = controllers.iter().find_map(lost) {
            // A failed change's inverse may cover only a part of one that a plain undo has left pending.
            let is_due = sender == Sender::SaysNothing && run.change_at(at).1.ops.len() > 1;
            run.tally.lost_runs += usize::from(!is_due);
            return;
        }
        if tick >= busy_ticks && controllers.iter().all(|it| matches!(it, Controller::Idle)) {
            break;
        }
        assert!(
            tick < 4 * BUSY_TICKS && run.world.leader.last_placed().0 < 4000,
            "seed {seed} is stuck"
        );
    }
    run.read_cuts();
    assert_eq!(run.cuts.pop(), Some(paths_in(&run.real)), "seed {seed}");
    assert_eq!(run.world.leader.status().overdue, [], "seed {seed}");
}

macro_rules! runs {
    ($($name:ident: $senders:expr;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn packets_go_after_each_install_as_in_a_judged_cut() {
                try_seeds($senders, false);
            }

            #[test]
            fn so_they_do_beside_the_first_tunnels() {
                try_seeds($senders, true);
            }
        }
    )*};
}

runs! {
    senders_say_that_nothing_was_installed: (Sender::SaysNotInstalled, false);
    senders_undo_with_no_word: (Sender::SaysNothing, false);
    senders_promise_to_confirm_and_crash: (Sender::SaysNotInstalled, true);
    senders_promise_crash_and_undo_with_no_word: (Sender::SaysNothing, true);
}

fn try_seeds(senders @ (_, will_confirm): (Sender, bool), is_short: bool) {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(16, |it| it.parse().unwrap());
    let mut tally = Tally::default();
    let runs = if is_short { 16 * seeds } else { seeds };
    (0..runs).for_each(|seed| try_seed(seed as u64, is_short, senders, &mut tally));
    println!("{tally:?}");
    let Tally { installs, inverses, tunnels, stalls, crashes, made_way, lost_runs } = tally;
    // Each crash holds up nearly all the others for 40 s.
    assert!(installs > if will_confirm { 50 } else { 100 } * seeds);
    assert!(inverses.min(tunnels) > seeds && 3 * stalls.max(crashes) > seeds && made_way > 0);
    assert_eq!(crashes > 0, will_confirm);
    // Those say so even of what they have confirmed, which loses about one long run in a hundred.
    let may_be_lost = if senders == (Sender::SaysNotInstalled, false) { seeds / 32 } else { 0 };
    assert!(lost_runs <= may_be_lost, "{lost_runs} runs need a resync");
}
