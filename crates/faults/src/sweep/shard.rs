//! Sweeps one shard: goes through the steps since the last sweep, and then audits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{
    Edit, Expect, Footprint, Header, Key, KeyRange, Match, Moment, Network, Position, Scope,
    SwitchId, VrfId,
};

use super::acceptance::{Acceptances, Expectation, corners, header_in};
use super::audits::{self, Agenda, Gain};
use super::claims::{Claims, ClaimsReader, Handling, diverts};
use super::debts::{Accepted, Debts, Demand, Headers, Owed, fields_of, tidy};
use super::deliveries::{Nominations, Said};
use super::denials::{self, Denials};
use super::leaks::Leaks;
use super::moves::{Moves, Survey, Switches};
use super::owing::{Account, Occasion};
use super::ranges::{RangeMap, destinations, difference, intersection, outside, union};
use super::shuts::shut_by;
use super::supply::{Source, Supplier, Unsupplied, Window};
use super::unseen::{self, Unseen};
use super::{Sweep, Swept, Witnessed, hidden, payment};
use crate::moments::moment_of;

/// An audit has one witness for each root cause. If that was expected, the next audit shows
/// another. Whatever is left after so many counts as unexpected.
const MOST_AUDITS: usize = 6;
/// So many headers are followed for what a step lost everywhere. So many of the newest witnesses of
/// filters are tried on as many rewritten destinations.
const MOST_DERIVED: usize = 8;

/// What the steps since the last sweep have done.
#[derive(Default)]
struct Past {
    account: Account,
    nominations: Nominations,
    unseen: Vec<Unseen>,
    denials: Denials,
    /// Those of the verdicts, and the like for each filter that their steps altered.
    witnesses: Vec<Witnessed>,
    /// Those of them that a filter tells from the other headers of their destinations.
    filtered: Vec<Witnessed>,
    /// What each step moved that brought a black hole or a loop.
    harmed: Vec<Scope>,
    expectations: Vec<Expectation>,
    /// What a switch has come to claim, and what it had claimed before but lost for a while.
    gained: RangeMap<Arc<Moment>>,
    interrupted: RangeMap<()>,
    /// Where a filter has stopped diverting packets.
    undiverted: Vec<(Arc<Moment>, SwitchId, Match)>,
    /// Where routes were altered, and where anything may have been.
    rerouted: Vec<KeyRange>,
    touched: Vec<KeyRange>,
}

pub(super) async fn sweep(
    sweep: &Sweep,
    source: &mut Source<'_, impl Supplier>,
) -> Result<Swept, Unsupplied> {
    let (from, own) = (sweep.debts.swept, Scope::from(source.assignment.range));
    let window = source.window(from, sweep.at, sweep.targets()).await?;
    let mut engine = source.engine(own.clone(), sweep.at, &Window::default()).await?;
    let network = &source.open(own.clone(), sweep.at).await?.network;
    let in_vrf = |(vrf, _)| destinations(&Match { vrf: Some(vrf), ..Match::ANY }, network);
    let scope = intersection(&own, &union(&Vec::from_iter(network.vrfs().map(in_vrf))));
    let mut claims = ClaimsReader::new(network.clone(), scope.clone());
    source.read(&mut claims).await?;
    let mut claims = claims.finish();

    let mut past = Past::read(sweep, source, &window, (&BTreeMap::new(), &claims)).await?;
    let nominations = std::mem::take(&mut past.nominations);
    let said = nominations.ask((sweep, &window), source, (&mut engine, &claims), &scope).await?;
    if !said.is_empty() {
        past = Past::read(sweep, source, &window, (&said, &claims)).await?;
    }
    past.expectations.iter_mut().for_each(|it| it.extend_to(&claims.rewritten, network));
    past.translate_witnesses(&claims, &sweep.debts.accepted);

    let claimed = union(claims.by_switch.values());
    let (hidden, unused) = std::mem::take(&mut past.account.hidden).close();
    let summaries = unused.values().flatten().map(hidden::route_over);
    let asked = past.account.claims_to_read(summaries, &claimed);
    let all_claimed = union([&claimed, &claimed_in(source, asked, sweep.at).await?]);
    let repaid = past.account.owed_or_repaid(KeyRange::ALL);
    let given_up = past.account.given_up();
    past.denials.note_waived(std::mem::take(&mut past.account.waived));
    past.account.check_conditions(&all_claimed);
    if !sweep.debts.is_exact && from > Position(0) {
        let since =
            Moment { position: from, or_before: true, unix_ms: sweep.now_ms, ..Moment::default() };
        past.account.pause_diverted(&claims, since, network);
    }
    past.account.settle(&mut engine, &claims, sweep.now_ms);
    let gains = past.gains(&claims, &claimed, network);
    let (since_restore, owed) = (past.account.since_restore.take(), past.account.close());
    // Nothing is due in a removed VRF, and no route to a loopback that is gone, until those are back.
    let (owed, dormant) = split(&owed, |it| match it.demand {
        Demand::RouteOn(_) => intersection(&it.scope(), &claimed),
        Demand::Delivery(_) => intersection(&it.scope(), &scope),
    });
    // What its own switch has again but denies stays owed, yet its losses are no longer that step's.
    let (behind_denies, owed) = split(&owed, |it| {
        let own = it.switch.as_ref().and_then(|it| claims.by_switch.get(&network.switch_id(it)?));
        own.map(|own| difference(&intersection(&it.scope(), own), &claims.diverted))
            .unwrap_or_default()
    });
    let denied = past
        .denials
        .close(source, (&window, &sweep.debts), (&claims, &claimed), &past.gained)
        .await?;
    let fenced = behind_denies.iter().filter(|it| it.retired_by.is_empty()).map(Owed::headers);
    let fenced = Vec::from_iter(fenced.chain(denied.iter().cloned()));
    claims.fragile_matches.extend(fenced.iter().flat_map(|it| it.matches_in(&scope)));

    let (mut accepted, mut suspended) =
        (sweep.debts.accepted.clone(), sweep.debts.suspended.clone());
    let sets = accepted.iter_mut().map(|it| &mut it.headers);
    for Headers { within, .. } in sets.chain(suspended.iter_mut().map(|it| &mut it.headers)) {
        *within = intersection(within, &own);
    }
    let lapsed = sweep.debts.lapsed.iter().filter_map(|it| it.within(&scope));
    let old = (tidy(accepted), suspended, lapsed.collect());
    let unpaid = Vec::from_iter(owed.iter().filter(|it| it.retired_by.is_empty()).map(Owed::scope));
    let wanted =
        union(unpaid.iter().chain([&claims.fragile]).chain(fenced.iter().map(|it| &it.within)));
    let unwanted = hidden::unwanted(&unused, (&claims, &all_claimed), &wanted, network);
    let mut acceptances =
        Acceptances::new((&window, from), old, past.expectations, &past.witnesses, wanted);
    acceptances.recall(&sweep.debts, &own);
    let (rerouted, touched) =
        (past.rerouted.into_iter().collect(), past.touched.into_iter().collect());
    acceptances.update(source, &rerouted, &touched).await?;
    let retracted = owed.iter().filter(|it| sweep.retractions.contains(&it.since.position));
    acceptances.end_provisional(&claimed, &union(&Vec::from_iter(retracted.map(Owed::scope))));
    let excused = acceptances.review_lapses(sweep, source).await?;

    let mut audits_left = MOST_AUDITS;
    let findings = loop {
        acceptances.end_shuts(|link| claims.is_live(link, network));
        let accepted = tidy(acceptances.current.iter().chain(&excused).cloned());
        let agenda = Agenda {
            scope: &scope,
            claims: &claims,
            owed: &owed,
            fenced: &fenced,
            gains: &gains,
            harmed: &past.harmed,
            watches: &sweep.watches,
            waivers: &sweep.waivers,
            accepted: &accepted,
            unwanted: &unwanted,
        };
        let findings = audits::audit(&mut engine, &agenda);
        audits_left -= 1;
        let shown = findings.standing.iter().chain(&findings.waived);
        let shown = shown.filter_map(|it| it.witness.header.resolve(network)).collect();
        if audits_left == 0 || !acceptances.explain(source, shown).await? {
            break findings;
        }
    };

    let owed = owed.into_iter().enumerate().flat_map(|(index, it)| {
        match findings.harmless.contains(&index) {
            true => payment::unpaid(&mut engine, it, &claims),
            false => vec![it],
        }
    });
    let owed = owed.chain(dormant).chain(behind_denies).collect();
    // A loop has another cause while it is overlapped.
    acceptances.lapsed.retain(|it| {
        findings.counted.contains(&it.cause) || it.is_overlapped_by(&acceptances.suspended)
    });
    let [present, removed] = [intersection, difference]
        .map(|cut| tidy(acceptances.current.iter().map(|it| it.cut(|own| cut(own, &scope)))));
    let accepted =
        tidy(audits::lasting(&mut engine, present, &findings.counted).into_iter().chain(removed));
    let mut provisional = tidy(acceptances.provisional);
    provisional.retain(|it| accepted.binary_search_by(|own| own.cause.cmp(&it.cause)).is_ok());
    let losing = denials::losing(findings.standing.iter().chain(&findings.waived), network);
    let losing = intersection(&losing, &scope);
    // A witness that is left out may have shown a mistake inside an expected fault.
    let is_unsure = sweep.verdicts.is_cut_short && !accepted.is_empty()
        || sweep.has_lost_a_lapse
        || acceptances.is_unsure
        || said.values().any(|it| !it.lost.unknown.ranges().is_empty());
    let vrfs = (0..network.vrf_slots() as u32).map(|it| network.vrf_name(VrfId(it)).clone());
    Ok(Swept {
        debts: Debts {
            load: sweep.debts.load,
            swept: sweep.at,
            swept_ms: sweep.now_ms,
            vrfs: vrfs.collect(),
            owed,
            is_exact: true,
            repaid,
            given_up,
            unseen: past.unseen,
            hidden,
            unused,
            accepted,
            provisional,
            strays: acceptances.strays.into_iter().collect(),
            suspended: acceptances.suspended,
            lapsed: acceptances.lapsed,
            denied: denials::within(denied, &losing),
            losing,
            adopted_ms: sweep.debts.adopted_ms,
            outdated: sweep.debts.outdated.clone(),
            since_restore,
            unread: None,
        },
        found: findings.found,
        standing: findings.standing,
        watched: findings.watched,
        broken: Vec::new(),
        too_complex: findings.too_complex.into_iter().collect(),
        has_gap: sweep.has_gap,
        is_unsure,
        grown: findings.grown,
    })
}

/// Cuts each debt into a part, and the rest.
fn split(all: &[Owed], part_of: impl Fn(&Owed) -> Scope) -> (Vec<Owed>, Vec<Owed>) {
    let (mut parts, mut rest) = (Vec::new(), Vec::new());
    for owed in all {
        let part = part_of(owed);
        parts.extend(owed.within(&part));
        rest.extend(owed.within(&difference(&owed.scope(), &part)));
    }
    (parts, rest)
}

/// What any switch claims in a scope, which may lie outside the shard.
async fn claimed_in(
    source: &mut Source<'_, impl Supplier>,
    scope: Scope,
    at: Position,
) -> Result<Scope, Unsupplied> {
    if scope.ranges().is_empty() {
        return Ok(scope);
    }
    let mut claims = ClaimsReader::new(source.open(scope.clone(), at).await?.network, scope);
    source.read(&mut claims).await?;
    Ok(union(claims.finish().by_switch.values()))
}

impl Past {
    async fn read(
        sweep: &Sweep,
        source: &mut Source<'_, impl Supplier>,
        window: &Window,
        (said, claims): (&BTreeMap<Position, Said>, &Claims),
    ) -> Result<Self, Unsupplied> {
        let (debts, scope) = (&sweep.debts, Scope::from(source.assignment.range));
        let mut past = Past { account: Account::open(debts, &scope), ..Past::default() };
        (past.denials, past.unseen) = (Denials::after(debts), debts.unseen.clone());
        let owed = debts.owed.iter().flat_map(|it| &it.parts);
        owed.for_each(|part| past.interrupted.insert(part.range(), ()));
        let leaks = Leaks::new(sweep, (said, claims), &scope);
        let mut switches = switches(sweep, source, window, leaks.scope()).await?;
        let (mut retiring, no_news) = (Vec::from_iter(&sweep.retiring), Said::default());
        past.account.catch_up(&switches.network);
        for placed in window.steps() {
            let (position, step) = (placed.position, &*placed.step);
            for waiver in retiring.extract_if(.., |it| it.after < position) {
                past.account.handle_waiver(&waiver.expect, &switches.network);
            }
            let expects = sweep.own_expects(position, step);
            let mut moves = switches.apply(step, !expects.is_empty());
            let leaked = leaks.split(&mut moves);
            let occasion = Occasion {
                moment: moment_of(&placed, &switches.network, sweep.now_ms).into(),
                step,
                expects: &expects,
                is_a_retraction: sweep.retractions.contains(&position),
                said: said.get(&position).unwrap_or(&no_news),
                may_have_lost: sweep.verdicts.may_have_lost(position),
                witness: sweep.verdicts.loss_at(position),
                network: &switches.network,
                local: &switches.local,
            };
            past.account.handle_step(&occasion, &moves);
            past.account.handle_leaked(&occasion, &leaked);
            if occasion.may_have_lost {
                past.denials.note_loss(step.footprint());
            }
            past.denials.note_moves(position, &moves, occasion.network);
            past.note_moves(&occasion.moment, &moves);
            let is_harmful = sweep.verdicts.is_harmful(position);
            past.nominations.note(&occasion, &moves, is_harmful);
            past.harmed.extend(is_harmful.then(|| moves.destinations(occasion.network)));
            sweep.verdicts.shown_at(position).for_each(|it| past.note_witness(it, &moves));
            past.note_losses(position, occasion.said);
            let is_broad = past.note_footprint(step.footprint());
            past.note_expects(position, &occasion, (&moves, is_broad), &scope);
            unseen::follow(&mut past.unseen, (position, step), occasion.network);
            switches.declare(step);
        }
        for waiver in retiring.into_iter().filter(|it| it.after <= sweep.at) {
            past.account.handle_waiver(&waiver.expect, &switches.network);
        }
        Ok(past)
    }

    fn note_moves(&mut self, moment: &Arc<Moment>, moves: &Moves) {
        for it in &moves.routes {
            self.rerouted.extend(it.is_rerouted.then_some(it.range));
            let claims = [it.before, it.after]
                .map(|it| it.is_some_and(|it| it.handling == Handling::Claims));
            if claims == [true, false] {
                self.interrupted.insert(it.range, ());
            } else if claims == [false, true] {
                let known = self.interrupted.within(it.range).map(|(part, _)| part).collect();
                for part in outside(it.range, &known) {
                    self.gained.insert(part, moment.clone());
                }
            }
        }
        for it in &moves.filters {
            let is_replaced = |old| it.after.as_ref().is_none_or(|(new, _)| new != old);
            let old = it.before.iter().filter(|(old, _)| diverts(old) && is_replaced(old));
            self.undiverted.extend(old.map(|(old, _)| (moment.clone(), it.switch, old.matching)));
        }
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

    /// The header that speaks for a class may be one that a firewall never let in.
    fn note_losses(&mut self, position: Position, said: &Said) {
        let narrow = said.lost.found.iter().filter(|it| *it.0 != Match::ANY);
        let headers = narrow.flat_map(|(&fields, within)| {
            let own =
                move |&range: &KeyRange| header_in(&Headers::new(fields, range.into()), range);
            within.ranges().iter().filter_map(own)
        });
        let shown =
            headers.take(MOST_DERIVED).map(|header| Witnessed { position, header, lost: None });
        self.witnesses.extend(shown);
    }

    /// A filter may also have harmed what is translated to its destinations, where a fault is expected.
    fn translate_witnesses(&mut self, claims: &Claims, accepted: &[Accepted]) {
        if self.filtered.is_empty() {
            return;
        }
        let expected = self.expectations.iter().flat_map(|it| &it.moved).map(|it| &it.within);
        let meant = union(accepted.iter().map(|it| &it.headers.within).chain(expected));
        let own = claims.rewriting.iter().filter_map(|&it| meant.within(it).next());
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
        scope: &Scope,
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
            let owed = ranges.flat_map(|&it| self.account.due(it)).collect();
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

    /// Oldest first.
    fn gains(&self, claims: &Claims, claimed: &Scope, network: &Network) -> Vec<Gain> {
        let mut by_step = BTreeMap::<Position, (&Moment, Vec<KeyRange>)>::new();
        let routed =
            self.gained.iter().map(|(range, since)| (since, claimed.within(*range).collect()));
        let filtered = self.undiverted.iter().filter_map(|(since, switch, matching)| {
            let own = claims.by_switch.get(switch)?;
            Some((since, intersection(own, &destinations(matching, network))))
        });
        for (since, scope) in routed.chain(filtered) {
            by_step.entry(since.position).or_insert((since, Vec::new())).1.extend(scope.ranges());
        }
        let gain = |(since, ranges): (&Moment, Vec<_>)| Gain {
            since: since.clone(),
            scope: ranges.into_iter().collect(),
        };
        by_step.into_values().map(gain).collect()
    }
}

/// The switches that the steps concern, as they were before those.
async fn switches(
    sweep: &Sweep,
    source: &mut Source<'_, impl Supplier>,
    window: &Window,
    scope: Scope,
) -> Result<Switches, Unsupplied> {
    let from = sweep.debts.swept;
    // Its rules are left unread: only the network tells which of them the steps concern.
    let network = Network::clone(&*source.open(Scope::default(), from).await?.network);
    let mut survey = Survey::new(network.clone());
    let retirements = sweep.debts.owed.iter().flat_map(|it| &it.retired_by);
    let retiring = retirements.filter_map(|it| network.past_switch_id(&it.switch));
    retiring.for_each(|switch| survey.watch_closely(switch));
    let mut has_steps = false;
    for placed in window.steps() {
        survey.note(&placed.step, !sweep.own_expects(placed.position, &placed.step).is_empty());
        has_steps = true;
    }
    let wanted = intersection(&survey.scope(), &scope);
    let mut switches = Switches::new(network, scope, survey);
    if has_steps {
        source.open(wanted, from).await?;
        source.read(&mut switches).await?;
    }
    Ok(switches)
}
