//! The order in which lines are sent again.
//!
//! A line goes after those that it waits for, where holding would put it anyway. So a switch's verdicts
//! stay in order, and a gateway that takes no more held lines gets those that release them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};

use hopcheck_model::{Name, Seq, json};
use serde::Deserialize;

pub(super) struct UnansweredLine<'a> {
    pub number: u64,
    pub text: &'a [u8],
    /// The last call in which it was held, if it still may be.
    pub held_in: Option<u64>,
    /// It was waiting when the last call began, and all through that.
    pub is_old: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct OrderingFields {
    switch: Option<Name>,
    seq: Option<Seq>,
    after: Option<BTreeMap<Name, Seq>>,
    resync: Option<bool>,
}

impl OrderingFields {
    /// A malformed line keeps its place too, or an earlier report would end the blind spot that it makes.
    fn of(line: &UnansweredLine) -> Self {
        serde_json::from_slice(line.text).unwrap_or_else(|_| {
            let (switch, seq) = json::identity_of(line.text);
            // A `seq` that has lost digits would put it ahead.
            let is_cut_in_number =
                line.text.trim_ascii_end().last().is_some_and(u8::is_ascii_digit);
            Self { switch, seq: seq.filter(|_| !is_cut_in_number), ..Self::default() }
        })
    }
}

/// The line's switch and `seq`, if it is a resync. Most others aren't parsed.
pub(super) fn resync_in(line: &[u8]) -> Option<(Name, Seq)> {
    let text = str::from_utf8(line).ok().filter(|it| it.contains("resync"))?;
    let OrderingFields { switch, seq, resync, .. } = serde_json::from_str(text).ok()?;
    switch.zip(seq).filter(|_| resync == Some(true))
}

pub(super) struct ResendOrder {
    pub numbers: Vec<u64>,
    /// All the lines of each switch in which a resync may pass some.
    pub shuffled: Vec<(u64, Name, Seq)>,
}

/// `lines` are in the order of their numbers. Of the lines that could go next, any
/// that were held go last, and the others keep their order. `recorded` has each switch's last `seq` that got a verdict.
pub(super) fn order(lines: &[UnansweredLine], recorded: &HashMap<Name, Seq>) -> ResendOrder {
    let mut shuffled = Vec::new();
    let mut followers = vec![Vec::new(); lines.len()];
    let mut waits = vec![0_usize; lines.len()];
    for (earlier, later) in pairs(lines, recorded, &mut shuffled) {
        followers[earlier].push(later);
        waits[later] += 1;
    }
    let turn = |index: usize| Reverse((lines[index].held_in, index));
    let mut free: BinaryHeap<_> = (0..lines.len()).filter(|&it| waits[it] == 0).map(turn).collect();
    let mut order = Vec::with_capacity(lines.len());
    let mut unsent = 0..lines.len();
    // Lines that wait for each other go as they came, for the cluster to refuse one.
    while let Some(index) = free.pop().map(|it| it.0.1).or_else(|| unsent.find(|&it| waits[it] > 0))
    {
        waits[index] = 0;
        order.push(lines[index].number);
        for &later in &followers[index] {
            free.extend((waits[later] == 1).then(|| turn(later)));
            waits[later] = waits[later].saturating_sub(1);
        }
    }
    ResendOrder { numbers: order, shuffled }
}

/// The indexes of a line, and of one that waits for it.
fn pairs(
    lines: &[UnansweredLine],
    recorded: &HashMap<Name, Seq>,
    shuffled: &mut Vec<(u64, Name, Seq)>,
) -> Vec<(usize, usize)> {
    let mut all: Vec<OrderingFields> = lines.iter().map(OrderingFields::of).collect();
    // A line with no `seq` stays behind those that came before it, or it would take one of theirs.
    let mut highest = HashMap::new();
    for OrderingFields { switch, seq, .. } in &mut all {
        let highest = highest.entry(switch.clone()).or_insert(None);
        *seq = seq.or(*highest);
        *highest = (*seq).max(*highest);
    }
    let name = |index: usize| (all[index].switch.as_ref(), all[index].seq);
    let mut sorted: Vec<usize> = (0..all.len()).collect();
    sorted.sort_by_key(|&index| name(index));
    let mut pairs = Vec::new();
    for switch in sorted.chunk_by(|&a, &b| name(a).0 == name(b).0) {
        // A resync may be just what its switch's held lines wait for. A recent one may have been
        // sent after they were released, and mustn't skip them.
        let OrderingFields { switch: first, seq, after, .. } = &all[switch[0]];
        let is_answered = |name: &Name, seq: Seq| recorded.get(name).is_some_and(|&it| it >= seq);
        // Nobody says that a line was released, so its hold may be out of date.
        let is_released = first
            .as_ref()
            .zip(*seq)
            .is_some_and(|(name, seq)| is_answered(name, Seq(seq.0.saturating_sub(1))))
            && after.iter().flatten().all(|(name, &seq)| is_answered(name, seq));
        let is_held = lines[switch[0]].held_in.is_some() && !is_released;
        let passes =
            |index: usize| is_held && lines[index].is_old && all[index].resync == Some(true);
        if switch[1..].iter().any(|&it| passes(it)) {
            let named = |&it: &usize| Some((lines[it].number, first.clone()?, all[it].seq?));
            shuffled.extend(switch.iter().filter_map(named));
        }
        let waits = |pair: &&[usize]| !passes(pair[1]);
        pairs.extend(switch.windows(2).filter(waits).map(|pair| (pair[0], pair[1])));
    }
    for (later, waits) in all.iter().enumerate() {
        for (switch, &seq) in waits.after.iter().flatten() {
            let through = sorted.partition_point(|&it| name(it) <= (Some(switch), Some(seq)));
            let earlier = sorted[..through].last().filter(|&&it| name(it).0 == Some(switch));
            pairs.extend(earlier.filter(|&&it| it != later).map(|&it| (it, later)));
        }
    }
    pairs
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lines are like `a3`, then `!` for a resync, `?` for one that was held, `+` for a recent one, and `>b2` for an `after`.
    fn resent(script: &str) -> String {
        let words: Vec<&str> = script.split(' ').collect();
        let text = |word: &&str| {
            let named = |it: &str| format!(r#""{}": {}"#, &it[..1], &it[1..2]);
            let after: Vec<_> = word.split('>').skip(1).map(named).collect();
            let (switch, seq, resync) = (&word[..1], &word[1..2], word.contains('!'));
            let after = after.join(",");
            format!(
                r#"{{"switch": "{switch}", "seq": {seq}, "resync": {resync}, "after": {{{after}}}}}"#
            )
        };
        let texts: Vec<String> = words.iter().map(text).collect();
        let line = |index: usize| UnansweredLine {
            number: index as u64,
            text: texts[index].as_bytes(),
            held_in: words[index].contains('?').then_some(1),
            is_old: !words[index].contains('+'),
        };
        let lines: Vec<UnansweredLine> = (0..words.len()).map(line).collect();
        order(&lines, &HashMap::new())
            .numbers
            .into_iter()
            .map(|it| &words[it as usize][..2])
            .collect::<Vec<_>>()
            .join(" ")
    }

    #[test]
    fn what_is_awaited_goes_first() {
        assert_eq!(resent("a3? a2? a1"), "a1 a2 a3");
        assert_eq!(resent("a1?>b1 a2?>b2 b2?>a1 b1"), "b1 a1 b2 a2");
        assert_eq!(resent("a2? a3? a4 b1"), "b1 a2 a3 a4");
    }

    #[test]
    fn a_resync_passes_only_lines_that_are_held() {
        assert_eq!(resent("a2? a3? a4! a5"), "a4 a5 a2 a3");
        assert_eq!(resent("a2? a3 a4!+"), "a2 a3 a4");
        assert_eq!(resent("a2? a3? a1 a4!"), "a1 a2 a3 a4");
    }

    #[test]
    fn a_line_with_no_seq_keeps_its_place_among_its_switchs() {
        let texts =
            [r#"{"switch": "a", "seq": 1}"#, r#"{"switch": "a"}"#, r#"{"switch": "a", "seq": 3}"#];
        let line = |(number, text): (u64, &'static str)| UnansweredLine {
            number,
            text: text.as_bytes(),
            held_in: None,
            is_old: false,
        };
        let lines = Vec::from_iter((0..).zip(texts).map(line));
        assert_eq!(order(&lines, &HashMap::new()).numbers, [0, 1, 2]);
    }

    #[test]
    fn a_cut_line_stays_behind_its_switchs_held_one() {
        let whole = r#"{"switch": "a", "ops": [], "seq": 12, "meta": 1}"#;
        for end in whole.find(',').unwrap()..whole.len() {
            let held = br#"{"switch": "a", "seq": 11}"#;
            let lines = [
                UnansweredLine { number: 0, text: held, held_in: Some(1), is_old: true },
                UnansweredLine {
                    number: 1,
                    text: &whole.as_bytes()[..end],
                    held_in: None,
                    is_old: false,
                },
            ];
            assert_eq!(order(&lines, &HashMap::new()).numbers, [0, 1], "{}", &whole[..end]);
        }
    }

    #[test]
    fn a_cycle_is_sent_whole() {
        assert_eq!(resent("a1>b1 b1>a1 a2 c1>c1"), "c1 a1 b1 a2");
    }
}
