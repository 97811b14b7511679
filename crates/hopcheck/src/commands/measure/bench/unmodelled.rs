//! Where a rule that the model can't express may make a verdict `unknown`, and where it must.

use super::samples::{common, named_by, some_header};
use crate::commands::measure::drive::Answer;
use crate::commands::measure::files::unmodelled_match;
use crate::commands::measure::subject::Subject;
use hopcheck_model::{Match, Op, Outcome, SwitchId, Violation};
use hopcheck_oracle::Oracle;
use hopcheck_workload::Event;
use rand::seq::IteratorRandom;

/// How many packets one change is tried with.
const PACKETS: usize = 8;

/// What the unmodelled rules of the base and the wave match.
pub struct Rules(Vec<Match>);

impl Rules {
    pub fn new(subject: &Subject, events: &[Event]) -> anyhow::Result<Rules> {
        let mut matches = subject.unmodelled_matches()?;
        matches.extend(events.iter().flat_map(|it| &it.change.ops).filter_map(unmodelled_match));
        Ok(Rules(matches))
    }

    pub fn may_bear_on(&self, event: &Event) -> bool {
        let may_meet = |op: &Op| {
            let own = op.route().map_or(Match::ANY, |(vrf, dst)| Match::route(vrf, dst));
            self.0.iter().any(|it| it.overlaps(&own))
        };
        event.change.ops.iter().any(may_meet)
    }
}

/// Fails if the answer should have been `unknown`: a witness meets such a rule, or the change
/// passes although it reroutes a packet that can go on to one.
pub fn check(before: &Oracle, event: &Event, answer: &Answer) -> Result<(), String> {
    if answer.result == Outcome::Unknown || before.unmodelled_switches() == 0 {
        return Ok(());
    }
    let (change, mut after) = (&event.change, before.clone());
    after.load(change.switch, &change.ops);
    let witnesses = answer.verdict.iter().flat_map(|it| &it.violations);
    if let Some(witness) = witnesses.into_iter().find(|it| meets_a_rule(&after, it)) {
        return Err(format!("its {} meets an unmodelled rule", witness.kind));
    }
    if answer.verdict.as_ref().is_some_and(|it| !it.expected) {
        return Ok(());
    }
    let switches = (0..before.network().switch_slots() as u32).map(SwitchId);
    let pairs = switches.flat_map(|it| before.unmodelled_at(it)).flat_map(|rule| {
        change.ops.iter().filter_map(|op| common(rule.matching, named_by(op).unwrap_or(Match::ANY)))
    });
    for header in pairs.filter_map(some_header).choose_multiple(&mut rand::rng(), PACKETS) {
        let [old, new] = [before, &after].map(|it| it.onward(&header, change.switch));
        if let Some(rule) = old.1.union(&new.1).next().filter(|_| old.0 != new.0) {
            return Err(format!("it reroutes {header:?}, which can come to the rule at {rule}"));
        }
    }
    Ok(())
}

/// A rule with a place among the filters or routes may be passed by, so only the others count.
fn meets_a_rule(cut: &Oracle, witness: &Violation) -> bool {
    let network = cut.network();
    witness.hops().any(|hop| {
        let header = hop.headers.first().unwrap_or(&witness.header).resolve(network);
        header.zip(network.switch_id(&hop.switch)).is_some_and(|(header, switch)| {
            cut.unmodelled_at(switch).any(|it| it.hook.is_none() && it.matching.holds(&header))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopcheck_model::{Change, Verdict, json};
    use serde_json::{Value, json};

    /// `a` has two links to `b`, which delivers 10/8 and polices BGP to 10.1/16.
    fn before_and(op: Value) -> (Oracle, Event) {
        let network = json!({"switches": [{"name": "a"}, {"name": "b", "edge_ports": ["h"]}],
            "links": [["a", "x", "b", "x"], ["a", "y", "b", "y"]]});
        let network = json::parse_network(network.to_string().as_bytes()).unwrap();
        let change = |switch: &str, ops: Value| -> Change {
            let line = json!({"switch": switch, "seq": 1, "ops": ops}).to_string();
            json::parse_change(&network, line.as_bytes()).map_err(|it| it.error).unwrap()
        };
        let rule = json!({"op": "set_unmodelled", "id": "copp", "why": "rate limit",
            "match": {"dst": "10.1.0.0/16", "proto": 6, "dport": [179, 179]}});
        let base = vec![
            change("a", json!([route("10.0.0.0/8", "x")])),
            change("b", json!([route("10.0.0.0/8", "h"), rule])),
        ];
        let switch = if op["action"]["ports"][0] == "nowhere" { "b" } else { "a" };
        let event = Event { change: change(switch, json!([op])), ..Event::default() };
        let mut before = Oracle::new(network.into());
        before.load_all(base);
        (before, event)
    }

    fn route(dst: &str, port: &str) -> Value {
        json!({"op": "set_route", "dst": dst, "action": {"ports": [port]}})
    }

    #[test]
    fn safe_is_wrong_only_if_a_packet_is_rerouted_on_its_way_to_a_rule() {
        let safe = Answer { result: Outcome::Safe, ..Answer::default() };
        let is_wrong = |dst, port| {
            let (before, event) = before_and(route(dst, port));
            check(&before, &event, &safe).is_err()
        };
        assert!(is_wrong("10.0.0.0/8", "y") && is_wrong("10.1.2.0/24", "y"));
        assert!(!is_wrong("10.2.0.0/16", "y") && !is_wrong("10.1.2.0/24", "x"));
    }

    #[test]
    fn unsafe_is_wrong_if_its_witness_meets_a_rule() {
        let (before, event) = before_and(route("10.1.0.0/16", "nowhere"));
        let mut violations = before.clone().judge(&event.change.clone().into()).violations;
        let mut is_wrong = |dport| {
            (violations[0].header.proto, violations[0].header.dport) = (6, dport);
            let violations = violations.clone();
            let verdict = Verdict { result: Outcome::Unsafe, violations, ..Verdict::default() };
            check(&before, &event, &verdict.into()).is_err()
        };
        assert!(is_wrong(179) && !is_wrong(180));
    }
}
