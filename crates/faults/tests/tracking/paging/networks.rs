//! On random networks, with rewrites and intents, a verdict pages just if one of its findings still stands.

use std::collections::{BTreeSet, HashSet};
use std::iter::zip;
use std::slice::from_ref;

use hopcheck_compare::{Case, Features, random_case, shrink};
use hopcheck_faults::Limits;
use hopcheck_ledger::{Ledger, Placed};
use hopcheck_model::{
    Action, End, Expect, Header, Kind, Network, Port, Position, Row, Step, Switch, SwitchId, Tables,
};
use hopcheck_oracle::{Finding, Oracle, Site};

use super::leader::{AFTER_MS, Leader};
use crate::{play, store};

/// Seeds that have missed a page or stalled a sweep, and three in which a loss becomes deliberate.
const ONCE_WRONG: [u64; 6] = [473, 1045, 3194, 1574, 1784, 5067];

/// The action of a switch's longest route for a header, and whether that delivers it.
fn route_at(tables: &Tables, switch: &Switch, header: &Header) -> Option<(Action, bool)> {
    let routes = tables
        .routes
        .iter()
        .filter(|((vrf, dst), _)| *vrf == header.vrf && dst.holds(header.family, header.dst));
    let (_, action) = routes.max_by_key(|((_, dst), _)| dst.length())?;
    let ports = match action.forwarding() {
        Action::Ports(ports) => Some(ports),
        Action::Group(id) => tables.groups.get(id),
        _ => None,
    };
    let mut up = ports.into_iter().flat_map(|it| it.iter()).filter(|it| !tables.down.contains(*it));
    let leaves = up.any(|it| switch.ports.get(it) == Some(&Port::Edge));
    Some((action.clone(), leaves || *action == Action::Deliver))
}

/// Whether a header's last switch gave its address up for good in one of these steps, with an
/// `expect` or by a route that denies.
fn is_retired(ledger: &Ledger, network: &Network, steps: &[&Placed], header: &Header) -> bool {
    let route =
        |id, at| route_at(&ledger.switch_tables(id, at).unwrap(), network.switch(id), header);
    let claimers = |at| {
        let all = network.switches().map(|(id, _)| id);
        Vec::from_iter(all.filter(|&id| route(id, at).is_some_and(|(_, delivers)| delivers)))
    };
    let before = |placed: &Placed| claimers(Position(placed.position.0 - 1));
    let Some(last) = steps.iter().rfind(|it| !before(it).is_empty()) else { return false };
    let denies = |id| route(id, last.position).is_some_and(|(action, _)| action == Action::Deny);
    let mut expects = last.step.expectations();
    claimers(ledger.head().stored).is_empty()
        && (expects.any(|it| it.kind == Kind::BlackHole && it.matching.holds(header))
            || before(last).into_iter().all(denies))
}

/// Where and how a header is lost on its paths from some switches.
fn losses(cut: &Oracle, header: &Header, starts: &[SwitchId]) -> HashSet<(SwitchId, End)> {
    let ends = cut.ends_from(header, starts).into_iter();
    ends.filter(|(_, end)| !matches!(end, End::Delivered | End::Denied | End::Loop)).collect()
}

/// Those of its last losses that began with a step which expected them, or that took the place of such
/// with no new finding. `cuts` lie around the `steps`.
fn deliberate_losses(
    cuts: &[Oracle],
    steps: &[&Placed],
    header: &Header,
) -> HashSet<(SwitchId, End)> {
    let entries = cuts[0].network().switches().filter(|(_, it)| !it.transit);
    let (entries, mut meant) = (Vec::from_iter(entries.map(|(id, _)| id)), HashSet::new());
    for (around, Placed { step, .. }) in zip(cuts.windows(2), steps) {
        let [old, new] = [0, 1].map(|side| losses(&around[side], header, &entries));
        let is_worse =
            around[0].new_findings_of(step, header).iter().any(|it| it.kind == Kind::BlackHole);
        let is_expected = step.expectations().any(|it| {
            it.kind == Kind::BlackHole
                && it.matching.holds(header)
                && (is_worse || !Expect::is_blanket(from_ref(it)))
        });
        if is_expected || !is_worse && old == meant {
            meant.extend(&new - &old);
        }
        meant = &meant & &new;
    }
    meant
}

/// The kinds that page once there is nothing more to do. With `fails_over`, a new leader takes over midway.
fn paged_kinds(ledger: &Ledger, fails_over: bool) -> BTreeSet<String> {
    let mut leader = Leader::new(Limits::default());
    for round in 1..20 {
        leader.follow(ledger, &[], round * AFTER_MS);
        leader.send(ledger, &[], round * AFTER_MS);
        if fails_over && round < 3 {
            leader.fail_over();
        }
        if round > 4 && leader.is_idle(ledger, &[], round * AFTER_MS) {
            return leader.paged("kind").into_iter().map(str::to_owned).collect();
        }
    }
    panic!("the rounds don't end");
}

fn base_of(case: &Case) -> Oracle {
    let mut oracle = Oracle::new(case.network.clone());
    case.base.iter().for_each(|line| oracle.load(line.switch, &line.ops));
    oracle
}

/// The kinds of the unexpected findings that have stood from their verdicts to the end.
fn due_kinds(case: &Case, ledger: &Ledger) -> BTreeSet<String> {
    let mut cuts = vec![base_of(case)];
    let verdicts: Vec<_> = ledger.verdicts(Position(0)).map(Result::unwrap).collect();
    for (placed, _) in &verdicts {
        cuts.push(cuts[cuts.len() - 1].clone());
        cuts.last_mut().unwrap().apply(&placed.step);
    }
    let mut due = BTreeSet::<Kind>::new();
    for (at, (placed, judgement)) in verdicts.iter().enumerate().filter(|it| it.1.1.unexpected) {
        for witness in &judgement.violations {
            let header: Header = witness.header.resolve(&case.network).unwrap();
            let is_meant = placed
                .step
                .expectations()
                .any(|it| it.kind == witness.kind && it.matching.holds(&header));
            let new = cuts[at].new_findings_of(&placed.step, &header);
            let shown = cuts[at + 1].confirm_standing(witness).unwrap_or_default();
            let mut own =
                shown.into_iter().filter(|it| new.contains(it) && Some(it.row) == witness.finding);
            let later = Vec::from_iter(verdicts[at + 1..].iter().map(|(placed, _)| placed));
            // An entry's finding goes on when a deliberate loss takes the mistake's place.
            let is_replaced = |finding: &Finding| match (finding.kind, &finding.site) {
                (Kind::BlackHole, Site::Entry(entry, _)) => {
                    let own = losses(&cuts[cuts.len() - 1], &header, &[*entry]);
                    !own.is_empty()
                        && own.is_subset(&deliberate_losses(&cuts[at + 1..], &later, &header))
                }
                _ => false,
            };
            // A step of a cycle, or a place of loss, may go on for other starts than the witness's.
            let lasts = own.any(|finding| {
                matches!(finding.row, Row::From | Row::CutsOff)
                    && cuts[at + 1..]
                        .iter()
                        .all(|cut| cut.all_findings_of(&header).contains(&finding))
                    && !is_replaced(&finding)
            });
            let is_given_up = || {
                let starts = Vec::from_iter(case.network.switches().map(|(id, _)| id));
                let ends = cuts[cuts.len() - 1].ends_from(&header, &starts);
                witness.kind == Kind::BlackHole
                    && ends.iter().all(|(_, end)| *end != End::Delivered)
                    && is_retired(ledger, &case.network, &later, &header)
            };
            due.extend((lasts && !is_meant && !is_given_up()).then_some(witness.kind));
        }
    }
    due.iter().map(Kind::to_string).collect()
}

fn misses_a_page(case: &Case, fails_over: bool) -> bool {
    let (_dir, machine) = store(play(case).0);
    !due_kinds(case, &machine.ledger()).is_subset(&paged_kinds(&machine.ledger(), fails_over))
}

#[test]
fn a_finding_that_stood_throughout_pages_and_a_network_that_was_put_back_does_not() {
    let (mut paged, mut put_back) = (0, 0);
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 200);
    for seed in seeds.chain(ONCE_WRONG) {
        let features = Features { no_edits: true, probing: seed % 2 == 0, ..Features::default() };
        let mut case = random_case(seed, features);
        let (_dir, machine) = store(play(&case).0);
        let (ledger, fails_over) = (machine.ledger(), seed % 3 == 0);
        let (due, kinds) = (due_kinds(&case, &ledger), paged_kinds(&ledger, fails_over));
        assert!(
            due.is_subset(&kinds),
            "seed {seed}: {kinds:?} lacks some of {due:?}. Shrunk:\n{}",
            shrink(case, |it| misses_a_page(it, fails_over))
        );
        paged += due.len();

        // One more step gives every switch the tables of the base again.
        let changes = case.network.switches().map(|(switch, _)| {
            let [now, base] = [ledger.head().stored, Position(0)]
                .map(|at| ledger.switch_tables(switch, at).unwrap());
            hopcheck_model::Change::new(switch, Default::default(), now.ops_to_reach(&base))
        });
        let expect = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent]
            .map(|kind| Expect { kind, matching: Default::default(), intent: None });
        let step = Step {
            changes: changes.collect(),
            expect: expect.into(),
            intents: Some([].into()),
            ..Step::default()
        };
        // Whatever the base has may have been mended and brought back, which is a new finding.
        if base_of(&case).audit().is_empty() {
            case.turns.push(hopcheck_compare::Turn { step, way: hopcheck_compare::Way::Judge });
            let (_dir, machine) = store(play(&case).0);
            let mut kinds = paged_kinds(&machine.ledger(), false);
            // So may a black hole of a header that nothing delivers in the base.
            put_back += 1;
            kinds.remove("black_hole");
            assert_eq!(kinds, BTreeSet::new(), "seed {seed}");
        }
    }
    assert!(paged > 50 && put_back > 20, "{paged} {put_back}");
}
