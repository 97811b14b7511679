//! Holds an audit's root causes, their `addresses` and their counts against the checker.
//!
//! Paging reads all three. Each listed prefix must have the fault for some header. The list must hold
//! every destination that has it, unless a count says that there are more.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::Excuses;
use hopcheck_model::{Fault, Key, KeyRange, Match, Prefix, Scope, VrfId};
use hopcheck_oracle::Oracle;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// What an audit is asked.
pub(crate) struct AuditQuestion {
    pub part: Scope,
    /// They name only destinations.
    pub excuses: Option<Excuses>,
}

impl AuditQuestion {
    pub fn whole() -> Self {
        Self { part: Scope::everything(), excuses: None }
    }

    /// One such as a sweep asks: about some routed prefixes or halves of them, with others excused
    /// for most of these faults. With no faults it has no excuses.
    pub fn partial(oracle: &Oracle, faults: &[Fault], seed: u64) -> Self {
        let (rng, routed) = (&mut ChaCha8Rng::seed_from_u64(seed), oracle.routed_prefixes());
        let some = |rng: &mut ChaCha8Rng, count| {
            Vec::from_iter(routed.iter().choose_multiple(rng, count).into_iter().map(|it| {
                let (vrf, dst) = *it;
                let length = dst.family().width().min(dst.length() + rng.random_range(0..2));
                (vrf, Prefix::new(dst.family(), dst.last(), length))
            }))
        };
        let part = some(rng, 1 + routed.len() / 2).into_iter();
        let part = part.map(|(vrf, dst)| KeyRange::of(vrf, dst)).collect();
        let own = faults.iter().skip(faults.len() / 8).map(|fault| {
            let matches = some(rng, 2).into_iter().map(|(vrf, dst)| Match::route(vrf, dst));
            (fault.cause.clone(), matches.collect())
        });
        let excuses = Excuses { own: own.collect(), ..Excuses::default() };
        Self { part, excuses: (!faults.is_empty()).then_some(excuses) }
    }

    fn excused_ranges(matches: &[Match]) -> impl Iterator<Item = KeyRange> {
        matches.iter().filter_map(|it| Some(KeyRange::of(it.vrf?, it.dst?.enclosing())))
    }

    fn ranges(&self) -> impl Iterator<Item = KeyRange> {
        let excused = self.excuses.iter().flat_map(|it| it.own.values());
        excused.flat_map(|it| Self::excused_ranges(it)).chain(self.part.ranges().iter().copied())
    }

    fn counts(&self, cause: &str, key: Key) -> bool {
        let is_beyond = |own: &Vec<Match>| !Self::excused_ranges(own).any(|it| it.holds(key));
        self.part.holds(key)
            && self.excuses.as_ref().is_none_or(|it| it.own.get(cause).is_some_and(is_beyond))
    }
}

/// Where each cause stands, finely enough to judge some answers.
pub(crate) struct TrueCauses {
    /// One destination for each range that no route, question or answer cuts in two.
    keys: BTreeMap<String, BTreeSet<Key>>,
    routed: BTreeSet<(VrfId, Prefix)>,
}

impl TrueCauses {
    pub fn new<'a>(
        oracle: &Oracle,
        question: &AuditQuestion,
        faults: impl Iterator<Item = &'a Fault>,
    ) -> Self {
        let routed = oracle.routed_prefixes();
        let listed = faults.flat_map(|it| &it.witness.addresses).map(|it| prefix_of(it));
        let vrfs = (0..oracle.network().vrf_slots() as u32).map(VrfId);
        let listed = BTreeSet::from_iter(listed).into_iter();
        let listed = listed.flat_map(|dst| vrfs.clone().map(move |vrf| (vrf, dst)));
        let ranges = listed.chain(routed.iter().copied()).map(|(vrf, dst)| KeyRange::of(vrf, dst));
        let cuts = ranges.chain(question.ranges()).flat_map(|it| [Some(it.first), it.last.next()]);
        Self { keys: oracle.causes(&cuts.flatten().collect()), routed }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Counts are held to the truth only if they `are_exact`. Otherwise they may be too high.
    pub fn check(
        &self,
        question: &AuditQuestion,
        faults: &[Fault],
        are_exact: bool,
    ) -> Result<(), String> {
        let mut truth = self.keys.clone();
        truth.retain(|cause, keys| {
            keys.retain(|&key| question.counts(cause, key));
            !keys.is_empty()
        });
        for fault in faults.iter().filter(|it| it.witness.intent.is_none()) {
            let Fault { cause, witness, prefixes, .. } = fault;
            let keys = truth.remove(cause).ok_or(format!("the audit adds the cause {cause:?}"))?;
            self.check_addresses(fault, &keys, are_exact).map_err(|problem| {
                format!("{cause:?} lists {:?} of {prefixes:?}, but {problem}", witness.addresses)
            })?;
        }
        match truth.first_key_value() {
            Some((cause, keys)) => Err(format!("the audit lacks {cause:?}, as for {keys:x?}")),
            None => Ok(()),
        }
    }

    fn check_addresses(
        &self,
        fault: &Fault,
        keys: &BTreeSet<Key>,
        is_exact: bool,
    ) -> Result<(), String> {
        let listed = &fault.witness.addresses;
        if let Some(sound) = listed.iter().find(|it| !keys.iter().any(|&key| self.holds(it, key))) {
            return Err(format!("it doesn't stand for {sound}"));
        }
        let unlisted = keys.iter().find(|&&key| !listed.iter().any(|it| self.holds(it, key)));
        let classes = BTreeSet::from_iter(keys.iter().map(|&key| (key.vrf, self.class_of(key))));
        match (fault.prefixes.map(|it| it as usize), unlisted) {
            (None, Some(key)) => {
                Err(format!("it stands for {} too", Prefix::host(key.family, key.dst)))
            }
            (Some(count), _) if count <= listed.len() => Err("that is no more".into()),
            (Some(count), _)
                if count < classes.len()
                    || is_exact && count > classes.len().max(listed.len() + 1) =>
            {
                Err(format!("it stands for {}", classes.len()))
            }
            _ => Ok(()),
        }
    }

    /// An item of `addresses` never holds those of a longer route, and names no VRF.
    fn holds(&self, listed: &str, key: Key) -> bool {
        let prefix = prefix_of(listed);
        prefix.holds(key.family, key.dst) && self.class_of(key).covers(prefix)
    }

    /// The longest prefix around it that any switch has a route for.
    fn class_of(&self, Key { vrf, family, dst }: Key) -> Prefix {
        let earlier =
            self.routed.range((vrf, Prefix::all(family))..=(vrf, Prefix::host(family, dst)));
        earlier.map(|it| it.1).rfind(|it| it.holds(family, dst)).unwrap_or(Prefix::all(family))
    }
}

fn prefix_of(listed: &str) -> Prefix {
    let first = listed.split(' ').next().and_then(|it| it.parse().ok());
    first.expect("each of a fault's addresses begins with a prefix")
}
