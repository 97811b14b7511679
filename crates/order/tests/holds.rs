//! `seq`, `after` and `resync`, in scripts and against a plain rescan of the held changes.

use hopcheck_model::{Change, Op, Position, Seq, SwitchId};
use hopcheck_order::{Event, Obstacle, Refusal, Sequencer, Wait};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// "a3" is switch 0's third change. "!" makes it a resync, "*" gives it other ops, and each
/// ">b2" adds to its `after`.
fn change(text: &str) -> Change {
    let id = |text: &str| {
        let seq = text[1..].trim_end_matches(['!', '*']).parse().unwrap();
        (SwitchId(u32::from(text.as_bytes()[0] - b'a')), Seq(seq))
    };
    let mut parts = text.split('>');
    let (switch, seq) = id(parts.next().unwrap());
    let resync = text.contains('!');
    let ops = if resync || text.contains('*') { vec![Op::Clear] } else { vec![] };
    Change { after: parts.map(id).collect(), resync, ..Change::new(switch, seq, ops) }
}

fn name(switch: SwitchId, seq: Seq) -> String {
    format!("{}{seq}", char::from(b'a' + switch.0 as u8))
}

fn drain<T>(sequencer: &mut Sequencer<T>) -> Vec<String> {
    let describe = |event| match event {
        Event::Placed { change, .. } => name(change.switch, change.seq),
        Event::PlacedPacked { .. } => unreachable!("none is packed"),
        Event::Repeat { change, .. } => format!("{}:Repeat", name(change.switch, change.seq)),
        Event::Refused { change, refusal, .. } => {
            format!("{}:{refusal:?}", name(change.switch, change.seq))
        }
    };
    std::iter::from_fn(|| sequencer.poll(0)).map(describe).collect()
}

/// The events, then each change still held with what it waits for.
fn run(script: &str) -> String {
    let mut sequencer = Sequencer::without_clock([], Position(0));
    let mut lines = Vec::new();
    for text in script.split(' ') {
        sequencer.handle_change(change(text), (), 0);
        lines.extend(drain(&mut sequencer));
    }
    let held = sequencer.held();
    lines.extend(held.map(|(it, (), wait)| {
        format!("{}?{}", name(it.switch, it.seq), name(wait.switch, wait.seq))
    }));
    lines.join(" ")
}

#[test]
fn an_early_change_is_held_until_the_gap_fills() {
    assert_eq!(run("a3 a2 b1 a1 a6 a5"), "b1 a1 a2 a3 a5?a4 a6?a4");
}

#[test]
fn of_several_released_the_earliest_goes_first() {
    assert_eq!(run("c1>a1 a2 c2 b1>a1 a1"), "a1 c1 a2 c2 b1");
    assert_eq!(run("a1>b1>c1 a2 b1"), "b1 a1?c1 a2?a1");
}

#[test]
fn a_resync_refuses_what_it_skips_and_meets_their_afters() {
    assert_eq!(run("a3 b1>a2 a5! a4 a6"), "a5 a3:Skipped b1 a4:Repeat a6");
    assert_eq!(run("a1>c1 a2!"), "a2 a1:Skipped");
    assert_eq!(run("a5!>b1 a1 a3 b1"), "a1 b1 a5 a3:Skipped");
}

#[test]
fn a_resync_waits_for_an_earlier_change_of_its_own_that_it_names() {
    assert_eq!(run("a5!>a3"), "a5?a3");
    assert_eq!(run("a2 a4 a5!>a2 a1"), "a1 a2 a5 a4:Skipped");
    assert_eq!(run("a1>b1 a2!>a1 b1>a2 b1"), "b1:Cycle b1 a1 a2");
    let mut sequencer = Sequencer::without_clock([], Position(0));
    let mut received = |text| {
        sequencer.handle_change(change(text), (), 0);
        sequencer.received_seq(SwitchId(0)).0
    };
    assert_eq!(["a5!>a2", "a1>b1", "a2"].map(&mut received), [0, 1, 5]);
}

/// After an outage, each gateway's backlog comes whole, in order or not. With a search through all
/// that is held for each change, this would take hours.
#[test]
fn a_web_of_afters_is_held_in_any_order_of_arrival() {
    let (mut rng, mut seqs) = (ChaCha8Rng::seed_from_u64(1), [0; 600]);
    let mut changes: Vec<Change> = Vec::new();
    for _ in 0..60_000 {
        let switch = rng.random_range(0..seqs.len());
        seqs[switch] += 1;
        let named = changes.iter().rev().nth(rng.random_range(0..20)).or(changes.first());
        let after = named.map(|it| (it.switch, it.seq)).into_iter().collect();
        let change = Change::new(SwitchId(switch as u32), Seq(seqs[switch]), Vec::new());
        changes.push(Change { after, ..change });
    }
    let (first, last) = (changes.remove(0), changes.last().unwrap().clone());
    for streams in [1, 2, 4, 600, 0] {
        changes.sort_by_cached_key(|it| {
            it.switch.0.checked_rem(streams).unwrap_or_else(|| rng.random())
        });
        let mut sequencer = Sequencer::without_clock([], Position(0));
        let closing =
            Change { after: [(last.switch, last.seq)].into_iter().collect(), ..first.clone() };
        for change in changes.iter().chain([&closing, &first]) {
            sequencer.handle_change(change.clone(), (), 0);
        }
        assert!(matches!(sequencer.poll(0), Some(Event::Refused { refusal: Refusal::Cycle, .. })));
        assert_eq!(std::iter::from_fn(|| sequencer.poll(0)).count(), changes.len() + 1);
    }
}

#[test]
fn a_resync_needs_its_clear() {
    let mut sequencer = Sequencer::without_clock([], Position(0));
    let wait = sequencer.handle_change(Change { resync: true, ..change("a5") }, (), 0);
    assert_eq!(wait, Some(Wait { switch: SwitchId(0), seq: Seq(1) }));
}

/// With a search through all that is held for each pair, this would take hours.
#[test]
fn a_long_chain_of_afters_behind_a_gap_is_held_and_still_has_its_cycle_refused() {
    let last = 100_000;
    let pairs = (2..=last).map(|seq| format!("a{seq}>b{seq} b{seq}>a{} ", seq - 1));
    let events = run(&format!("{}a1>b{last} a1 b1", pairs.collect::<String>()));
    let placed = (2..=last).map(|seq| format!(" b{seq} a{seq}"));
    assert!(events == format!("a1:Cycle a1 b1{}", placed.collect::<String>()));
}

/// Here the chain is long both ahead of each change and behind it.
#[test]
fn so_is_one_whose_switches_come_one_after_the_other() {
    let last = 100_000;
    let a: String = (2..=last).map(|seq| format!("a{seq}>b{seq} ")).collect();
    let b = (2..=last).map(|seq| format!("b{seq}>a{} ", seq - 1));
    let placed: String = (2..=last).map(|seq| format!(" b{seq} a{seq}")).collect();
    for b in [b.clone().collect::<String>(), b.rev().collect()] {
        assert!(run(&format!("{a}{b}a1>b{last} a1 b1")) == format!("a1:Cycle a1 b1{placed}"));
    }
}

#[test]
fn the_change_that_would_close_a_cycle_is_refused_and_its_seq_stays_free() {
    assert_eq!(run("a1>b1 b1>a1 b1"), "b1:Cycle b1 a1");
    assert_eq!(run("a1>a1 a1>a2 a0"), "a1:Cycle a1:Cycle a0:NoSeq");
    assert_eq!(run("a1>b2 b1>a1 b2"), "b2:Cycle a1?b2 b1?a1");
    assert_eq!(run("a2 b1>a2 a1>b1"), "a1:Cycle a2?a1 b1?a2");
    // A resync doesn't wait for the changes before it.
    assert_eq!(run("a1>b2 b1>a1 b2!"), "b2 b1:Skipped a1");
}

#[test]
fn a_copy_of_a_held_change_is_answered_with_it() {
    assert_eq!(run("a2 a2 a2* a1 a1"), "a2:OtherOps a1 a2 a2:Repeat a1:Repeat");
}

#[test]
fn no_number_of_held_changes_is_a_ground_for_a_refusal() {
    let mut sequencer = Sequencer::without_clock([], Position(0));
    for seq in (1..=600_000).rev() {
        sequencer.handle_change(Change::new(SwitchId(0), Seq(seq), vec![]), (), 0);
    }
    assert!(drain(&mut sequencer).into_iter().eq((1..=600_000).map(|seq| format!("a{seq}"))));
}

/// Each change is tagged with its place in the script.
fn holding(script: &str) -> Sequencer<usize> {
    let mut sequencer = Sequencer::without_clock([], Position(0));
    for (tag, text) in script.split(' ').enumerate() {
        assert!(sequencer.handle_change(change(text), tag, 0).is_some());
    }
    sequencer
}

fn held_tags(sequencer: &Sequencer<usize>) -> Vec<usize> {
    sequencer.held().map(|(_, tag, _)| *tag).collect()
}

#[test]
fn copies_weigh_nothing_and_go_with_their_senders() {
    let mut sequencer = holding("a2 a2 a2 a2");
    assert_eq!(sequencer.held_weight(), 1);
    sequencer.abandon(SwitchId(0), Seq(2), &0);
    sequencer.abandon_all(|&tag| tag == 2);
    assert_eq!((held_tags(&sequencer), sequencer.shed(0)), (vec![1, 3], 0));
    sequencer.abandon_all(|_| true);
    sequencer.handle_change(change("a2"), 4, 0);
    assert_eq!((held_tags(&sequencer), sequencer.shed(0)), (vec![4], 0));
    sequencer.abandon_all(|_| true);
    sequencer.handle_change(change("a1"), 5, 0);
    assert_eq!(drain(&mut sequencer), ["a1", "a2"]);
}

#[test]
fn room_is_made_from_the_end_of_the_longest_abandoned_run() {
    let mut sequencer = holding("a1>c1 a2 a3 a4 a5!>c1 b2 d2 d3 d4");
    sequencer.abandon_all(|&tag| tag < 6);
    assert_eq!((sequencer.shed(6), held_tags(&sequencer)), (3, vec![0, 1, 5, 6, 7, 8]));
    assert_eq!(sequencer.received_seq(SwitchId(0)), Seq(2));
    let wait = sequencer.handle_change(change("a4"), 9, 0);
    assert_eq!(wait, Some(Wait { switch: SwitchId(0), seq: Seq(3) }));
    ["c1", "a3"].into_iter().for_each(|it| _ = sequencer.handle_change(change(it), 10, 0));
    assert_eq!(drain(&mut sequencer), ["c1", "a1", "a2", "a3", "a4"]);
}

#[test]
fn asking_about_a_step_uses_up_nothing() {
    let mut sequencer = Sequencer::without_clock([Seq(4)], Position(9));
    sequencer.handle_change(change("c1>b1"), (), 0);
    let step = [change("a5"), change("b1>a5"), change("a6")];
    assert_eq!(sequencer.can_place(&step), Ok(()));
    assert_eq!(sequencer.can_place(&[change("a5"), change("a5")]), Err((1, Obstacle::Repeat)));
    assert_eq!(sequencer.can_place(&[change("c1")]), Err((0, Obstacle::Taken)));
    let gap = Obstacle::Waits(Wait { switch: SwitchId(0), seq: Seq(5) });
    assert_eq!(sequencer.can_place(&[change("a6")]), Err((0, gap)));
    assert_eq!(sequencer.place(&step, 0), Ok((Position(10), None)));
    assert_eq!(drain(&mut sequencer), ["c1"]);
    assert_eq!(sequencer.position(), Position(11));
}

/// The rules as they are documented, with no indexes.
#[derive(Default)]
struct Plain {
    placed: [u64; 4],
    held: Vec<Change>,
}

impl Plain {
    fn waits_for(&self, waiter: &Change, other: &Change) -> bool {
        let id = (other.switch, other.seq);
        let in_lane = |it: &&Change| it.switch == waiter.switch && it.seq < waiter.seq;
        let previous = self.held.iter().filter(in_lane).map(|it| it.seq).max();
        (!waiter.resync && other.switch == waiter.switch && previous == Some(other.seq))
            || ((other.switch != waiter.switch || waiter.resync) && waiter.after.contains(&id))
    }

    fn last_is_on_a_cycle(&self) -> bool {
        let last = self.held.len() - 1;
        let (mut seen, mut next) = (Vec::new(), vec![last]);
        while let Some(from) = next.pop() {
            for to in (0..=last).filter(|&to| self.waits_for(&self.held[from], &self.held[to])) {
                if !seen.contains(&to) {
                    seen.push(to);
                    next.push(to);
                }
            }
        }
        seen.contains(&last)
    }

    fn can_go(&self, it: &Change) -> bool {
        (it.resync || it.seq.0 == self.placed[it.switch.index()] + 1)
            && it.after.iter().all(|&(switch, seq)| seq.0 <= self.placed[switch.index()])
    }

    fn handle(&mut self, new: Change) -> Vec<String> {
        let label = name(new.switch, new.seq);
        if new.seq.0 <= self.placed[new.switch.index()] {
            return vec![format!("{label}:Repeat")];
        }
        let on_itself =
            new.after.iter().any(|&(switch, seq)| switch == new.switch && seq >= new.seq);
        self.held.push(new);
        if on_itself || self.last_is_on_a_cycle() {
            self.held.pop();
            return vec![format!("{label}:Cycle")];
        }
        let mut lines = Vec::new();
        while let Some(index) = self.held.iter().position(|it| self.can_go(it)) {
            let gone = self.held.remove(index);
            self.placed[gone.switch.index()] = gone.seq.0;
            lines.push(name(gone.switch, gone.seq));
            let mut skipped: Vec<_> = self
                .held
                .extract_if(.., |it| it.switch == gone.switch && it.seq < gone.seq)
                .collect();
            skipped.sort_by_key(|it| it.seq);
            lines.extend(skipped.iter().map(|it| format!("{}:Skipped", name(it.switch, it.seq))));
        }
        lines
    }
}

#[test]
fn random_files_come_out_as_a_plain_rescan_has_them() {
    let mut cycles = 0;
    for seed in 0..5000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut plain, mut sequencer) =
            (Plain::default(), Sequencer::without_clock([], Position(0)));
        for _ in 0..40 {
            let id = |rng: &mut ChaCha8Rng| {
                (SwitchId(rng.random_range(0..4)), Seq(rng.random_range(1..7)))
            };
            let (switch, seq) = id(&mut rng);
            if plain.held.iter().any(|it| (it.switch, it.seq) == (switch, seq)) {
                continue;
            }
            let after = (0..rng.random_range(0..5) / 2).map(|_| id(&mut rng)).collect();
            let new = Change {
                after,
                resync: rng.random_bool(0.1),
                ..Change::new(switch, seq, vec![Op::Clear])
            };
            sequencer.handle_change(new.clone(), (), 0);
            let expected = plain.handle(new);
            cycles += expected.iter().filter(|line| line.ends_with("Cycle")).count();
            assert_eq!(drain(&mut sequencer), expected, "seed {seed}");
            assert_eq!(sequencer.held().count(), plain.held.len(), "seed {seed}");
        }
    }
    assert!(cycles > 1000);
}
