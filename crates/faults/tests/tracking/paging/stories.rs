//! What must page, by the manual's words and the from-scratch checker's findings alone.
//!
//! It knows nothing of root causes or sweeps. A finding is *unexpected* if the step that began it had no
//! `expect` for it. It must page while its header is delivered or owed, and a header with no such finding
//! must be silent. Where the manual leaves a choice, either will do.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Action, Edit, End, Expect, Header, Key, Kind, Op, Prefix, Row, Step, SwitchId,
};
use hopcheck_oracle::{Finding, Oracle};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Due {
    #[default]
    No,
    /// Only a warning may come.
    Mild,
    Either,
    Yes,
}

/// What has happened to one header.
#[derive(Debug, Default)]
pub struct Story {
    /// Whether each standing finding is unexpected. A later `expect` may or may not cover it.
    pub findings: BTreeMap<Finding, Due>,
    pub is_delivered: bool,
    lacks_a_route: bool,
    is_routed_nowhere: bool,
    pub owed: Due,
    /// Those that were expected and have ended, for as long as the header has had an unexpected one of their
    /// kind, and an expected change to it stands.
    hidden: BTreeSet<Finding>,
}

pub struct Stories {
    pub all: BTreeMap<Header, Story>,
    /// Prefixes whose headers may be rewritten, so that any rule can bear on them.
    rewritten: Vec<Prefix>,
    /// A switch with just this route delivers nothing that is another's.
    bridge: Option<Prefix>,
    /// For each step with an `expect`, its entries, and what would take back each write that stands.
    undos: Vec<(Vec<Expect>, Vec<Write>)>,
}

#[derive(Clone, PartialEq)]
enum Write {
    Op(SwitchId, Op),
    Edit(Edit),
}

impl Stories {
    pub fn new(
        headers: impl Iterator<Item = Header>,
        oracle: &Oracle,
        rewritten: &[&str],
        bridge: Option<&str>,
    ) -> Self {
        let mut own = Self {
            all: headers.map(|it| (it, Story::default())).collect(),
            rewritten: rewritten.iter().map(|it| it.parse().unwrap()).collect(),
            bridge: bridge.map(|it| it.parse().unwrap()),
            undos: Vec::new(),
        };
        own.follow(oracle, &Step::default(), &Step::default());
        own
    }

    /// The oracle has had the step, which is without the waivers.
    pub fn follow(&mut self, oracle: &Oracle, step: &Step, inverse: &Step) {
        let (done, mut back) = (writes_of(step), Vec::new());
        for (expects, undos) in &mut self.undos {
            let is_done = |it: &mut Write| done.iter().any(|own| own.may_be(it));
            back.extend(undos.extract_if(.., is_done).map(|it| (expects.clone(), it)));
        }
        self.undos.push((step.expectations().cloned().collect(), writes_of(inverse)));
        let (mut were_delivered, mut ended) = (Vec::new(), Vec::new());
        for (header, story) in &mut self.all {
            let is_rewritten = self.rewritten.iter().any(|it| it.holds(header.family, header.dst));
            let is_taken_back = back.iter().any(|(expects, write)| {
                expects.iter().any(|it| it.matching.holds(header))
                    && (is_rewritten || write.bears_on(header))
            });
            let ends = oracle
                .ends_from(header, &Vec::from_iter(oracle.network().switches().map(|it| it.0)));
            let is_bridged =
                |it| self.bridge.is_some() && oracle.route_of(it, header) == self.bridge;
            let is_delivered = ends.iter().any(|it| it.1 == End::Delivered && !is_bridged(it.0));
            were_delivered.push(story.is_delivered);
            story.follow(header, step, oracle.all_findings_of(header), is_delivered);
            if were_delivered.last() == Some(&true)
                && !step.expectations().any(|it| it.matching.holds(header))
            {
                ended.push(*header);
            }
            // A missing route is meant only while it counts, so a prefix that comes back may begin afresh.
            let is_back =
                story.lacks_a_route && is_delivered && were_delivered.last() == Some(&false);
            // A translation of an address that no switch had is a new one, which warns of a dead target.
            let is_new = story.is_routed_nowhere
                && translates(step, header)
                && !step.expectations().any(|it| it.matching.holds(header));
            for (finding, due) in &mut story.findings {
                if is_taken_back || is_back && finding.kind == Kind::BlackHole {
                    *due = Due::Either.max(*due);
                } else if is_new && finding.kind == Kind::BlackHole {
                    *due = Due::Mild.max(*due);
                }
            }
            if is_taken_back && !is_delivered {
                story.owed = Due::Either.max(story.owed);
            }
            let stands = self.undos.iter().any(|(expects, undos)| {
                expects.iter().any(|it| it.matching.holds(header))
                    && undos.iter().any(|it| is_rewritten || it.bears_on(header))
            });
            let mistakes = story.findings.iter().filter(|it| *it.1 > Due::No);
            let kinds = BTreeSet::from_iter(mistakes.map(|it| it.0.kind));
            story.hidden.retain(|it| stands && kinds.contains(&it.kind));
            story.lacks_a_route = ends.iter().any(|it| it.1 == End::NoRoute);
            story.is_routed_nowhere =
                oracle.network().switches().all(|it| oracle.route_of(it.0, header).is_none());
        }
        // An address that is no longer delivered at all is owed, even if it is only denied.
        let used = self.all.iter().filter(|it| it.1.is_delivered).map(|it| Key::of(it.0));
        let used = BTreeSet::from_iter(used);
        for header in ended.iter().filter(|it| !used.contains(&Key::of(it))) {
            self.all.get_mut(header).unwrap().owed = Due::Yes;
        }
    }

    /// A waiver for just a lost prefix may retire it.
    pub fn note_waiver(&mut self, waiver: &Expect) {
        for (_, story) in self.all.iter_mut().filter(|it| waiver.matching.holds(it.0)) {
            story.owed = story.owed.min(Due::Either);
        }
    }

    pub fn due<'a>(
        &self,
        header: &Header,
        kind: Kind,
        mut waived: impl Iterator<Item = &'a Expect>,
    ) -> Due {
        match waived.any(|it| it.kind == kind && it.matching.holds(header)) {
            true => Due::No,
            false => self.all[header].due(kind),
        }
    }
}

fn translates(step: &Step, header: &Header) -> bool {
    step.ops().any(|(_, op)| {
        matches!(op, Op::SetRoute { vrf, dst, action: Action::Rewrite(own) }
            if own.set.dst.is_some() && *vrf == header.vrf && dst.holds(header.family, header.dst))
    })
}

fn writes_of(step: &Step) -> Vec<Write> {
    let ops = step.ops().map(|(switch, op)| Write::Op(switch, op.clone()));
    ops.chain(step.edits.iter().cloned().map(Write::Edit)).collect()
}

impl Write {
    /// A `clear` deletes whatever its step doesn't set again.
    fn may_be(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Op(a, Op::Clear), Self::Op(b, op)) => {
                a == b
                    && matches!(
                        op,
                        Op::DeleteRoute { .. } | Op::DeleteFilter { .. } | Op::DeleteGroup { .. }
                    )
            }
            _ => self == other,
        }
    }

    fn bears_on(&self, header: &Header) -> bool {
        let route = if let Self::Op(_, op) = self { op.route() } else { None };
        route.is_none_or(|(_, dst)| dst.holds(header.family, header.dst))
    }
}

impl Story {
    fn follow(&mut self, header: &Header, step: &Step, findings: Vec<Finding>, is_delivered: bool) {
        let is_expected =
            |kind| step.expectations().any(|it| it.kind == kind && it.matching.holds(header));
        let old = std::mem::take(&mut self.findings);
        let had_a_mistake = |kind| old.iter().any(|(it, &due)| it.kind == kind && due > Due::No);
        for finding in findings {
            let due = match (old.get(&finding), is_expected(finding.kind)) {
                (Some(&due), true) => due.min(Due::Either),
                (Some(&due), false) => due,
                // An `expect` that joins a fault which already pages excuses nothing. A loss or a loop that it
                // joins keeps a finding of its own, but these have only those of entries.
                (None, true)
                    if matches!(finding.kind, Kind::Inconsistent | Kind::Intent)
                        && had_a_mistake(finding.kind) =>
                {
                    Due::Either
                }
                (None, true) => Due::No,
                // What stands as it was expected is silent once a mistake is mended.
                (None, false) if self.hidden.contains(&finding) => Due::Either,
                (None, false) => Due::Yes,
            };
            self.findings.insert(finding, due);
        }
        self.hidden.extend(old.iter().filter(|it| *it.1 < Due::Yes).map(|it| it.0.clone()));

        let was_delivered = std::mem::replace(&mut self.is_delivered, is_delivered);
        let mut losses =
            self.findings.keys().filter(|it| matches!(it.kind, Kind::BlackHole | Kind::Loop));
        let had_a_loss = losses.clone().any(|it| old.get(it) > Some(&Due::No));
        self.owed = match (was_delivered, is_expected(Kind::BlackHole)) {
            _ if is_delivered => Due::No,
            (true, false) if losses.next().is_some() => Due::Yes,
            (true, false) => Due::Either,
            (true, true) if had_a_loss => Due::Either,
            (_, true) => self.owed.min(Due::Either),
            (false, false) => self.owed,
        };
    }

    fn due(&self, kind: Kind) -> Due {
        let wanted = if self.is_delivered { Due::Yes } else { self.owed };
        let has_a_dead_end = self.findings.keys().any(|it| it.row == Row::DeadEnd);
        let least = if has_a_dead_end { Due::Either } else { Due::Mild };
        let counts = if kind == Kind::BlackHole { wanted.max(least) } else { Due::Yes };
        let own = self.findings.iter().filter(|it| it.0.kind == kind);
        own.map(|(_, &due)| due.min(counts)).max().unwrap_or_default()
    }
}
