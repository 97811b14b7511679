//! What a few switches have come to owe since the last sweep.
//!
//! A verdict pages long before a sweep has read its step, and the log may be lost in between. So the
//! leader keeps that much of the account by itself, before it pages. It holds only these switches' rules.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{Network, Op, Position, Scope, SwitchId};

use super::claims::ClaimsReader;
use super::deliveries::Said;
use super::moves::{Survey, Switches};
use super::owing::{Account, Occasion};
use super::ranges::union;
use super::{Debts, Sweep};
use crate::moments::moment_of;

/// The debts that the steps of some switches have made after `swept`. Other switches may have paid them.
pub(crate) fn debts_ahead(
    ledger: &Ledger,
    swept: Position,
    debtors: &BTreeSet<SwitchId>,
    retractions: &BTreeSet<Position>,
    now_ms: u64,
) -> Result<Debts, Error> {
    let _held = ledger.hold_history();
    let mut sweep = Sweep::new(ledger, Debts::starting_at(swept), now_ms)?;
    sweep.retractions.clone_from(retractions);
    debts_of(debtors, ledger, &sweep)
}

/// The same for a sweep's steps. The caller holds the history.
pub(super) fn debts_of(
    debtors: &BTreeSet<SwitchId>,
    ledger: &Ledger,
    sweep: &Sweep,
) -> Result<Debts, Error> {
    let steps = steps_of(debtors, ledger, sweep)?;
    let (mut switches, mut account) = (switches_before(&steps, ledger, sweep)?, Account::default());
    for placed @ Placed { position, step, .. } in &steps {
        let expects = sweep.own_expects(*position, step);
        let moves = switches.apply(step, false);
        let occasion = Occasion {
            moment: moment_of(placed, &switches.network, sweep.now_ms).into(),
            step,
            expects: &expects,
            is_a_retraction: sweep.retractions.contains(position),
            said: &Said::nothing(),
            may_have_lost: sweep.verdicts.may_have_lost(*position),
            witness: sweep.verdicts.loss_at(*position),
            network: &switches.network,
            local: &switches.local,
        };
        account.handle_step(&occasion, &moves);
        switches.declare(step);
    }
    let asked = account.claims_to_read([], &Scope::default());
    account.check_conditions(&claimed_in(asked, ledger, sweep.at)?);
    Ok(Debts::only(account.close(), sweep.at, &switches.network))
}

/// With those that alter links or local prefixes, on which claims depend.
fn steps_of(
    debtors: &BTreeSet<SwitchId>,
    ledger: &Ledger,
    sweep: &Sweep,
) -> Result<Vec<Placed>, Error> {
    let matters = |(switch, op): (SwitchId, &Op)| {
        debtors.contains(&switch) || matches!(op, Op::SetLocal(_) | Op::DeleteLocal { .. })
    };
    let (mut steps, mut after) = (Vec::new(), sweep.debts.swept);
    while after < sweep.at {
        let sifted;
        (sifted, after) = ledger.sift_steps(after, sweep.at, |it, _, _| debtors.contains(&it))?;
        let own = |it: &Placed| !it.step.edits.is_empty() || it.step.ops().any(matters);
        steps.extend(sifted.into_iter().filter(own));
    }
    Ok(steps)
}

/// All routes are read only if a step alters an edge port, which the other rules tell.
fn switches_before(steps: &[Placed], ledger: &Ledger, sweep: &Sweep) -> Result<Switches, Error> {
    let others = ledger.tables(&Scope::default(), sweep.debts.swept)?;
    let network = Network::clone(&others.setup.network);
    let mut survey = Survey::new(network.clone());
    steps.iter().for_each(|it| survey.note(&it.step, false));
    let mut switches = Switches::new(network, Scope::everything(), survey);
    for rules in others {
        rules?.for_each(|switch, op| switches.load(switch, op));
    }
    for rules in ledger.tables(&switches.wanted_routes(), sweep.debts.swept)? {
        rules?
            .for_each(|switch, op| op.route().into_iter().for_each(|_| switches.load(switch, op)));
    }
    Ok(switches)
}

fn claimed_in(scope: Scope, ledger: &Ledger, at: Position) -> Result<Scope, Error> {
    if scope.ranges().is_empty() {
        return Ok(scope);
    }
    let tables = ledger.tables(&scope, at)?;
    let mut claims = ClaimsReader::new(tables.setup.network.clone(), scope);
    for rules in tables {
        rules?.for_each(|switch, op| claims.push(switch, op));
    }
    Ok(union(claims.finish().by_switch.values()))
}
