//! Many changes to one header within the clock error, and a fault that is new in few of their orders.

use std::net::Ipv4Addr;

use hopcheck_model::json::{parse_base_line, parse_change, parse_intent, parse_network};
use hopcheck_model::{Change, Family, Kind, Notice, Op, Prefix, SwitchId};
use hopcheck_order::Settings;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random::{run_traces, seeds};
use crate::scripts::trace;
use crate::service::Trace;

/// `in` sends to `out` by way of many spokes, and all but three deny. In truth those are mended, and
/// then `spoke0` denies: the inconsistency clears and returns. By the clocks it never clears.
///
/// If `is_hidden`, `spoke1` denies soon after, so `spoke0` is neither first nor last. Meanwhile each
/// of the `idle` switches, which send to `in`, moves to a parallel link.
fn crowd(mended: usize, idle: usize, is_hidden: bool) -> Trace {
    let names = |stem, count| (0..count).map(|it| format!("{stem}{it}")).collect::<Vec<_>>();
    let (spokes, idle) = (names("spoke", 3 + mended), names("idle", idle));
    let transit = spokes.iter().map(|name| format!(r#"{{"name": "{name}", "transit": true}}"#));
    let entries = idle.iter().map(|name| format!(r#"{{"name": "{name}"}}"#));
    let switches: Vec<_> = transit.chain(entries).collect();
    let to_spoke = |it| format!(r#"["in", "{it}", "{it}", "in"], ["{it}", "out", "out", "{it}"]"#);
    let to_in = |it| format!(r#"["{it}", "a", "in", "{it}a"], ["{it}", "b", "in", "{it}b"]"#);
    let links: Vec<_> = spokes.iter().map(to_spoke).chain(idle.iter().map(to_in)).collect();
    let network = format!(
        r#"{{"switches": [{{"name": "in"}}, {{"name": "out"}}, {}], "links": [{}]}}"#,
        switches.join(","),
        links.join(","),
    );
    let network = parse_network(network.as_bytes()).unwrap();
    let line = |switch: &str, more: &str, action: &str| {
        let op = format!(r#"{{"op": "set_route", "dst": "10.0.0.0/8", "action": {action}}}"#);
        format!(r#"{{"switch": "{switch}", {more} "ops": [{op}]}}"#)
    };
    let (out, deny) = (r#"{"ports": ["out"]}"#, r#""deny""#);
    let mut base = vec![line("in", "", &format!(r#"{{"ports": {spokes:?}}}"#))];
    base.push(line("out", "", r#""deliver""#));
    base.extend(idle.iter().map(|it| line(it, "", r#"{"ports": ["a"]}"#)));
    base.extend((0..).zip(&spokes).map(|(n, it)| line(it, "", if n < 3 { out } else { deny })));
    let base = base.iter().map(|it| parse_base_line(&network, it.as_bytes()).unwrap()).collect();
    let mut changes = Vec::new();
    let mut add = |switch: &str, action: &str, true_us: u64, time_us: u64| {
        let more = format!(r#""seq": 1, "time_us": {time_us}, "at_us": 20000,"#);
        let change = parse_change(&network, line(switch, &more, action).as_bytes()).unwrap();
        changes.push((change, true_us));
    };
    idle.iter().for_each(|it| add(it, r#"{"ports": ["b"]}"#, 10_000, 10_000));
    spokes[3..].iter().for_each(|it| add(it, out, 10_000, 10_600));
    add(&spokes[0], deny, 10_500, 10_200);
    if is_hidden {
        add(&spokes[1], deny, 10_700, 10_100);
    }
    Trace { network: network.into(), base, changes, ..Trace::default() }
}

/// Whether `spoke0` has a late finding, and whether it is called unchecked.
fn told(trace: &Trace) -> (bool, bool) {
    let log = trace.run(Settings::default());
    assert!(log.steps.iter().all(|it| it.judgement().is_safe()));
    let tally = trace.tally(&log, 1000);
    assert_eq!((tally.violations, tally.phantoms), (1, vec![]));
    let has = |is_it: fn(&Notice) -> bool| {
        log.notices.iter().any(|(it, _)| it.switch == "spoke0" && is_it(it))
    };
    assert_eq!(tally.missed.is_empty(), has(|it| it.late));
    (has(|it| it.late), has(|it| it.unchecked))
}

#[test]
fn every_order_of_ten_is_tried() {
    assert_eq!(told(&crowd(9, 0, true)), (true, false));
}

#[test]
fn those_that_are_idle_in_every_order_do_not_count() {
    assert_eq!(told(&crowd(3, 40, true)), (true, false));
}

#[test]
fn nor_do_they_beside_a_rewrite_or_an_intent_for_other_addresses() {
    let mut trace = crowd(3, 40, true);
    let nat = r#"{"switch": "in", "ops": [
        {"op": "set_route", "dst": "203.0.113.9", "action": {"set": {"dst": "192.0.2.7"}}}]}"#;
    trace.base.push(parse_base_line(&trace.network, nat.as_bytes()).unwrap());
    assert_eq!(told(&trace), (true, false));
    let intent = r#"{"id": "dark", "must": "not_reach", "match": {"dst": "198.51.100.0/24"}}"#;
    trace.intents = [parse_intent(&trace.network, intent.as_bytes()).unwrap()].into();
    assert_eq!(told(&trace), (true, false));
}

/// `in` translates so many addresses, no two of them neighbours.
fn with_rewrites(mut trace: Trace, first: [u8; 4], count: u32) -> Trace {
    let address = |it| Ipv4Addr::from(u32::from_be_bytes(first) + 2 * it);
    let ops = Vec::from_iter((0..count).map(|it| {
        let action = format!(r#"{{"set": {{"dst": "{}"}}}}"#, address(it + (1 << 18)));
        format!(r#"{{"op": "set_route", "dst": "{}", "action": {action}}}"#, address(it))
    }));
    let line = format!(r#"{{"switch": "in", "ops": [{}]}}"#, ops.join(","));
    trace.base.push(parse_base_line(&trace.network, line.as_bytes()).unwrap());
    trace
}

#[test]
fn nor_beside_thousands_of_rewrites() {
    assert_eq!(told(&with_rewrites(crowd(3, 40, true), [100, 64, 0, 0], 3000)), (true, false));
}

#[test]
fn one_rewritten_address_hides_no_fault_of_the_prefix_around_it() {
    assert!(told(&with_rewrites(crowd(3, 40, true), [10, 64, 0, 0], 1)).0);
}

#[test]
#[should_panic = "left: (true, true)"]
fn known_issue_nor_should_they_on_addresses_that_are_rewritten() {
    assert_eq!(told(&with_rewrites(crowd(3, 40, true), [10, 64, 0, 0], 1)), (true, false));
}

#[test]
fn with_too_many_to_try_a_change_is_called_unchecked() {
    assert!(told(&crowd(30, 0, true)).1);
}

#[test]
fn and_what_stands_among_its_headers_is_audited() {
    let log = crowd(30, 0, true).run(Settings::default());
    let mut audited = log.notices.iter().filter(|it| it.0.audit).flat_map(|it| &it.0.violations);
    assert!(audited.any(|it| it.kind == Kind::Inconsistent));
}

#[test]
fn it_is_still_tried_after_all_the_others() {
    assert_eq!(told(&crowd(30, 0, false)), (true, true));
}

/// Close changes move a prefix between sound ways, or leave it on its own. Two of its hosts have faults
/// on some of those ways, which now and then come or go.
fn busy_prefix(seed: u64) -> Trace {
    const WAYS: [(&str, &str); 6] =
        [("in", "a"), ("in", "b"), ("in", "a,b"), ("a", "b"), ("a", "out"), ("a", "b,out")];
    const FAULTS: [(&str, &str); 5] =
        [("a", "deny"), ("a", "out"), ("b", "deny"), ("b", "discard"), ("b", "out")];
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let base = [(); 2].map(|()| *FAULTS.choose(&mut rng).unwrap());
    let are_for_hosts = [(); 12].map(|()| rng.random_bool(0.2));
    let (mut time_ms, stalled) = (10.0, *["in", "a", "idle"].choose(&mut rng).unwrap());
    let changes = are_for_hosts.map(|is_for_a_host| {
        let choices = if is_for_a_host { &FAULTS[..] } else { &WAYS };
        let (switch, to) = *choices.choose(&mut rng).unwrap();
        time_ms += [0.25, 0.5, 10.0].choose(&mut rng).unwrap();
        (switch, to, time_ms, time_ms + if switch == stalled { 200.0 } else { 2.0 })
    });
    let mut trace = trace(&base, &changes);
    trace.skews_us = (0..5).map(|it| (SwitchId(it), rng.random_range(-999..1000))).collect();
    let mut narrow = |change: &mut Change| {
        let Op::SetRoute { dst, .. } = &mut change.ops[0] else { unreachable!() };
        *dst = Prefix::new(Family::V4, dst.bits() | rng.random_range(1..=2u128) << 96, 32);
    };
    trace.base.iter_mut().rev().take(base.len()).for_each(&mut narrow);
    for ((change, _), is_for_a_host) in trace.changes.iter_mut().zip(are_for_hosts) {
        change.time_us = change.time_us.map(|it| it + trace.skews_us[&change.switch]);
        if is_for_a_host {
            narrow(change);
        }
    }
    trace
}

#[test]
fn no_fault_of_a_host_is_missed_among_the_changes_to_its_prefix() {
    let counts = run_traces(seeds(600), 1000, busy_prefix);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
    assert!(counts.late > 100, "the traces prove nothing");
}

#[test]
fn the_orders_of_a_slow_change_are_not_all_tried() {
    let mut trace = crowd(0, 7, false);
    let ends = Vec::from_iter((1..=12).map(|it| format!(r#"{{"dst": "10.77.0.{it}"}}"#)));
    for (change, _) in &mut trace.changes {
        let is_slow = *trace.network.switch_name(change.switch) == "spoke0";
        let action = match is_slow {
            true => format!(r#"{{"encap": [{}]}}"#, ends.join(",")),
            false => r#"{"ports": ["a"]}"#.into(),
        };
        let op = format!(r#"{{"op": "set_route", "dst": "10.77.0.0/24", "action": {action}}}"#);
        let line = format!(r#"{{"switch": "in", "ops": [{op}]}}"#);
        let line = parse_base_line(&trace.network, line.as_bytes()).unwrap();
        (change.ops, change.switch) = (line.ops, if is_slow { line.switch } else { change.switch });
    }
    trace.base.clear();
    assert!(trace.run(Settings::default()).crowded > 0);
}
