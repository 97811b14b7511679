//! A dry run may be answered on a later cut than it was asked on.

use std::sync::Arc;

use hopcheck_gate::{Action, Answered, BlindSpots, Blobs, Gate, LookedUp, Trial, TrialId, View};
use hopcheck_model::{Position, Seq, Step, Targets, json};
use hopcheck_order::Sequencer;

fn trial_in(actions: Vec<Action<()>>) -> Option<(TrialId, Trial)> {
    actions.into_iter().find_map(|action| match action {
        Action::Try(id, trial, _) => Some((id, trial)),
        _ => None,
    })
}

#[test]
fn a_dry_run_is_asked_of_every_shard_if_its_cut_has_a_new_tunnel_to_its_prefix() {
    let network = br#"{"switches": [{"name": "a"}], "links": []}"#;
    let network = Arc::new(json::parse_network(network).unwrap());
    let route = |dst: &str, action: &str| {
        let op = format!(r#"{{"op": "set_route", "dst": "{dst}", "action": {action}}}"#);
        let line = format!(r#"{{"switch": "a", "seq": 1, "ops": [{op}]}}"#);
        json::parse_proposal(&network, line.as_bytes()).unwrap()
    };
    let (sequencer, blind) = (Sequencer::without_clock([], Position(0)), BlindSpots::default());
    let before = View {
        now_us: 1,
        can_place: true,
        committed: Position(0),
        sequencer: &sequencer,
        network: &network,
        targets: &Targets::default(),
        waivers_of: &|_| Vec::new(),
        waivers: &[],
        blind: &blind,
        step_at: &|_| unreachable!("all is committed"),
    };
    let mut gate = Gate::new(&Blobs::default(), Position(0), 0, Default::default());
    // A new gate first reads the inventory.
    gate.advance(&before);
    gate.handle_looked_up(LookedUp::Ports(Some(Default::default())), &before);
    gate.handle_dry_run(vec![((), route("200.9.9.2", r#""deny""#))], false, &before);
    let (id, first) = trial_in(gate.advance(&before)).unwrap();
    assert!(!first.steps[0].0.unpack().entangled);

    let tunnel = route("5.5.0.0/16", r#"{"encap": [{"type": "vxlan", "dst": "200.9.9.2"}]}"#);
    let mut targets = Targets::default();
    targets.note_step(&Step::from(tunnel));
    let sequencer = Sequencer::without_clock([Seq(1)], Position(1));
    let after = View { committed: Position(1), sequencer: &sequencer, targets: &targets, ..before };
    let safe = || Answered { position: Position(1), seqs: vec![Seq(1)], parts: Ok(Vec::new()) };
    gate.handle_answered(id, safe());
    let (id, second) = trial_in(gate.advance(&after)).expect("it is asked again");
    assert!(second.steps[0].0.unpack().entangled);
    gate.handle_answered(id, safe());
    assert!(matches!(gate.advance(&after)[..], [Action::AnswerOnceLogged(_)]));
}
