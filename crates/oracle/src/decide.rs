//! Compares the findings of two cuts over one block.

use crate::bdd::Bdd;
use crate::cut::Cut;
use crate::exact::Exact;
use crate::findings::{Finding, findings};
use crate::graph::Graph;
use crate::hop::{Layer, Stack};
use crate::sets::Sets;
use foldhash::HashMap;
use hopcheck_model::{
    Expect, Header, Intent, Key, KeyRange, Kind, Match, Must, Name, Prefix, VrfId,
};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// Asks for the findings at `after` that `before` lacks or, with no `before`, for all that stand.
#[derive(Clone, Copy)]
pub(crate) struct Question<'a> {
    pub before: Option<&'a Cut>,
    pub after: &'a Cut,
}

/// One new finding for each kind and intent.
#[derive(Default)]
pub(crate) struct Answer {
    pub topics: BTreeMap<(Kind, Option<Name>), (Finding, Header)>,
    pub unexpected: bool,
    /// Apart from those, an unexpected one for each intent that is about forged sources.
    pub forged: BTreeMap<Name, (Finding, Header)>,
}

impl Answer {
    pub fn merge(mut self, mut later: Answer) -> Answer {
        later.topics.append(&mut self.topics);
        later.forged.append(&mut self.forged);
        Answer { unexpected: self.unexpected || later.unexpected, ..later }
    }
}

impl<'a> Question<'a> {
    pub fn new(before: Option<&'a Cut>, after: &'a Cut) -> Self {
        Question { before, after }
    }

    /// The declared ones, and the built-in ones for these destinations. A step's own intents take effect
    /// after it has been judged.
    pub fn intents(&self, KeyRange { first, last }: KeyRange) -> Cow<'a, [Intent]> {
        let cuts = [self.before.unwrap_or(self.after), self.after];
        let length = (first.dst ^ last.dst).leading_zeros().min(first.family.width().into());
        let around = Prefix::new(first.family, first.dst, length as u8);
        let subnets = self.after.owners.overlapping((first.vrf, around));
        let sides = cuts.map(|it| (&*it.owners, &*it.network));
        let mut all = Cow::from(&*cuts[0].intents);
        if all.iter().any(|it| it.must == Must::Uplinks) {
            let unowned = unowned(self.after, (first.vrf, around));
            let own = all.to_mut().iter_mut().filter(|it| it.must == Must::Uplinks);
            own.for_each(|it| it.except.extend(&unowned));
        }
        subnets.filter_map(|it| Intent::of_owners(sides, it)).for_each(|it| all.to_mut().push(it));
        all
    }

    /// The one that a finding of this header names.
    pub fn intent(&self, id: Option<&Name>, header: &Header) -> Option<Intent> {
        let (id, key) = (id?, Key::of(header));
        self.intents(KeyRange { first: key, last: key }).iter().find(|it| it.id == *id).cloned()
    }

    /// Each finding with the headers for which it is asked for. A set may yet prove empty.
    fn findings(&self, sets: &mut Sets, first: Stack) -> Vec<(Finding, Bdd)> {
        let intents = &self.intents(sets.block.range);
        let is_audit = self.before.is_none();
        let mut of = |cut| findings(&Graph::new(cut, sets, first.clone()), sets, intents, is_audit);
        let (before, after) = (self.before.map(&mut of), of(self.after));
        let wanted = sets.any(before.iter().chain([&after]).map(|it| it.wanted));
        let old: HashMap<Finding, Bdd> = before.into_iter().flat_map(|it| it.all).collect();
        let mut new = after.all;
        for (finding, headers) in &mut new {
            *headers = sets.minus(*headers, old.get(finding).copied().unwrap_or(Bdd::FALSE));
            if finding.needs_a_wanted_header() {
                *headers = sets.and(*headers, wanted);
            }
        }
        new.retain(|(_, headers)| !headers.is_empty());
        new
    }

    fn in_block(&self, sets: &mut Sets) -> Vec<(Finding, Bdd)> {
        let first = Layer::first(&sets.block);
        self.findings(sets, first)
    }

    /// Needs no symbolic work, since every set is then all or nothing.
    pub fn for_header(&self, header: &Header) -> Vec<Finding> {
        let findings = self.findings(&mut Sets::of_one(header), [Layer::constant(header)].into());
        assert!(findings.iter().all(|&(_, headers)| headers == Bdd::TRUE));
        findings.into_iter().map(|(finding, _)| finding).collect()
    }

    /// What the header has after the step, new or not, and wanted or not.
    pub fn all_for_header(&self, header: &Header) -> Vec<Finding> {
        let sets = &mut Sets::of_one(header);
        let graph = Graph::new(self.after, sets, [Layer::constant(header)].into());
        let intents = Question::new(None, self.after).intents(sets.block.range);
        findings(&graph, sets, &intents, false).all.into_iter().map(|it| it.0).collect()
    }

    /// The findings that `keep` accepts, each with one of its headers.
    pub fn list(
        &self,
        sets: &mut Sets,
        exact: &mut Exact,
        keep: impl Fn(&Finding) -> bool,
    ) -> Vec<(Finding, Header)> {
        let mut findings = self.in_block(sets);
        findings.retain(|(finding, _)| keep(finding));
        let examples = findings.into_iter().map(|(it, set)| Some((it, sets.example(set, exact)?)));
        examples.flatten().collect()
    }

    pub fn answer(
        &self,
        sets: &mut Sets,
        exact: &mut Exact,
        expect: &[&Expect],
        forged: &BTreeSet<&Name>,
    ) -> Answer {
        let findings = self.in_block(sets);
        let mut answer = Answer::default();
        for (finding, mut headers) in findings {
            let covers = |it: &&&Expect| {
                it.kind == finding.kind && (it.intent.is_none() || it.intent == finding.intent)
            };
            let doubted = finding.intent.as_ref().filter(|it| forged.contains(it));
            if !answer.unexpected || doubted.is_some() {
                let meant =
                    sets.first_match(expect.iter().filter(covers).map(|it| (it.matching, true)));
                let unmeant = sets.minus(headers, meant);
                let example = sets.example(unmeant, exact);
                if let Some(id) = doubted {
                    answer.forged.extend(example.map(|it| (id.clone(), (finding.clone(), it))));
                    headers = sets.and(headers, meant);
                } else {
                    answer.unexpected = example.is_some();
                }
            }
            let topic = (finding.kind, finding.intent.clone());
            if !answer.topics.contains_key(&topic)
                && let Some(header) = sets.example(headers, exact)
            {
                answer.topics.insert(topic, (finding, header));
            }
        }
        answer
    }
}

/// The parts of a prefix that have no owner.
fn unowned(cut: &Cut, (vrf, dst): (VrfId, Prefix)) -> Vec<Match> {
    let whole = Match::route(vrf, dst);
    match cut.owners.owned_in(&cut.network, (vrf, dst)).next() {
        None => vec![whole],
        Some(widest) if widest.covers(&whole) => Vec::new(),
        Some(_) => [dst.bits(), dst.last()]
            .into_iter()
            .flat_map(|it| unowned(cut, (vrf, Prefix::new(dst.family(), it, dst.length() + 1))))
            .collect(),
    }
}
