//! A verdict pages just if one of the findings that it brought still stands.

use std::collections::BTreeSet;

use hopcheck_cluster::reads;
use hopcheck_compare::{Features, random_case};
use hopcheck_faults::{Alarms, Outbox, Register, Situation, stored};
use hopcheck_ledger::Ledger;
use hopcheck_model::{Header, Kind, Position, Row, Scope, Step};
use hopcheck_oracle::Oracle;

use crate::{play, store};

/// Runs rounds until there is nothing to do. With `fails_over`, each has a new leader.
fn settle(ledger: &Ledger, fails_over: bool) -> (Alarms, usize) {
    let (head, mut alarms, mut retrials) = (ledger.head(), Alarms::default(), 0);
    let network = head.setup.clone().unwrap().network;
    alarms.handle_progress(&head, 0);
    assert!(alarms.has_work(&head, &[], 0));
    for round in (0..).take_while(|&round| round < 100) {
        alarms.round(ledger, (&[], 0), &Default::default).unwrap();
        if fails_over && round % 3 == 0 {
            alarms = stored::decode(&stored::encode(&alarms)).unwrap();
        }
        while let Some((number, retrial)) = alarms.poll_retrial() {
            let all = Scope::everything();
            let mut shard =
                reads::engine_at(ledger, head.stored, &all, &head.targets, |_| true).unwrap();
            let entangled = |step: &Step| Step {
                entangled: head.targets.clone().note_step(step),
                ..step.clone()
            };
            shard.apply(&entangled(&retrial.undo));
            alarms.handle_retried(number, &shard.judge(&entangled(&retrial.redo)), &network);
            retrials += 1;
        }
        if !alarms.has_work(&head, &[], 0) {
            return (alarms, retrials);
        }
    }
    panic!("the rounds don't end");
}

fn paged_kinds(alarms: &Alarms) -> BTreeSet<String> {
    let (register, mut outbox) = (&Register::default(), Outbox::default());
    let (waivers, blind_spots) = (&[][..], &[][..]);
    outbox.handle_settings(&["w".into()], 0);
    outbox.update(&Situation {
        register,
        alarms,
        waivers,
        blind_spots,
        accepted: &[],
        placed: Default::default(),
        unmodelled: None,
        stored: Position(0),
        after_ms: 0,
        now_ms: 0,
    });
    let alerts =
        outbox.poll_notification("w", 0).map(|it| it.for_alertmanager("")).unwrap_or_default();
    let kinds = alerts.as_array().into_iter().flatten().map(|it| it["labels"]["kind"].as_str());
    kinds.map(|kind| kind.unwrap().to_owned()).collect()
}

#[test]
fn a_finding_that_stood_throughout_pages_and_a_network_that_was_put_back_does_not() {
    let (mut paged, mut retrials, mut put_back) = (0, 0, 0);
    for seed in 0..200 {
        let features = Features { no_edits: true, probing: seed % 2 == 0, ..Features::default() };
        let mut case = random_case(seed, features);
        let (_dir, machine) = store(play(&case).0);
        let (ledger, mut cuts) = (machine.ledger(), vec![Oracle::new(case.network.clone())]);
        case.base.iter().for_each(|line| cuts[0].load(line.switch, &line.ops));
        let verdicts: Vec<_> = ledger.verdicts(Position(0)).map(Result::unwrap).collect();
        for (placed, _) in &verdicts {
            cuts.push(cuts[cuts.len() - 1].clone());
            cuts.last_mut().unwrap().apply(&placed.step);
        }
        let mut due = BTreeSet::<Kind>::new();
        for (at, (placed, judgement)) in verdicts.iter().enumerate().filter(|it| it.1.1.unexpected)
        {
            for witness in &judgement.violations {
                let header: Header = witness.header.resolve(&case.network).unwrap();
                let is_meant = placed
                    .step
                    .expectations()
                    .any(|it| it.kind == witness.kind && it.matching.holds(&header));
                let new = cuts[at].new_findings_of(&placed.step, &header);
                let shown = cuts[at + 1].confirm_standing(witness).unwrap_or_default();
                let mut own = shown
                    .into_iter()
                    .filter(|it| new.contains(it) && Some(it.row) == witness.finding);
                // A step of a cycle, or a place of loss, may go on for other starts than the witness's.
                let lasts = own.any(|finding| {
                    matches!(finding.row, Row::From | Row::CutsOff)
                        && cuts[at + 1..]
                            .iter()
                            .all(|cut| cut.all_findings_of(&header).contains(&finding))
                });
                due.extend((lasts && !is_meant).then_some(witness.kind));
            }
        }
        let (alarms, tried) = settle(&ledger, seed % 3 == 0);
        let (kinds, due) =
            (paged_kinds(&alarms), BTreeSet::from_iter(due.iter().map(Kind::to_string)));
        assert!(due.is_subset(&kinds), "seed {seed}: {kinds:?} lacks some of {due:?}");
        (paged, retrials) = (paged + due.len(), retrials + tried);

        // One more step gives every switch the tables of the base again.
        let changes = case.network.switches().map(|(switch, _)| {
            let [now, base] = [ledger.head().stored, Position(0)]
                .map(|at| ledger.switch_tables(switch, at).unwrap());
            hopcheck_model::Change::new(switch, Default::default(), now.ops_to_reach(&base))
        });
        let expect = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent].map(|kind| {
            hopcheck_model::Expect { kind, matching: Default::default(), intent: None }
        });
        let step = Step {
            changes: changes.collect(),
            expect: expect.into(),
            intents: Some([].into()),
            ..Step::default()
        };
        // Whatever the base has may have been mended and brought back, which is a new finding.
        if cuts[0].audit().is_empty() {
            case.turns.push(hopcheck_compare::Turn { step, way: hopcheck_compare::Way::Judge });
            let (_dir, machine) = store(play(&case).0);
            let mut kinds = paged_kinds(&settle(&machine.ledger(), false).0);
            // So may a black hole of a header that nothing delivers in the base.
            put_back += 1;
            kinds.remove("black_hole");
            assert_eq!(kinds, BTreeSet::new(), "seed {seed}");
        }
    }
    assert!(paged > 50 && retrials > 50 && put_back > 20, "{paged} {retrials} {put_back}");
}
