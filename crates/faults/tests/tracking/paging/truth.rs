//! What must page and what may, by the from-scratch checker's findings after each step.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Footprint, Header, Kind, Match, Prefix, Row, Scope, Step, SwitchId, VrfId};
use hopcheck_oracle::{Finding, Oracle, Site};

use super::world::{LINK_SUBNETS, SECOND_RACK, World, headers};

/// How a header has had findings of one kind, with no break.
pub struct Life {
    since_ms: u64,
    lost_ms: Option<u64>,
    /// Every step that touched it meanwhile expected that.
    is_meant: bool,
    /// The findings that stand, and that the step which brought them didn't expect.
    unmeant: BTreeSet<Finding>,
    /// Since when its own rack has lost it by a step that didn't expect that, whatever audits count.
    pub cut_off: BTreeMap<Finding, u64>,
    /// Since when each finding has stood that an audit counts, and that no step has expected.
    pub owed: BTreeMap<Finding, u64>,
}

impl Life {
    /// Since when it has been a reason to page, if it is.
    pub fn may_page(&self) -> Option<u64> {
        let own = (!self.unmeant.is_empty()).then_some(self.since_ms);
        self.lost_ms.into_iter().chain(own).min().filter(|_| !self.is_meant)
    }
}

#[derive(Default)]
pub struct Truth {
    pub lives: BTreeMap<(Header, Kind), Life>,
    /// Since when a header's own rack hasn't delivered it, after an unexpected loss or loop.
    never_back: BTreeMap<Header, u64>,
    /// What some step has expected. A root cause keeps that for as long as it is open.
    once_meant: BTreeSet<(Header, Kind)>,
}

impl Truth {
    /// A waiver may retire a prefix that is lost everywhere, or leave it to audits.
    pub fn note_waivers(&mut self, world: &World) {
        for ((header, kind), life) in &mut self.lives {
            let mut waived = world.waivers.iter().map(|it| &it.expect);
            if waived.any(|it| it.kind == *kind && it.matching.holds(header)) {
                life.cut_off.clear();
            }
        }
    }

    pub fn note(&mut self, before: &Oracle, world: &World, step: &Step, now_ms: u64) {
        for header in headers() {
            let all = world.oracle.all_findings_of(&header);
            let (old, new) =
                (before.all_findings_of(&header), before.new_findings_of(step, &header));
            let rack =
                SwitchId(u32::from(header.dst >= SECOND_RACK.parse::<Prefix>().unwrap().bits()));
            let is_cut_off = |it: &Finding| {
                it.row == Row::CutsOff && matches!(it.site, Site::Entry(at, _) if at == rack)
            };

            let is_meant = |own: &Finding| {
                step.expectations().any(|it| it.kind == own.kind && it.matching.holds(&header))
            };
            if new.iter().any(|it| is_cut_off(it) && !is_meant(it)) {
                self.never_back.entry(header).or_insert(now_ms);
            } else if !all.iter().any(is_cut_off) {
                self.never_back.remove(&header);
            }
            let scope: Scope =
                [hopcheck_model::KeyRange::of(header.vrf, Prefix::host(header.family, header.dst))]
                    .into_iter()
                    .collect();
            let counted = world.oracle.standing(&scope, |_| true);
            let is_touched =
                step.footprint() == Footprint::Everything || step.footprint().touches(&scope);
            for kind in [Kind::Loop, Kind::BlackHole] {
                let is_meant =
                    step.expectations().any(|it| it.kind == kind && it.matching.holds(&header));
                self.once_meant.extend((is_meant && is_touched).then_some((header, kind)));
                let earlier = self.lives.remove(&(header, kind));
                if all.iter().all(|it| it.kind != kind) {
                    continue;
                }
                let mut life = earlier.unwrap_or(Life {
                    since_ms: now_ms,
                    lost_ms: None,
                    is_meant: true,
                    unmeant: BTreeSet::new(),
                    cut_off: BTreeMap::new(),
                    owed: BTreeMap::new(),
                });
                life.lost_ms =
                    self.never_back.get(&header).copied().filter(|_| kind == Kind::BlackHole);
                life.is_meant &= is_meant || !is_touched;
                let brought = all.iter().filter(|it| it.kind == kind && !old.contains(it));
                life.unmeant.extend(brought.filter(|_| !is_meant).cloned());
                life.unmeant.retain(|it| all.contains(it));
                let cut_off = new.iter().filter(|it| it.kind == kind && is_cut_off(it));
                life.cut_off.extend(cut_off.map(|it| (it.clone(), now_ms)));
                life.cut_off.retain(|it, _| all.contains(it) && !(is_meant && is_touched));
                let owed = counted
                    .keys()
                    .filter(|it| it.kind == kind && !self.once_meant.contains(&(header, kind)));
                life.owed = owed
                    .map(|it| (it.clone(), life.owed.get(it).copied().unwrap_or(now_ms)))
                    .collect();
                self.lives.insert((header, kind), life);
            }
        }
        // With no fault left, no root cause is open.
        self.once_meant.retain(|meant| self.lives.keys().any(|it| it.1 == meant.1));
    }

    /// The headers and kinds of the lives that neither a waiver nor a link's subnet excuses, and that `count`.
    pub fn open(&self, world: &World, counts: impl Fn(&Life) -> bool) -> Vec<(Header, Kind)> {
        let links = LINK_SUBNETS.map(|it| Match::route(VrfId(0), it.parse().unwrap()));
        let is_excused = |&(header, kind): &(Header, Kind)| {
            let mut waived = world.waivers.iter().map(|it| &it.expect);
            kind == Kind::BlackHole && links.iter().any(|it| it.holds(&header))
                || waived.any(|it| it.kind == kind && it.matching.holds(&header))
        };
        self.lives
            .iter()
            .filter(|(key, life)| !is_excused(key) && counts(life))
            .map(|it| *it.0)
            .collect()
    }
}
