//! Senders that wait until their gated changes are clear, and confirm their installs.

mod evidence;
mod overlaps;
mod promised;
mod random;

use std::collections::BTreeMap;

use hopcheck_cluster::message::{InstallAnswer, InstallStage, Undo, UndoTerms};
use hopcheck_cluster::{EditOutcome, PendingEdit};
use hopcheck_model::{Change, Outcome, Position, Seq, Step, Tables};
use hopcheck_oracle::Oracle;
use rand::Rng;

use crate::gate_queue::ring_world;
use crate::lines::out_of;
use crate::ring::Ring;
use crate::world::{TICK_US, World};

const SECOND: usize = (1_000_000 / TICK_US) as usize;

/// What a controller does when it undoes a change.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sender {
    SaysNotInstalled,
    /// It then installs the inverse, if that is pending.
    SaysNothing,
}

impl World {
    pub fn pass(&mut self, switch: &str, dst: &str) {
        let ticket = self.gate(switch, "", &[&out_of(dst, "host")]);
        self.fate(ticket).unwrap();
    }

    /// Gates a change whose sender says that it will confirm it.
    pub fn promise(&mut self, switch: &str, more: &str, ops: &[&str]) -> usize {
        self.submit_if_safe(Change { will_confirm: true, ..self.change(switch, more, ops) });
        self.sent.len() - 1
    }

    pub fn wait(&mut self, switch: &str, seq: u64) -> usize {
        self.ask_about_install(switch, Seq(seq), InstallStage::Waiting)
    }

    fn confirm(&mut self, switch: &str, seq: u64) {
        let ticket = self.ask_about_install(switch, Seq(seq), InstallStage::Installed);
        assert_eq!(self.told(ticket), InstallAnswer::Confirmed);
    }

    fn told(&mut self, ticket: usize) -> InstallAnswer {
        self.run_until("the sender is told", |it| it.installs[ticket].1.is_some());
        self.installs[ticket].1.clone().unwrap()
    }

    fn still_waits(&mut self, ticket: usize) -> bool {
        self.ticks(5 * SECOND);
        self.installs[ticket].1.is_none()
    }

    /// For one that wasn't installed.
    pub fn take_back(&mut self, switch: &str, seq: u64) {
        let undo = self.undo(switch, Seq(seq), 1 << 50 | self.leader.now_us());
        crate::undo::finish(self, undo).unwrap();
    }

    /// For one that may have been.
    pub fn roll_back(&mut self, switch: &str, seq: u64) {
        let attempt = 1 << 50 | self.leader.now_us();
        let undo = self.undo_saying(Sender::SaysNothing, (switch, Seq(seq)), attempt);
        crate::undo::finish(self, undo).unwrap();
    }

    fn undo(&mut self, switch: &str, seq: Seq, attempt: u64) -> PendingEdit {
        self.undo_saying(Sender::SaysNotInstalled, (switch, seq), attempt)
    }

    fn undo_saying(
        &mut self,
        said: Sender,
        (switch, seq): (&str, Seq),
        attempt: u64,
    ) -> PendingEdit {
        let undo = Undo { switch: switch.into(), seq, attempt, sender: None };
        self.leader.undo(undo, terms(said == Sender::SaysNotInstalled)).unwrap()
    }
}

pub fn terms(is_not_installed: bool) -> UndoTerms {
    UndoTerms { may_expect_anything: true, is_not_installed, will_confirm: false }
}

pub fn gate_again(why: &str) -> InstallAnswer {
    InstallAnswer::GateAgain(format!("its verdict counts on {why}"))
}

#[test]
fn a_change_waits_for_the_earlier_ones_that_overlap_it_and_no_others_under_any_leader() {
    for fails_over in [false, true] {
        let mut world = ring_world();
        let changes = ["10.0.8.1", "10.0.8.0/25", "10.0.8.0/30", "10.0.8.128"];
        (0..).zip(changes).for_each(|(switch, dst)| world.pass(&format!("s{switch}"), dst));
        let [between, apart] = ["s2", "s3"].map(|it| world.wait(it, 1));
        for earlier in ["s1", "s0"] {
            if fails_over {
                world.replace_leader_after(0);
            }
            assert_eq!(world.told(apart), InstallAnswer::Clear);
            assert!(world.still_waits(between));
            world.confirm(earlier, 1);
        }
        assert_eq!(world.told(between), InstallAnswer::Clear);
    }
}

#[test]
fn an_undo_is_told_to_those_who_counted_on_the_change_however_late_they_ask() {
    for pause in [0, SECOND] {
        let mut world = ring_world();
        ["s0", "s1"].into_iter().for_each(|it| world.pass(it, "10.0.8.1"));
        let undo = world.undo("s0", Seq(1), 1);
        crate::undo::finish(&mut world, undo).unwrap();
        world.ticks(pause);
        world.replace_leader_after(0);
        let [undone, behind] = ["s0", "s1"].map(|it| world.wait(it, 1));
        assert_eq!(world.told(undone), InstallAnswer::NotPending);
        assert_eq!(world.told(behind), gate_again("s0 seq 1, which has been undone"));
    }
}

/// The end of the first change may or may not have reached the log when the leader goes.
#[test]
fn a_gated_inverse_is_waited_for_whatever_became_of_the_change_that_it_takes_back() {
    let ends: [fn(&mut World); 3] = [
        |world| _ = world.ask_about_install("s0", Seq(1), InstallStage::Installed),
        |world| world.ticks(30 * SECOND - 12),
        |_| {},
    ];
    for (end, pause) in (0..ends.len()).flat_map(|end| (0..12).map(move |it| (end, it))) {
        let mut world = ring_world();
        world.pass("s0", "10.0.8.1");
        world.ticks(pause);
        ends[end](&mut world);
        let delete = r#"{"op": "delete_route", "dst": "10.0.8.1"}"#;
        let inverse = world.gate("s0", r#""meta": {"undoes": 1},"#, &[delete]);
        world.pass("s3", "10.0.8.3");
        world.fate(inverse).unwrap();
        world.replace_leader_after(0);
        world.pass("s1", "10.0.8.1");
        let behind = world.wait("s1", 1);
        assert!(world.still_waits(behind), "end {end}, pause {pause}");
        world.confirm("s0", 2);
        assert_eq!(world.told(behind), InstallAnswer::Clear);
    }
}

#[test]
fn time_runs_only_once_a_sender_has_been_told_and_starts_anew_when_it_asks_again() {
    let mut world = ring_world();
    ["s0", "s1"].into_iter().for_each(|it| world.pass(it, "10.0.8.1"));
    let second = world.wait("s1", 1);
    for _ in 0..3 {
        let first = world.wait("s0", 1);
        assert_eq!(world.told(first), InstallAnswer::Clear);
        world.ticks(15 * SECOND);
        assert!(world.still_waits(second));
    }
    assert_eq!(world.told(second), gate_again("s0 seq 1, which wasn't confirmed in time"));
    world.confirm("s0", 1);
    world.pass("s2", "10.0.8.1");
    let third = world.wait("s2", 1);
    assert!(world.still_waits(third), "the second has yet to be undone");
}

/// What a controller is at, with its change.
enum Deploy {
    Idle,
    Pausing {
        ticks_left: usize,
    },
    /// `undone` is the race's count when it began.
    Gating {
        ticket: usize,
        undone: usize,
    },
    Waiting {
        change: Change,
        ticket: usize,
        undone: usize,
    },
    Installing {
        change: Change,
        ticks_left: usize,
    },
    Undoing {
        change: Change,
        undo: PendingEdit,
    },
    RollingBack {
        inverse: Change,
        ticket: usize,
    },
}

/// Controllers, and the switches as they really are.
struct Race {
    world: World,
    sender: Sender,
    /// Controllers pause after an undo, as the manual says.
    pauses: bool,
    ring: Ring,
    oracle: Oracle,
    tables: Vec<Tables>,
    installed: usize,
    gated_again: usize,
    /// How many undos have been committed, and how many are under way.
    undone: usize,
    undoing: usize,
    faults: usize,
    inverses: usize,
    /// The changes whose undos have begun, by the setback that names each, with how many undos had been committed once it was.
    setbacks: BTreeMap<String, Option<usize>>,
}

impl Race {
    fn run(seed: u64, waits: bool, sender: Sender, pauses: bool) -> Self {
        let (mut world, ring) = (ring_world(), Ring::new(seed));
        world.rng = rand::SeedableRng::seed_from_u64(seed);
        let mut oracle = Oracle::new(ring.network.clone());
        oracle.load_all(ring.base.clone());
        let tables = ring.base.iter().map(|it| Tables::from_iter(&it.ops)).collect();
        let mut race = Self {
            world,
            ring,
            oracle,
            tables,
            installed: 0,
            gated_again: 0,
            undone: 0,
            undoing: 0,
            faults: 0,
            sender,
            pauses,
            inverses: 0,
            setbacks: BTreeMap::new(),
        };
        let mut deploys = [const { Deploy::Idle }; 5];
        for tick in 0..60 * SECOND {
            if race.world.rng.random_ratio(1, 400) {
                race.world.replace_leader();
                deploys = deploys.map(|it| match it {
                    Deploy::Undoing { change, .. } => race.undo(change),
                    other => other,
                });
            }
            deploys = deploys.map(|it| match it {
                Deploy::Idle if tick > 30 * SECOND => Deploy::Idle,
                deploy => race.advance(deploy, waits),
            });
            race.undoing = deploys.iter().filter(|it| matches!(it, Deploy::Undoing { .. })).count();
            race.world.tick();
        }
        assert!(deploys.iter().all(|it| matches!(it, Deploy::Idle)), "seed {seed} is stuck");
        race
    }

    fn advance(&mut self, deploy: Deploy, waits: bool) -> Deploy {
        let world = &mut self.world;
        let name = |change: &Change| format!("s{}", change.switch.0);
        match deploy {
            Deploy::Idle => {
                world.submit_if_safe(Change { seq: Seq(0), ..self.ring.change_among(2) });
                Deploy::Gating { ticket: world.sent.len() - 1, undone: self.undone }
            }
            Deploy::Pausing { ticks_left: 0 } => Deploy::Idle,
            Deploy::Pausing { ticks_left } => Deploy::Pausing { ticks_left: ticks_left - 1 },
            Deploy::Gating { ticket, .. } if world.sent[ticket].1.is_empty() => deploy,
            Deploy::Gating { ticket, undone } => world.fate(ticket).map_or(Deploy::Idle, |at| {
                let placed = world.ledger.steps(Position(at - 1)).next().unwrap().unwrap();
                let change = placed.step.changes[0].clone();
                Deploy::Waiting { ticket: world.wait(&name(&change), change.seq.0), change, undone }
            }),
            Deploy::Waiting { change, ticket, undone } => match &world.installs[ticket].1 {
                None if waits => Deploy::Waiting { change, ticket, undone },
                Some(InstallAnswer::GateAgain(why)) if waits => {
                    let named = self
                        .setbacks
                        .get(&why.replace("is being", "has been"))
                        .expect("the change that it names is undone");
                    assert!(named.is_none_or(|it| it > undone), "it was undone before: {why}");
                    assert!(self.undone + self.undoing > undone, "nothing was undone meanwhile");
                    self.gated_again += 1;
                    self.undo(change)
                }
                answer => {
                    assert!(!waits || *answer == Some(InstallAnswer::Clear), "{answer:?}");
                    Deploy::Installing { change, ticks_left: 1 << world.rng.random_range(0..7) }
                }
            },
            Deploy::Installing { change, ticks_left: left @ 1.. } => {
                Deploy::Installing { change, ticks_left: left - 1 }
            }
            Deploy::Installing { change, .. } if world.rng.random_ratio(1, 12) => self.undo(change),
            Deploy::Installing { change, .. } => {
                self.installed += 1;
                self.install(change)
            }
            Deploy::Undoing { ref undo, ref change } => match undo.outcome() {
                Some(EditOutcome::Placed(at)) if at <= world.leader.committed() => {
                    self.undone += 1;
                    self.setbacks.insert(setback_by(change), Some(self.undone));
                    if self.pauses {
                        return Deploy::Pausing { ticks_left: world.rng.random_range(0..40) };
                    } else if self.sender != Sender::SaysNothing {
                        return Deploy::Idle;
                    }
                    let placed = world.ledger.steps(Position(at.0 - 1)).next().unwrap().unwrap();
                    let inverse = placed.step.changes[0].clone();
                    let ticket = world.wait(&name(&inverse), inverse.seq.0);
                    Deploy::RollingBack { inverse, ticket }
                }
                _ => deploy,
            },
            Deploy::RollingBack { inverse, ticket } => match &world.installs[ticket].1 {
                None => Deploy::RollingBack { inverse, ticket },
                Some(InstallAnswer::NotPending) => Deploy::Idle,
                answer => {
                    assert_eq!(*answer, Some(InstallAnswer::Clear));
                    self.inverses += 1;
                    self.install(inverse)
                }
            },
        }
    }

    fn install(&mut self, change: Change) -> Deploy {
        let name = format!("s{}", change.switch.0);
        self.world.ask_about_install(&name, change.seq, InstallStage::Installed);
        change.ops.iter().for_each(|op| self.tables[change.switch.index()].apply(op));
        let outcome = self.oracle.judge(&Step::from(change)).outcome();
        self.faults += usize::from(outcome != Outcome::Safe);
        Deploy::Idle
    }

    fn undo(&mut self, change: Change) -> Deploy {
        let attempt = 1 << 50 | u64::from(change.switch.0) << 32 | change.seq.0;
        let own = (&*format!("s{}", change.switch.0), change.seq);
        let undo = self.world.undo_saying(self.sender, own, attempt);
        self.setbacks.insert(setback_by(&change), None);
        Deploy::Undoing { change, undo }
    }

    fn recorded_tables(&self) -> Vec<Tables> {
        let mut tables = Vec::from_iter(self.ring.base.iter().map(|it| Tables::from_iter(&it.ops)));
        for placed in self.world.ledger.steps(Position(0)) {
            placed.unwrap().step.ops().for_each(|(switch, op)| tables[switch.index()].apply(op));
        }
        tables
    }
}

fn setback_by(Change { switch, seq, .. }: &Change) -> String {
    format!("its verdict counts on s{} seq {seq}, which has been undone", switch.0)
}

/// The from-scratch checker judges each install where it really happened.
#[test]
fn racing_controllers_that_wait_make_no_fault_whatever_becomes_of_their_installs() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(8, |it| it.parse().unwrap());
    let (mut installed, mut gated_again, mut faults_unless_waiting) = (0, 0, 0);
    for seed in 0..seeds {
        let race = Race::run(seed, true, Sender::SaysNotInstalled, false);
        assert_eq!(race.faults, 0, "seed {seed}");
        assert_eq!(race.recorded_tables(), race.tables, "seed {seed}");
        installed += race.installed;
        gated_again += race.gated_again;
        faults_unless_waiting += Race::run(seed, false, Sender::SaysNotInstalled, false).faults;
    }
    println!("{installed} installed, {gated_again} gated again, {faults_unless_waiting} avoided");
    assert!(installed > 110 * seeds as usize && gated_again > 0);
    assert!(faults_unless_waiting > 0, "these races are harmless anyway");
}

/// Expected to fail: the gate records a change behind one that is about to be undone, so each undo can set off
/// others. The more entries a verdict waits for the more it does, since this log stalls at each.
#[test]
#[should_panic = "are gated again for"]
fn known_issue_with_no_pause_fewer_than_three_should_be_gated_again_for_two_installs() {
    for first in (0..48).step_by(8) {
        let (mut installed, mut gated_again) = (0, 0);
        for seed in first..first + 8 {
            let race = Race::run(seed, true, Sender::SaysNotInstalled, false);
            installed += race.installed;
            gated_again += race.gated_again;
        }
        assert!(gated_again < 3 * installed / 2, "{gated_again} are gated again for {installed}");
    }
}

#[test]
fn fewer_are_gated_again_than_installed_if_they_pause_first() {
    let (mut installed, mut gated_again) = (0, 0);
    for seed in 0..8 {
        let race = Race::run(seed, true, Sender::SaysNotInstalled, true);
        assert_eq!((race.faults, race.recorded_tables()), (0, race.tables), "seed {seed}");
        installed += race.installed;
        gated_again += race.gated_again;
    }
    println!("{installed} installed, {gated_again} gated again");
    assert!(installed > 110 * 8 && (1..installed).contains(&gated_again));
}

#[test]
fn nor_do_they_if_they_undo_with_no_word_and_install_their_inverses() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(8, |it| it.parse().unwrap());
    let (mut installed, mut gated_again, mut inverses) = (0, 0, 0);
    for seed in 0..seeds {
        let race = Race::run(seed, true, Sender::SaysNothing, false);
        assert_eq!((race.faults, race.recorded_tables()), (0, race.tables), "seed {seed}");
        installed += race.installed;
        gated_again += race.gated_again;
        inverses += race.inverses;
    }
    println!("{installed} installed, {gated_again} gated again, {inverses} inverses");
    assert!(installed > 110 * seeds as usize && inverses > 5 * seeds as usize);
    assert!((1..3 * installed / 2).contains(&gated_again));
}
