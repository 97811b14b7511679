//! Random histories of refused and resent reports, with failovers.
//!
//! The judge knows only the sender's own history: whenever the switch is trusted, its recorded tables
//! must be those that the sender had at its latest report.

use std::collections::BTreeMap;

use hopcheck_gate::{BlindSpots, Blobs, Repeat};
use hopcheck_messages::{Fingerprint, RefusedReport};
use hopcheck_model::{Change, Network, Op, Position, Seq, Step, SwitchId, Tables, VrfId, json};
use hopcheck_order::{Event, Refusal, Sequencer};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SWITCH: SwitchId = SwitchId(0);

/// What has become of a line on its way.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    None,
    UnknownField,
    BadOps,
    NoSeq,
    NoSeqAndBadOps,
}

/// The leader's use of [`BlindSpots`], for one switch.
struct Cluster {
    network: Network,
    sequencer: Sequencer<()>,
    blind: BlindSpots,
    blobs: Blobs,
    steps: Vec<(Position, Step)>,
    record: Tables,
    /// The reports with used `seq`s that the ledger has yet to compare, and whether each clashes.
    repeats: Vec<(Repeat, bool)>,
    now_us: u64,
}

impl Cluster {
    fn new() -> Self {
        Self {
            network: json::parse_network(br#"{"switches": [{"name": "a"}], "links": []}"#).unwrap(),
            sequencer: Sequencer::without_clock([Seq(0)], Position(0)),
            blind: BlindSpots::default(),
            blobs: Blobs::new(),
            steps: Vec::new(),
            record: Tables::default(),
            repeats: Vec::new(),
            now_us: 1_000_000,
        }
    }

    /// Says whether the report is refused.
    fn take(&mut self, change: Change, damage: Damage) -> bool {
        self.now_us += 10;
        let RefusedReport { seq, fingerprint } = RefusedReport::of(&change);
        let without_ops = Fingerprint { digest: None, keys: None, ..fingerprint };
        let report = match damage {
            Damage::None => return self.take_sound(change),
            Damage::UnknownField => RefusedReport { seq, fingerprint },
            Damage::BadOps => RefusedReport { seq, fingerprint: without_ops },
            Damage::NoSeq => RefusedReport { seq: None, fingerprint },
            Damage::NoSeqAndBadOps => RefusedReport { seq: None, fingerprint: without_ops },
        };
        self.blind.handle_refused(SWITCH, report, &self.sequencer, self.now_us);
        self.log();
        true
    }

    fn take_sound(&mut self, change: Change) -> bool {
        let (seq, mut is_refused) = (change.seq, false);
        if self.sequencer.handle_change(change, (), self.now_us).is_some() {
            self.blind.handle_held(SWITCH, seq, self.now_us);
            self.log();
        }
        while let Some(event) = self.sequencer.poll(self.now_us) {
            match event {
                Event::Placed { position, change, .. } => {
                    change.ops.iter().for_each(|op| self.record.apply(op));
                    let step = Step::from(change);
                    self.blind.handle_placed(&step, self.now_us);
                    self.steps.push((position, step));
                }
                Event::PlacedPacked { .. } => unreachable!("none is packed"),
                Event::Repeat { change, .. } => {
                    let mut all = self.steps.iter().map(|it| &it.1.changes[0]);
                    let clashes = all.any(|it| it.seq == change.seq && it.ops != change.ops);
                    let repeat = self.blind.begin_repeat(&change, &self.sequencer, self.now_us);
                    self.repeats.push((repeat, clashes));
                    is_refused |= clashes;
                }
                Event::Refused { refusal: Refusal::Skipped, .. } => {}
                Event::Refused { change, .. } => {
                    is_refused = self.take(change, Damage::UnknownField);
                }
            }
        }
        is_refused
    }

    fn finish_repeats(&mut self) {
        for (repeat, clashes) in std::mem::take(&mut self.repeats) {
            self.blind.end_repeat(repeat, clashes, self.now_us);
            if clashes {
                self.log();
            }
        }
    }

    fn log(&mut self) {
        let blob = self.blind.poll_blob(true, self.sequencer.position(), self.now_us);
        self.blobs.extend(blob.map(|(name, it)| (name, it.unwrap())));
    }

    /// The cures since the last refusal are lost, but their steps aren't.
    fn fail_over(&mut self) {
        self.finish_repeats();
        let steps = self.steps.iter().map(|(at, step)| (*at, step));
        let Self { blobs, sequencer, network, now_us, .. } = &*self;
        self.blind = BlindSpots::new(blobs, steps, 0, sequencer, network, *now_us);
    }

    fn trusts(&self) -> bool {
        let spots = self.blind.spots(&self.sequencer, &self.network);
        self.repeats.is_empty() && spots.status(SWITCH, &self.network).is_none()
    }

    fn free_seq(&self) -> Seq {
        self.sequencer.received_seq(SWITCH).next()
    }
}

struct Sender {
    rng: ChaCha8Rng,
    is_timed: bool,
    /// Each report, with the tables after it.
    history: Vec<(Change, Tables)>,
    /// The latest of them that has been sent.
    latest: usize,
    /// It is sending recorded reports again under new `seq`s, which says that they were installed again.
    /// So the record is judged only once it has sent them all.
    is_repeating: bool,
    /// What has happened, for a failure to show.
    story: Vec<String>,
}

impl Sender {
    /// With so few keys and values, many reports are alike. Returns its index.
    fn install(&mut self, is_resync: bool, now_us: u64) -> usize {
        let mut tables = self.history.last().map(|it| it.1.clone()).unwrap_or_default();
        let dst = format!("10.0.0.{}", self.rng.random_range(0..3)).parse().unwrap();
        let port = ["a", "b"].choose(&mut self.rng);
        let action = hopcheck_model::Action::Ports(port.into_iter().collect());
        let mut ops = vec![Op::SetRoute { vrf: VrfId(0), dst, action }];
        tables.apply(&ops[0]);
        if is_resync {
            ops = [Op::Clear].into_iter().chain(tables.to_ops()).collect();
        }
        let time_us = self.is_timed.then_some(now_us as i64);
        let change = Change { resync: is_resync, time_us, ..Change::new(SWITCH, Seq(0), ops) };
        self.history.push((change, tables));
        self.history.len() - 1
    }

    fn send(&mut self, cluster: &mut Cluster, index: usize, seq: Seq, damage: Damage) -> bool {
        let change = Change { seq, ..self.history[index].0.clone() };
        self.story.push(format!("report {index} as {seq}, {damage:?}: {:?}", change.ops));
        self.latest = self.latest.max(index);
        let is_refused = cluster.take(change, damage);
        match self.rng.random_range(0..10) {
            0 => cluster.fail_over(),
            1..7 => cluster.finish_repeats(),
            _ => {}
        }
        self.judge(cluster);
        is_refused
    }

    fn judge(&self, cluster: &Cluster) {
        let is_right = self.is_repeating || cluster.record == self.history[self.latest].1;
        assert!(is_right || !cluster.trusts(), "trusted early:\n{}", self.story.join("\n"));
    }
}

/// What makes the sender's first attempt fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Malformed,
    /// Lines also overtake one another.
    Shuffled,
    /// The same, but some also lose their `seq`s.
    Unnumbered,
    /// It has begun again at `seq` 1.
    Restarted,
    /// All of these, but with the lines in order.
    Everything,
}

/// Says whether sending the reports again was enough. A timed resync must be, in any case.
fn play(seed: u64, trouble: Trouble, is_timed: bool) -> bool {
    let (rng, story) = (ChaCha8Rng::seed_from_u64(seed), vec![format!("{seed} {trouble:?}")]);
    let mut sender =
        Sender { rng, is_timed, history: Vec::new(), latest: 0, is_repeating: false, story };
    let mut cluster = Cluster::new();
    let count = if seed.is_multiple_of(50) { 250 } else { sender.rng.random_range(1..8) };
    for index in 0..count {
        let is_resync = sender.rng.random_bool(0.15);
        sender.install(is_resync, 1_000 + index as u64);
    }
    let has_restarted = matches!(trouble, Trouble::Restarted | Trouble::Everything);
    let used = if has_restarted { sender.rng.random_range(1..=count + 2) } else { 0 };
    for seq in 1..=used {
        cluster.take(Change::new(SWITCH, Seq(seq as u64), Vec::new()), Damage::None);
    }
    let damages: &[_] = match trouble {
        Trouble::Restarted => &[Damage::None],
        Trouble::Malformed | Trouble::Shuffled => &[Damage::UnknownField, Damage::BadOps],
        Trouble::Unnumbered => &[Damage::UnknownField, Damage::BadOps, Damage::NoSeq],
        Trouble::Everything => {
            &[Damage::UnknownField, Damage::BadOps, Damage::NoSeq, Damage::NoSeqAndBadOps]
        }
    };
    let mut lines = Vec::from_iter((0..count).map(|index| {
        let damage = sender.rng.random_bool(0.4).then(|| *damages.choose(&mut sender.rng).unwrap());
        (index, damage.unwrap_or(Damage::None))
    }));
    for _ in (0..2).filter(|_| matches!(trouble, Trouble::Shuffled | Trouble::Unnumbered)) {
        lines.swap(sender.rng.random_range(0..count), sender.rng.random_range(0..count));
    }
    let own_seq = |index: usize| Seq(index as u64 + 1);
    let mut refused = BTreeMap::new();
    for &(index, damage) in &lines {
        if sender.send(&mut cluster, index, own_seq(index), damage) {
            refused.insert(index, damage);
        }
    }
    // A report from before a resync that has been taken is of no use any more.
    let is_a_taken_resync = |it: &usize| sender.history[*it].0.resync && !refused.contains_key(it);
    refused = refused.split_off(&(0..count).rfind(is_a_taken_resync).unwrap_or(0));
    let first = refused.keys().next().copied().unwrap_or(count);
    // Otherwise the record has later reports. Once it is whole, an old one would pass for a new one.
    let are_all_refused = refused.len() == count - first;
    if are_all_refused && sender.rng.random_bool(0.2) {
        for (&index, &damage) in &refused {
            sender.send(&mut cluster, index, own_seq(index), damage);
        }
    }
    cluster.finish_repeats();
    sender.judge(&cluster);

    // So would one that a later report with the same operations has already stood in for.
    let ops = |index: usize| &sender.history[index].0.ops;
    let mut taken = (first..count).filter(|it| !refused.contains_key(it));
    let has_twin = taken.any(|later| refused.range(..later).any(|it| ops(*it.0) == ops(later)));
    let sends_all = has_twin || sender.rng.random_bool(0.5);
    for index in (first..count).filter(|it| sends_all || refused.contains_key(it)) {
        if cluster.trusts() && !are_all_refused && !sender.is_repeating {
            break;
        }
        sender.is_repeating |= has_restarted && (has_twin || !refused.contains_key(&index));
        let seq = if has_restarted { cluster.free_seq() } else { own_seq(index) };
        sender.send(&mut cluster, index, seq, Damage::None);
        cluster.finish_repeats();
        sender.judge(&cluster);
    }
    sender.is_repeating = false;
    sender.judge(&cluster);
    let is_mended = cluster.trusts();

    cluster.log();
    sender.is_timed = true;
    cluster.now_us += 10;
    let resync = sender.install(true, cluster.now_us);
    sender.send(&mut cluster, resync, Seq(10_000), Damage::None);
    assert!(cluster.trusts(), "a later resync isn't enough:\n{}", sender.story.join("\n"));
    is_mended
}

#[test]
fn no_switch_is_trusted_before_its_record_is_whole() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(2_000, |it| it.parse().unwrap());
    // The least share, in per cent, that needs no resync: of untimed senders, and of timed ones.
    for (trouble, floors) in [
        (Trouble::Everything, [25, 50]),
        (Trouble::Malformed, [100, 100]),
        (Trouble::Shuffled, [90, 90]),
        (Trouble::Unnumbered, [50, 80]),
        (Trouble::Restarted, [90, 90]),
    ] {
        for (is_timed, floor) in [false, true].into_iter().zip(floors) {
            let mended = (0..seeds).filter(|&seed| play(seed, trouble, is_timed)).count() as u64;
            println!("{trouble:?}, timed {is_timed}: {mended} of {seeds}");
            assert!(mended * 100 >= seeds * floor);
        }
    }
}

/// Whether the switch is trusted after these tries at one report, the last of which is recorded.
/// Each is dated anew. Two `seq`s are used up.
fn is_trusted_after(tries: &[(u64, Damage)], is_resync: bool) -> bool {
    let mut cluster = Cluster::new();
    (1..=2).for_each(|it| _ = cluster.take(Change::new(SWITCH, Seq(it), Vec::new()), Damage::None));
    let action = hopcheck_model::Action::Ports(["a"].iter().collect());
    let route = Op::SetRoute { vrf: VrfId(0), dst: "10.0.0.0".parse().unwrap(), action };
    let ops = Vec::from_iter(is_resync.then_some(Op::Clear).into_iter().chain([route]));
    for (time_us, &(seq, damage)) in (1_000..).zip(tries) {
        let change = Change::new(SWITCH, Seq(seq), ops.clone());
        cluster.take(Change { resync: is_resync, time_us: Some(time_us), ..change }, damage);
        cluster.finish_repeats();
    }
    cluster.trusts()
}

#[test]
fn a_report_that_takes_several_tries_is_owed_once() {
    use Damage::{BadOps, NoSeq, UnknownField};
    let sound = |seq| (seq, Damage::None);
    for tries in [
        [(3, BadOps), (3, UnknownField), sound(3)],
        [(3, UnknownField), (3, UnknownField), sound(3)],
        [(3, NoSeq), (3, NoSeq), sound(3)],
        [sound(1), sound(1), sound(3)],
        [sound(1), sound(2), sound(3)],
    ] {
        for is_resync in [false, true] {
            assert!(is_trusted_after(&tries, is_resync), "{tries:?}, {is_resync}");
        }
    }
}
