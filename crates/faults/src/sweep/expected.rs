//! Notes what the steps since the last sweep expected, and audits a shard with that excused.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{Edit, Expect, Footprint, Header, Key, KeyRange, Match, Position, Scope};

use super::acceptance::{Acceptances, Expectation, corners};
use super::accepted::{Accepted, tidy};
use super::audits::{self, Agenda, Findings};
use super::claims::Claims;
use super::headers::{Headers, fields_of};
use super::moves::Moves;
use super::owed::Owed;
use super::owing::{Account, Occasion};
use super::ranges::{destinations, difference, intersection, union};
use super::shuts::shut_by;
use super::supply::{Source, Supplier, Unsupplied, Window};
use super::{Debts, Sweep, Witnessed};

/// An audit has one witness for each root cause. If that was expected, the next audit shows
/// another. Whatever is left after so many counts as unexpected.
const MOST_AUDITS: usize = 6;
/// So many headers are followed for what a step lost everywhere. So many of the newest witnesses of
/// filters are tried on as many rewritten destinations.
const MOST_DERIVED: usize = 8;

#[derive(Default)]
pub(super) struct Expected {
    /// Those of the verdicts, and the like for each filter that their steps altered.
    witnesses: Vec<Witnessed>,
    /// Those of them that a filter tells from the other headers of their destinations.
    filtered: Vec<Witnessed>,
    expectations: Vec<Expectation>,
    /// Where routes were altered, and where anything may have been.
    rerouted: Vec<KeyRange>,
    touched: Vec<KeyRange>,
}

pub(super) struct Audited {
    pub findings: Findings,
    /// Only with what is accepted.
    pub debts: Debts,
    pub is_unsure: bool,
}

impl Expected {
    /// The account has had the step.
    pub fn note_step(
        &mut self,
        sweep: &Sweep,
        occasion: &Occasion,
        moves: &Moves,
        (account, scope): (&Account, &Scope),
    ) {
        let position = occasion.moment.position;
        self.rerouted.extend(moves.routes.iter().filter(|it| it.is_rerouted).map(|it| it.range));
        sweep.verdicts.shown_at(position).for_each(|it| self.note_witness(it, moves));
        let is_broad = self.note_footprint(occasion.step.footprint());
        self.note_expects(position, occasion, (moves, is_broad), (account, scope));
    }

    /// Fills in what the agenda accepts. What is `wanted` counts even if nothing delivers it.
    pub async fn audit(
        mut self,
        (sweep, window): (&Sweep, &Window),
        source: &mut Source<'_, impl Supplier>,
        engine: &mut Engine,
        agenda: &Agenda<'_>,
        (wanted, claimed): (Scope, &Scope),
    ) -> Result<Audited, Unsupplied> {
        let Agenda { scope, claims, owed, .. } = *agenda;
        let own = Scope::from(source.assignment.range);
        let network = &engine.network().clone();
        self.expectations.iter_mut().for_each(|it| it.extend_to(&claims.rewritten, network));
        self.translate_witnesses(claims, &sweep.debts.accepted);

        let (mut accepted, mut suspended) =
            (sweep.debts.accepted.clone(), sweep.debts.suspended.clone());
        let sets = accepted.iter_mut().map(|it| &mut it.headers);
        for Headers { within, .. } in sets.chain(suspended.iter_mut().map(|it| &mut it.headers)) {
            *within = intersection(within, &own);
        }
        let lapsed = sweep.debts.lapsed.iter().filter_map(|it| it.within(scope));
        let old = (tidy(accepted), suspended, lapsed.collect());
        let steps = (window, sweep.debts.swept);
        let mut acceptances =
            Acceptances::new(steps, old, self.expectations, &self.witnesses, wanted);
        acceptances.recall(&sweep.debts, &own);
        let (rerouted, touched) =
            (self.rerouted.into_iter().collect(), self.touched.into_iter().collect());
        acceptances.update(source, &rerouted, &touched).await?;
        let retracted = owed.iter().filter(|it| sweep.retractions.contains(&it.since.position));
        acceptances.end_provisional(claimed, &union(&Vec::from_iter(retracted.map(Owed::scope))));
        let excused = acceptances.review_lapses(sweep, source).await?;

        let mut audits_left = MOST_AUDITS;
        let findings = loop {
            acceptances.end_shuts(|link| claims.is_live(link, network));
            let accepted = tidy(acceptances.current.iter().chain(&excused).cloned());
            let findings = audits::audit(engine, &Agenda { accepted: &accepted, ..*agenda });
            audits_left -= 1;
            let shown = findings.standing.iter().chain(&findings.waived);
            let shown = shown.filter_map(|it| it.witness.header.resolve(network)).collect();
            if audits_left == 0 || !acceptances.explain(source, shown).await? {
                break findings;
            }
        };

        // A loop has another cause while it is overlapped.
        acceptances.lapsed.retain(|it| {
            findings.counted.contains(&it.cause) || it.is_overlapped_by(&acceptances.suspended)
        });
        let [present, removed] = [intersection, difference]
            .map(|cut| tidy(acceptances.current.iter().map(|it| it.cut(|own| cut(own, scope)))));
        let accepted =
            tidy(audits::lasting(engine, present, &findings.counted).into_iter().chain(removed));
        let mut provisional = tidy(acceptances.provisional);
        provisional.retain(|it| accepted.binary_search_by(|own| own.cause.cmp(&it.cause)).is_ok());
        // A witness that is left out may have shown a mistake inside an expected fault.
        let is_unsure = sweep.verdicts.is_cut_short && !accepted.is_empty()
            || sweep.has_lost_a_lapse
            || acceptances.is_unsure;
        let debts = Debts {
            accepted,
            provisional,
            strays: acceptances.strays.into_iter().collect(),
            suspended: acceptances.suspended,
            lapsed: acceptances.lapsed,
            ..Debts::default()
        };
        Ok(Audited { findings, debts, is_unsure })
    }

    /// A verdict shows one header, but each filter of its step may have harmed others.
    fn note_witness(&mut self, shown: &Witnessed, moves: &Moves) {
        let others = BTreeSet::from_iter(moves.matches().flat_map(|it| corners(it, &shown.header)));
        let all = others.iter().map(|&header| Witnessed { header, ..*shown }).chain([*shown]);
        if moves.matches().any(|it| fields_of(it) != Match::ANY) {
            self.filtered.extend(all.clone());
        }
        self.witnesses.extend(all);
    }

    /// A filter may also have harmed what is translated to its destinations, where a fault is expected.
    fn translate_witnesses(&mut self, claims: &Claims, accepted: &[Accepted]) {
        if self.filtered.is_empty() {
            return;
        }
        let expected = self.expectations.iter().flat_map(|it| &it.moved).map(|it| &it.within);
        let meant = union(accepted.iter().map(|it| &it.headers.within).chain(expected));
        let own = claims.relays.keys().filter_map(|&it| meant.within(it).next());
        let own = Vec::from_iter(own.map(|it| it.first).take(MOST_DERIVED));
        let translated = self.filtered.iter().rev().take(MOST_DERIVED).flat_map(|it| {
            own.iter().filter(|own| own.family == it.header.family).map(
                |&Key { vrf, dst, .. }| Witnessed {
                    header: Header { vrf, dst, ..it.header },
                    lost: None,
                    ..*it
                },
            )
        });
        // The newest are followed first, so the verdicts' own come after these.
        self.witnesses.splice(..0, translated);
        self.witnesses.sort_by_key(|it| it.position);
    }

    /// Says whether the step may act beyond the prefixes of its routes.
    fn note_footprint(&mut self, footprint: Footprint) -> bool {
        let Footprint::Routes(routes) = footprint else {
            self.touched = vec![KeyRange::ALL];
            return true;
        };
        self.touched.extend(routes.into_iter().map(|(vrf, dst)| KeyRange::of(vrf, dst)));
        false
    }

    fn note_expects(
        &mut self,
        position: Position,
        &Occasion { expects, network, step, .. }: &Occasion,
        (moves, is_broad): (&Moves, bool),
        (account, scope): (&Account, &Scope),
    ) {
        if expects.is_empty() {
            return;
        }
        // A new entry point moves no rule, and has findings for any destination.
        let adds_entries = |it: &Edit| {
            matches!(it, Edit::AddSwitch { .. } | Edit::AddEdgePort(..) | Edit::AddVrf { .. })
        };
        let routed = match step.edits.iter().any(adds_entries) {
            true => scope.clone(),
            false => moves.routes.iter().map(|it| it.range).collect(),
        };
        let shut = shut_by(step, network);
        for expect @ Expect { matching, .. } in expects {
            let cut = |matching: Match, to: &Scope| {
                Headers::new(matching, intersection(&destinations(&matching, network), to))
            };
            let filtered = moves.matches().filter_map(|it| matching.and(it));
            let moved =
                [cut(*matching, &routed)].into_iter().chain(filtered.map(|it| cut(it, scope)));
            let moved =
                Vec::from_iter(moved.filter(|it| !it.within.ranges().is_empty()).map(Arc::new));
            // A broad step may also move what is rewritten.
            let all = is_broad.then(|| cut(*matching, scope).within);
            let ranges = moved.iter().map(|it| &it.within).chain(&all).flat_map(Scope::ranges);
            let owed = ranges.flat_map(|&it| account.due(it)).collect();
            self.expectations.push(Expectation {
                position,
                expect: expect.clone(),
                moved,
                owed,
                is_broad,
                shut: shut.clone(),
            });
        }
    }
}
