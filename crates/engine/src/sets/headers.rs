//! How a header's fields map to variables, and what turns matches and headers into sets and back.

use std::ops::RangeInclusive;

use hopcheck_model::{Header, Interval, Masked, Match, Prefix};

use super::bdd::{Bdd, Level, Set};

/// A run of variables, most significant bit first.
#[derive(Clone, Copy)]
struct Field {
    top: Level,
    width: u32,
}

// Addresses come first: with the short fields below them, a filter that leaves an address open
// is copied into each address's branch at the cost of a few bits.
const DST: Field = Field { top: 0, width: 128 };
const SRC: Field = DST.then(128);
const PROTO: Field = SRC.then(8);
const DPORT: Field = PROTO.then(16);
const SPORT: Field = DPORT.then(16);
const DSCP: Field = SPORT.then(6);
/// The last four, in a match.
pub(super) const NUMBERS: [fn(&mut Match) -> &mut Interval; 4] =
    [|it| &mut it.proto, |it| &mut it.dport, |it| &mut it.sport, |it| &mut it.dscp];

impl Field {
    const fn then(self, width: u32) -> Field {
        Field { top: self.end(), width }
    }

    const fn end(self) -> Level {
        self.top + self.width
    }

    /// The bit of a value that a level of this field stands for.
    fn bit(self, level: Level) -> u128 {
        1 << (self.end() - 1 - level)
    }
}

fn values(header: &Header) -> [(Field, u128); 6] {
    let Header { dst, src, proto, sport, dport, dscp, .. } = *header;
    [
        (DST, dst),
        (SRC, src),
        (PROTO, proto.into()),
        (DPORT, dport.into()),
        (SPORT, sport.into()),
        (DSCP, dscp.into()),
    ]
}

impl Bdd {
    /// The headers that meet a match, whose VRF and family the caller has checked.
    pub fn matching(&mut self, matching: &Match) -> Set {
        let intervals = [
            (DSCP, matching.dscp),
            (SPORT, matching.sport),
            (DPORT, matching.dport),
            (PROTO, matching.proto),
        ];
        let below = intervals.into_iter().fold(Set::ALL, |below, (field, interval)| {
            self.interval(field, field.top, interval, below)
        });
        let below = self.masked(SRC, matching.src, below);
        self.masked(DST, matching.dst, below)
    }

    /// `below` where the field's bits from `level` on, as a number, lie in the interval.
    fn interval(&mut self, field: Field, level: Level, interval: Interval, below: Set) -> Set {
        let highest = ((1u32 << (field.end() - level)) - 1) as u16;
        if interval.is_empty() || interval.first > highest {
            return Set::NONE;
        }
        if interval.first == 0 && interval.last >= highest {
            return below;
        }
        let half = highest / 2 + 1;
        let low = self.interval(field, level + 1, interval, below);
        let high = interval.last.checked_sub(half).map_or(Set::NONE, |last| {
            self.interval(
                field,
                level + 1,
                Interval::new(interval.first.saturating_sub(half), last),
                below,
            )
        });
        self.branch(level, low, high)
    }

    fn masked(&mut self, field: Field, masked: Option<Masked>, mut below: Set) -> Set {
        let Some(Masked { bits, mut mask, .. }) = masked else { return below };
        while mask != 0 {
            let level = field.end() - 1 - mask.trailing_zeros();
            let (low, high) =
                if bits & field.bit(level) == 0 { (below, Set::NONE) } else { (Set::NONE, below) };
            below = self.branch(level, low, high);
            mask &= mask - 1;
        }
        below
    }

    /// What is left of the set once these bits of a field are known, and the deepest level asked.
    fn follow(&self, mut set: Set, field: Field, value: u128, end: Level) -> (Set, Level) {
        let mut deepest = field.top;
        while self.level(set) < end {
            let level = self.level(set);
            let (low, high) = self.branches(set, level);
            (set, deepest) = (if value & field.bit(level) == 0 { low } else { high }, level + 1);
        }
        (set, deepest)
    }

    pub fn holds(&self, set: Set, header: &Header) -> bool {
        values(header)
            .into_iter()
            .fold(set, |set, (field, value)| self.follow(set, field, value, field.end()).0)
            == Set::ALL
    }

    /// The length of the shortest prefix around `dst` within which the set doesn't depend on `dst`.
    pub fn dst_length(&self, set: Set, dst: u128) -> u8 {
        self.follow(set, DST, dst, DST.end()).1 as u8
    }

    /// The least header of the set that has `like`'s VRF, family and `dst`. There must be one.
    pub fn least_header(&self, set: Set, like: Header) -> Header {
        let mut set = self.follow(set, DST, like.dst, DST.end()).0;
        let [src, proto, dport, sport, dscp] = [SRC, PROTO, DPORT, SPORT, DSCP].map(|field| {
            let mut value = 0;
            while self.level(set) < field.end() {
                let (low, high) = self.branches(set, self.level(set));
                value |= if low.is_empty() { field.bit(self.level(set)) } else { 0 };
                set = if low.is_empty() { high } else { low };
            }
            value
        });
        debug_assert!(set == Set::ALL || self.exhausted());
        Header {
            src,
            proto: proto as u8,
            dport: dport as u16,
            sport: sport as u16,
            dscp: dscp as u8,
            ..like
        }
    }

    /// All the headers of each `dst` of which the set has any.
    pub fn whole_destinations(&mut self, set: Set) -> Set {
        self.widen(set, &mut foldhash::HashMap::default())
    }

    fn widen(&mut self, set: Set, known: &mut foldhash::HashMap<Set, Set>) -> Set {
        let level = self.level(set);
        if level >= DST.end() {
            return if set.is_empty() { Set::NONE } else { Set::ALL };
        } else if let Some(&own) = known.get(&set) {
            return own;
        }
        let (low, high) = self.branches(set, level);
        let (low, high) = (self.widen(low, known), self.widen(high, known));
        let own = self.branch(level, low, high);
        known.insert(set, own);
        own
    }

    /// The ranges of a prefix, each with the set's other fields for it. `None` if they are more than `most`.
    pub fn by_dst(
        &self,
        set: Set,
        prefix: Prefix,
        most: usize,
    ) -> Option<Vec<(RangeInclusive<u128>, Set)>> {
        let (length, mut runs) = (prefix.length().into(), Vec::new());
        let inside = self.follow(set, DST, prefix.bits(), length).0;
        self.runs(inside, (DST, length), prefix.bits(), most, &mut runs)?;
        Some(runs)
    }

    /// Disjoint matches of the other fields, each with its destinations in the prefix, that make up
    /// the set. `None` if that takes more than `most`.
    pub fn matches(
        &self,
        set: Set,
        prefix: Prefix,
        most: usize,
    ) -> Option<Vec<(RangeInclusive<u128>, Match)>> {
        let mut parts = Vec::new();
        for (dsts, rest) in self.by_dst(set, prefix, most)? {
            let mut open = vec![(Masked::new(prefix.family(), 0, 0), rest)];
            while let Some((src, rest)) = open.pop() {
                let level = self.level(rest);
                if level < SRC.end() {
                    let ((low, high), bit) = (self.branches(rest, level), SRC.bit(level));
                    let src = Masked { mask: src.mask | bit, ..src };
                    open.extend([(src, low), (Masked { bits: src.bits | bit, ..src }, high)]);
                } else if !rest.is_empty() {
                    let src = Some(src).filter(|it| it.mask != 0);
                    parts.push((dsts.clone(), Match { src, ..Match::ANY }, rest));
                    (parts.len() <= most).then_some(())?;
                }
            }
        }
        for (field, number) in [PROTO, DPORT, SPORT, DSCP].into_iter().zip(NUMBERS) {
            for (dsts, mut matching, set) in std::mem::take(&mut parts) {
                let mut runs = Vec::new();
                self.runs(set, (field, field.top), 0, most.checked_sub(parts.len())?, &mut runs)?;
                for (values, rest) in runs {
                    *number(&mut matching) =
                        Interval::new(*values.start() as u16, *values.end() as u16);
                    parts.push((dsts.clone(), matching, rest));
                }
            }
        }
        Some(parts.into_iter().map(|(dsts, matching, _)| (dsts, matching)).collect())
    }

    /// Adds the ranges of a field's values, each with what is left of the set for it. The values
    /// have the bits of `first` before `level`. `None` if there are more than `most`.
    fn runs(
        &self,
        set: Set,
        (field, level): (Field, Level),
        first: u128,
        most: usize,
        runs: &mut Vec<(RangeInclusive<u128>, Set)>,
    ) -> Option<()> {
        if self.level(set) < field.end() {
            let (low, high) = self.branches(set, level);
            self.runs(low, (field, level + 1), first, most, runs)?;
            return self.runs(high, (field, level + 1), first | field.bit(level), most, runs);
        }
        let last = first | u128::MAX.checked_shr(128 - (field.end() - level)).unwrap_or(0);
        match runs.last_mut() {
            _ if set.is_empty() => {}
            Some((run, rest)) if *rest == set && run.end() + 1 == first => {
                *run = *run.start()..=last
            }
            _ => runs.push((first..=last, set)),
        }
        (runs.len() <= most).then_some(())
    }

    /// The least `dst` in the prefix, at or after `from`, that a header of the set has. `from` must
    /// be in the prefix.
    pub fn least_dst(&self, set: Set, prefix: Prefix, from: u128) -> Option<u128> {
        let mut set = self.follow(set, DST, prefix.bits(), prefix.length().into()).0;
        // Follow `from`, and note the last place at which a larger address could branch off.
        let mut larger = None;
        for level in prefix.length().into()..prefix.family().width().into() {
            if set.is_empty() || self.level(set) >= DST.end() {
                break;
            }
            let (low, high) = self.branches(set, level);
            let is_low = from & DST.bit(level) == 0;
            if is_low && !high.is_empty() {
                larger = Some((level, high));
            }
            set = if is_low { low } else { high };
        }
        if !set.is_empty() {
            return Some(from);
        }
        let (level, mut set) = larger?;
        let mut dst = from & Prefix::mask_of(level as u8) | DST.bit(level);
        while self.level(set) < DST.end() {
            let (low, high) = self.branches(set, self.level(set));
            dst |= if low.is_empty() { DST.bit(self.level(set)) } else { 0 };
            set = if low.is_empty() { high } else { low };
        }
        Some(dst)
    }
}
