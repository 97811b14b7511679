//! Sweeps one shard: goes through the steps since the last sweep, and then audits.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_engine::FieldSets;
use hopcheck_model::{KeyRange, Match, Moment, Network, Position, Scope, SwitchId, VrfId};

use super::audits::{Agenda, Gain};
use super::claims::{Claims, ClaimsReader, Handling, diverts};
use super::deliveries::{self, Answers, Nominations, Said};
use super::expected::{self, Audited};
use super::leaks::Leaks;
use super::moves::{Moves, Survey, Switches};
use super::owed::{Demand, Ending, Owed, joined};
use super::owing::{Account, Occasion};
use super::ranges::{RangeMap, destinations, difference, intersection, outside, union};
use super::supply::{Source, Supplier, Unsupplied, Window};
use super::unseen::{self, Unseen};
use super::{Debts, Sweep, Swept, hidden};
use crate::moments::moment_of;

/// What the steps since the last sweep have done.
#[derive(Default)]
struct Past {
    account: Account,
    nominations: Nominations,
    unseen: Vec<Unseen>,
    /// What each step moved that brought a black hole or a loop.
    harmed: Vec<Scope>,
    /// What a switch has come to claim, and what it had claimed before but lost for a while.
    gained: RangeMap<Arc<Moment>>,
    interrupted: RangeMap<()>,
    /// Where a filter has stopped diverting packets.
    undiverted: Vec<(Arc<Moment>, SwitchId, Match)>,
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
    let claims = claims.finish();

    let now = (&claims, &**network);
    let mut past = Past::read(sweep, source, &window, <_>::default(), now).await?;
    let nominations = std::mem::take(&mut past.nominations);
    let Answers { by_step, sets, is_unsure: is_in_doubt } =
        nominations.ask((sweep, &window), source, (&mut engine, &claims), &scope).await?;
    if !by_step.is_empty() {
        past = Past::read(sweep, source, &window, (by_step, sets), now).await?;
    }

    let claimed = union(claims.by_switch.values());
    let (hidden, unused) = std::mem::take(&mut past.account.hidden).close();
    let summaries = unused.values().flatten().map(hidden::route_over);
    let asked = past.account.claims_to_read(summaries, &claimed);
    let all_claimed = union([&claimed, &claimed_in(source, asked, sweep.at).await?]);
    let repaid = past.account.owed_or_repaid(KeyRange::ALL);
    let given_up = past.account.given_up();
    past.account.check_conditions(&all_claimed);
    past.account.settle(&mut engine, &claims);
    let gains = past.gains(&claims, &claimed, network);
    let (retired, owed) = (std::mem::take(&mut past.account.retired), past.account.close());
    // Nothing is due in a removed VRF, and no route to a loopback that is gone, until those are back.
    let (owed, dormant) = split(&owed, |it| match it.demand {
        Demand::RouteOn(_) => intersection(&it.scope(), &claimed),
        Demand::Delivery(_) => intersection(&it.scope(), &scope),
    });
    // What its own switch has again but denies stays owed, yet its losses are no longer that step's.
    let (behind_denies, owed) = split(&owed, |it| {
        let own = it.switch.as_ref().and_then(|it| claims.by_switch.get(&network.switch_id(it)?));
        match (it.ending, own) {
            (Ending::Lost, None) => Scope::default(),
            (Ending::Lost, Some(own)) => {
                difference(&intersection(&it.scope(), own), &claims.diverted)
            }
            _ => it.scope(),
        }
    });
    let fenced = behind_denies.iter().filter(|it| it.is_due() || it.ending == Ending::Waived);
    let fenced = Vec::from_iter(fenced.map(Owed::headers));

    let unpaid = Vec::from_iter(owed.iter().filter(|it| it.is_due()).map(Owed::scope));
    let wanted =
        union(unpaid.iter().chain([&claims.fragile]).chain(fenced.iter().map(|it| &it.within)));
    let unwanted = hidden::unwanted(&unused, (&claims, &all_claimed), &wanted, network);
    let agenda = Agenda {
        scope: &scope,
        claims: &claims,
        owed: &owed,
        fenced: &fenced,
        gains: &gains,
        harmed: &past.harmed,
        watches: &sweep.watches,
        waivers: &sweep.waivers,
        excuses: &[],
        unwanted: &unwanted,
    };
    let Audited { findings, excuses, is_unsure } =
        expected::audit((sweep, &window), source, &mut engine, &agenda, &wanted).await?;

    let owed = owed.into_iter().enumerate().filter(|it| !findings.harmless.contains(&it.0));
    let owed = owed.map(|it| it.1).chain(dormant).chain(behind_denies).collect();
    let owed = joined(owed);
    let losing = deliveries::losing(findings.standing.iter().chain(&findings.waived), network);
    let losing = intersection(&losing, &scope);
    let vrfs = (0..network.vrf_slots() as u32).map(|it| network.vrf_name(VrfId(it)).clone());
    let debts = Debts {
        load: sweep.debts.load,
        swept: sweep.at,
        swept_ms: sweep.now_ms,
        vrfs: vrfs.collect(),
        owed,
        is_exact: true,
        has_shuts: true,
        repaid,
        given_up,
        unseen: past.unseen,
        hidden,
        unused,
        losing,
        excuses,
        ..Debts::default()
    };
    Ok(Swept {
        debts,
        found: findings.found,
        standing: findings.standing,
        watched: findings.watched,
        broken: Vec::new(),
        too_complex: findings.too_complex.into_iter().collect(),
        has_gap: sweep.has_gap,
        is_unsure: is_unsure || is_in_doubt,
        grown: findings.grown,
        retired,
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
        (said, sets): (BTreeMap<Position, Said>, FieldSets),
        now @ (claims, _): (&Claims, &Network),
    ) -> Result<Self, Unsupplied> {
        let (debts, scope) = (&sweep.debts, Scope::from(source.assignment.range));
        let (account, unseen) = (Account::open(debts, &scope, sets, now), debts.unseen.clone());
        let mut past = Past { account, unseen, ..Past::default() };
        let owed = debts.owed.iter().flat_map(|it| &it.parts);
        owed.for_each(|part| past.interrupted.insert(part.range(), ()));
        let leaks = Leaks::new(sweep, (&said, claims), &scope);
        let mut switches = switches(sweep, source, window, leaks.scope()).await?;
        let (mut retiring, no_news) = (Vec::from_iter(&sweep.retiring), Said::default());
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
            past.note_moves(&occasion.moment, &moves);
            let is_harmful = sweep.verdicts.is_harmful(position);
            past.nominations.note(&occasion, &moves, is_harmful);
            past.harmed.extend(is_harmful.then(|| moves.destinations(occasion.network)));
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
