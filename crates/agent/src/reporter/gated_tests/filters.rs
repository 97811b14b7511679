//! A controller's filters keep their priorities, and stay while they are idle.

use hopcheck_model::Action::{Deny, Permit};

use super::*;

/// For route 5's address, or for all.
fn rule(id: &str, priority: i64, is_wide: bool, action: Action) -> Vec<Op> {
    let (id, matching) = (id.into(), if is_wide { Match::ANY } else { to(5) });
    let filter = Filter { id, stage: Stage::In, priority, ports: None, matching, action };
    vec![Op::SetFilter(filter.into())]
}

impl Scene {
    /// The switch comes to list just these filters, which the lowering makes this of.
    fn list(&mut self, rules: Vec<Op>, lowered: Vec<Op>) -> Vec<Vec<Op>> {
        let rules = Tables::from_iter(&rules).filters;
        self.listed = rules.values().map(|it| Filter::clone(it)).collect();
        self.write(lowered)
    }

    /// In the order in which they act.
    fn ranking(&self) -> String {
        let mut all = Vec::from_iter(self.cut().filters.into_values());
        all.sort_by_key(|it| -it.priority);
        Vec::from_iter(all.iter().map(|it| format!("{} {}", it.id, it.priority))).join(", ")
    }
}

/// The switch permits one address, and denies the rest.
fn with_an_exception() -> Scene {
    let mut scene = Scene::new();
    scene.gate([rule("allow", 100, false, Permit), rule("block", 50, true, Deny)].concat());
    scene.write([rule("nft 1", 0, false, Permit), rule("nft 2", -1, true, Deny)].concat());
    scene
}

#[test]
fn filters_keep_their_gated_priorities_while_the_switch_has_them_in_that_order() {
    let mut scene = with_an_exception();
    assert_eq!(scene.ranking(), "allow 100, block 50");
    scene.restart(scene.log.len(), Vec::new());
    assert_eq!(scene.ranking(), "allow 100, block 50");
    scene.write(rule("nft 3", 1, false, Action::Discard));
    assert_eq!(scene.ranking(), "nft 3 1, allow 0, block -1");
    scene.write(lift("nft 3"));
    assert_eq!(scene.ranking(), "allow 100, block 50");
}

#[test]
fn they_are_not_renamed_afresh_for_a_routes_report() {
    let block = |Scene { reporter, .. }: &Scene| {
        reporter.names.applied_to(&reporter.actual, &reporter.ports).filters["block"].clone()
    };
    let mut scene = with_an_exception();
    let before = block(&scene);
    scene.write(set(7, Action::Discard));
    assert!(std::sync::Arc::ptr_eq(&before, &block(&scene)));
}

/// For route 0's address, which is the switch's own.
fn inbound(id: &str, priority: i64, action: Action) -> Vec<Op> {
    let Op::SetFilter(it) = &rule(id, priority, false, action)[0] else { unreachable!() };
    vec![Op::SetFilter(Filter { matching: to(0), ..Filter::clone(it) }.into())]
}

#[test]
fn the_filters_for_the_switchs_own_addresses_rise_above_them() {
    let mut scene = Scene::new();
    scene.gate([rule("allow", 100, false, Permit), rule("block", 50, true, Deny)].concat());
    let forward = [rule("nft 1", -2, false, Permit), rule("nft 2", -3, true, Deny)].concat();
    scene.write([inbound("route own", -1, Permit), forward].concat());
    assert_eq!(scene.ranking(), "allow 100, route own 51, block 50");
    scene.write(inbound("nft 3", 0, Deny));
    for _ in 0..2 {
        assert_eq!(scene.ranking(), "allow 100, nft 3 52, route own 51, block 50");
        scene.restart(scene.log.len(), Vec::new());
    }
    scene.write(lift("nft 2"));
    assert_eq!(scene.ranking(), "allow 100, nft 3 0, route own -1");
}

#[test]
#[should_panic = "the raised permit hides it"]
fn known_issue_they_hide_no_deny_that_is_then_gated_for_such_an_address() {
    let mut scene = Scene::new();
    scene.gate(rule("block", 50, true, Deny));
    scene.write([inbound("route own", 0, Permit), rule("nft 1", -1, true, Deny)].concat());
    scene.gate(inbound("lockout", 50, Deny));
    assert!(!scene.ranking().starts_with("route own"), "the raised permit hides it");
}

#[test]
fn a_filters_earlier_value_takes_no_rule_from_a_later_filter_at_a_restart() {
    let moved = [inbound("ban-1", 50, Deny), inbound("nft 1", -1, Deny)];
    for ([gated, written], ranking) in
        [([lift("ban-1"), lift("nft 1")], "ban-2 60"), (moved, "ban-2 60, ban-1 50")]
    {
        for is_recent in [true, false] {
            let mut scene = Scene::new();
            scene.gate(rule("ban-1", 50, false, Deny));
            scene.write(ban("nft 1"));
            let old = if is_recent { 1 } else { scene.log.len() };
            scene.gate(gated.clone());
            scene.write(written.clone());
            scene.gate(rule("ban-2", 60, false, Deny));
            scene.write(ban("nft 2"));
            scene.restart(old, Vec::new());
            assert_eq!(scene.ranking(), ranking);
            assert_eq!(scene.write(lift("nft 2")), [lift("ban-2")]);
            scene.wait(PATIENCE);
            assert!(scene.log.iter().all(|it| it.meta.is_none()));
        }
    }
}

#[test]
fn nor_does_a_filter_whose_rule_was_removed_with_no_gated_change() {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        scene.gate(rule("ban-1", 50, false, Deny));
        scene.write(ban("nft 1"));
        scene.write(lift("nft 1"));
        scene.gate(rule("ban-2", 60, false, Deny));
        scene.write(ban("nft 2"));
        if restarts {
            scene.restart(1, Vec::new());
        }
        scene.wait(PATIENCE);
        assert_eq!(scene.ranking(), "ban-2 60");
    }
}

#[test]
fn a_restart_does_not_bring_back_a_permit_that_was_flushed() {
    let (mut scene, permit) = (with_an_exception(), || rule("nft 1", 0, false, Permit));
    scene.list([permit(), rule("nft 2", 0, true, Deny)].concat(), Vec::new());
    scene.list(Vec::new(), [lift("nft 1"), lift("nft 2")].concat());
    scene.restart(1, Vec::new());
    assert_eq!(scene.ranking(), "");
    scene.list(permit(), Vec::new());
    assert_eq!(scene.ranking(), "allow 100");
}

#[test]
#[should_panic = "the deny has lost its priority"]
fn known_issue_nor_do_they_cost_other_filters_their_priorities() {
    let mut scene = Scene::new();
    scene.gate(rule("allow-1", 5, false, Permit));
    scene.gate(lift("allow-1"));
    scene.gate([rule("allow-2", 50, false, Permit), rule("block", 10, true, Deny)].concat());
    scene.write([rule("nft 2", 0, false, Permit), rule("nft 3", -1, true, Deny)].concat());
    assert_eq!(scene.cut().filters["block"].priority, 10, "the deny has lost its priority");
}

/// Two equal bans, with a permit between them. The lower was installed first.
fn with_equal_bans(upper: &str, lower: &str) -> Scene {
    let mut scene = Scene::new();
    scene.gate([rule("allow", 50, true, Permit), rule(lower, 10, false, Deny)].concat());
    scene.write([rule("nft 1", -1, true, Permit), rule("nft 2", -2, false, Deny)].concat());
    scene.gate(rule(upper, 90, false, Deny));
    scene.write(ban("nft 3"));
    scene
}

#[test]
fn equal_filters_take_their_rules_in_the_order_of_their_priorities() {
    for [upper, lower] in [["b", "a"], ["a", "b"]] {
        for restarts in [true, false] {
            let mut scene = with_equal_bans(upper, lower);
            assert_eq!(scene.ranking(), format!("{upper} 90, allow 50, {lower} 10"));
            scene.gate(lift(upper));
            if restarts {
                scene.restart(1, Vec::new());
            }
            assert_eq!(scene.ranking(), format!("allow 50, {lower} 10"));
            assert!(scene.write(lift("nft 3")).is_empty());
            scene.wait(PATIENCE);
            assert!(scene.log.iter().all(|it| it.meta.is_none()));
        }
    }
}

#[test]
fn a_ban_stays_when_an_equal_one_is_lifted() {
    let mut scene = with_equal_bans("b", "a");
    scene.gate(lift("a"));
    assert!(scene.write(lift("nft 2")).is_empty());
    assert_eq!(scene.ranking(), "b 90, allow 50");
}

#[test]
#[should_panic = "it is still in the cut"]
fn known_issue_an_idle_permit_goes_with_its_rule_before_the_wait_is_over() {
    let mut scene = Scene::new();
    scene.gate(rule("allow", 100, false, Permit));
    scene.list(rule("nft 1", 0, false, Permit), Vec::new());
    scene.list(Vec::new(), Vec::new());
    assert_eq!(scene.ranking(), "", "it is still in the cut");
}

#[test]
#[should_panic = "it is still in the cut"]
fn known_issue_an_idle_permit_goes_with_its_rule_although_an_equal_one_stays() {
    let (mut scene, permit) = (Scene::new(), |id| rule(id, 0, false, Permit));
    scene.gate([permit("a"), permit("b")].concat());
    scene.list([permit("nft 1"), permit("nft 2")].concat(), Vec::new());
    scene.wait(PATIENCE);
    scene.list(permit("nft 1"), Vec::new());
    assert_eq!(scene.ids(), ["a"], "it is still in the cut");
}

fn gate_above_an_equal_ban(new: &str, old: &str) {
    let mut scene = with_equal_bans("gone", old);
    scene.write(lift("nft 3"));
    scene.gate(rule(new, 90, false, Deny));
    assert_eq!(scene.ranking(), format!("{new} 90, allow 50, {old} 10"), "it has taken the rule");
}

#[test]
fn an_equal_filter_that_is_yet_to_be_installed_takes_no_rule_from_another() {
    gate_above_an_equal_ban("b", "a");
}

#[test]
#[should_panic = "it has taken the rule"]
fn known_issue_nor_does_one_whose_id_sorts_first() {
    gate_above_an_equal_ban("a", "b");
}

#[test]
#[should_panic = "a router that is up to date is doubted"]
fn known_issue_idle_permits_that_were_each_installed_leave_no_doubt() {
    let (mut scene, permit) = (Scene::new(), |id| rule(id, 0, false, Permit));
    scene.gate(rule("allow-1", 50, false, Permit));
    scene.list(permit("nft 1"), Vec::new());
    scene.gate(lift("allow-1"));
    scene.list(Vec::new(), Vec::new());
    scene.gate(rule("allow-2", 50, false, Permit));
    scene.list(permit("nft 2"), Vec::new());
    scene.gate(rule("block", 10, true, Deny));
    let both = [permit("nft 2"), rule("nft 3", -1, true, Deny)].concat();
    scene.list(both.clone(), both);
    assert_eq!(scene.doubted(), [], "a router that is up to date is doubted");
    assert_eq!(scene.ranking(), "allow-2 50, block 10");
}

#[test]
fn a_permit_that_alters_nothing_yet_stays_until_it_is_seen_to_be_missing() {
    let mut scene = Scene::new();
    scene.gate(rule("allow", 100, false, Permit));
    scene.wait(PATIENCE);
    assert_eq!(scene.ranking(), "allow 100");
    assert!(scene.log.iter().all(|it| it.meta.is_none()));
    scene.write(rule("nft 2", 0, true, Deny));
    assert_eq!(scene.ranking(), "nft 2 0");
    scene.write(lift("nft 2"));
    assert_eq!(scene.ranking(), "");
}

#[test]
fn a_permit_stays_while_it_lies_above_a_wider_one() {
    let mut scene = Scene::new();
    scene.gate([rule("wide", 90, true, Permit), rule("block", 50, true, Deny)].concat());
    scene.write([rule("nft 2", 0, true, Permit), rule("nft 3", -1, true, Deny)].concat());
    scene.gate(rule("host", 100, false, Permit));
    scene.wait(PATIENCE);
    assert_eq!(scene.ranking(), "host 100, wide 90, block 50");
    scene.gate(lift("wide"));
    assert!(scene.write([lift("nft 2"), rule("nft 1", 0, false, Permit)].concat()).is_empty());
    assert_eq!(scene.ranking(), "host 100, block 50");
}

#[test]
fn a_filter_stays_while_it_lies_under_a_wider_one() {
    let mut scene = Scene::new();
    scene.gate(rule("host", 90, false, Deny));
    scene.write(rule("nft 1", 0, false, Deny));
    scene.gate(rule("wide", 100, true, Deny));
    scene.write([lift("nft 1"), rule("nft 2", 0, true, Deny)].concat());
    scene.wait(PATIENCE);
    assert_eq!(scene.ranking(), "wide 100, host 90");
    scene.gate(lift("wide"));
    assert_eq!(scene.ranking(), "host 90");
    assert!(scene.write([lift("nft 2"), rule("nft 1", 0, false, Deny)].concat()).is_empty());
}

#[test]
fn an_idle_filter_outlasts_a_restart_if_the_switch_lists_it() {
    for (listed, ranking) in [(rule("nft 1", 0, false, Permit), "allow 100"), (Vec::new(), "")] {
        let mut scene = Scene::new();
        scene.gate(rule("allow", 100, false, Permit));
        scene.list(listed, Vec::new());
        scene.wait(PATIENCE);
        scene.restart(scene.log.len(), Vec::new());
        assert_eq!(scene.ranking(), ranking);
    }
}

#[test]
fn an_agent_that_inherits_a_gated_filter_reads_the_record_before_it_reports() {
    let (mut scene, permit) = (Scene::new(), || rule("nft 1", 0, false, Permit));
    scene.gate(rule("allow", 50, false, Permit));
    scene.list(permit(), Vec::new());
    scene.restart(scene.log.len(), Vec::new());
    scene.record(rule("block", 100, true, Deny));
    let deny = || rule("nft 2", 0, true, Deny);
    scene.list([deny(), permit()].concat(), deny());
    assert_eq!(scene.ranking(), "block 100, allow 50");
}

#[test]
#[should_panic = "it sends one at a time"]
fn known_issue_it_still_has_several_reports_of_routes_under_way() {
    let mut scene = with_an_exception();
    scene.restart(scene.log.len(), Vec::new());
    let Scene { mut reporter, now, .. } = scene;
    (1..5).for_each(|it| reporter.handle_observed(10, route(it, true)));
    let mut batches = Vec::new();
    for _ in 0..20 {
        let ids = Vec::from_iter(std::iter::from_fn(|| Some(reporter.poll_change()?.0)));
        ids.iter().for_each(|&id| reporter.handle_recorded(id));
        batches.push(ids.len());
        if let Some(Reading { after, .. }) = reporter.poll_fetch() {
            reporter.handle_recorded_changes(after, Some(Vec::new()), now);
        }
    }
    assert_eq!(batches.iter().sum::<usize>(), 4);
    assert!(batches.iter().any(|&it| it > 1), "it sends one at a time");
}

#[test]
fn a_permit_leaves_the_cut_if_it_is_flushed_and_not_if_only_its_deny_goes() {
    let permit = || rule("nft 1", 0, false, Permit);
    for (left, ranking) in [(Vec::new(), ""), (permit(), "allow 100")] {
        let mut scene = with_an_exception();
        scene.list([permit(), rule("nft 2", 0, true, Deny)].concat(), Vec::new());
        scene.list(left, [lift("nft 1"), lift("nft 2")].concat());
        assert_eq!(scene.ranking(), ranking);
    }
}

#[test]
fn an_idle_permit_goes_and_comes_back_with_its_rule() {
    let mut scene = Scene::new();
    scene.gate(rule("allow", 100, false, Permit));
    scene.wait(PATIENCE);
    for _ in 0..2 {
        scene.list(rule("nft 1", 0, false, Permit), Vec::new());
        assert_eq!(scene.ranking(), "allow 100");
        scene.list(Vec::new(), Vec::new());
        assert_eq!(scene.ranking(), "");
    }
}

#[test]
fn an_idle_permit_stays_when_its_rules_set_grows_around_it() {
    let mut scene = Scene::new();
    scene.gate(rule("allow", 100, false, Permit));
    scene.list(rule("nft 1", 0, false, Permit), Vec::new());
    scene.wait(PATIENCE);
    scene.list(rule("nft 1", 0, true, Permit), Vec::new());
    assert_eq!(scene.ranking(), "allow 100");
}

#[test]
fn it_goes_when_that_rule_is_removed() {
    let mut scene = Scene::new();
    scene.gate(rule("allow", 100, false, Permit));
    for is_wide in [false, true] {
        scene.list(rule("nft 1", 0, is_wide, Permit), Vec::new());
    }
    scene.wait(PATIENCE);
    scene.list(rule("nft 2", 0, true, Permit), Vec::new());
    assert_eq!(scene.ranking(), "allow 100", "the rules were only reloaded");
    scene.list(Vec::new(), Vec::new());
    assert_eq!(scene.ranking(), "");
}

#[test]
fn an_idle_permit_goes_when_a_wider_rule_takes_its_place_in_a_legacy_table() {
    let at =
        |place, is_wide| rule(&format!("nft legacy filter FORWARD {place}"), 0, is_wide, Permit);
    for second in [at(2, true), Vec::new()] {
        let mut scene = Scene::new();
        scene.gate(rule("host", 100, false, Permit));
        scene.list([at(1, false), second].concat(), Vec::new());
        scene.wait(PATIENCE);
        scene.list(at(1, true), Vec::new());
        assert_eq!(scene.ranking(), "");
    }
}

#[test]
fn so_it_does_when_a_reload_gives_its_handle_to_the_next_rule() {
    let mut scene = Scene::new();
    scene.gate(rule("host", 100, false, Permit));
    scene.list(
        [rule("nft 1", 0, false, Permit), rule("nft 2", 0, true, Permit)].concat(),
        Vec::new(),
    );
    scene.wait(PATIENCE);
    scene.list(rule("nft 1", 0, true, Permit), Vec::new());
    assert_eq!(scene.ranking(), "");
}

/// It denies all that leaves by a port.
fn guard(id: &str) -> Vec<Op> {
    let Op::SetFilter(it) = &rule(id, 0, true, Deny)[0] else { unreachable!() };
    let ports = Some(["p"].into_iter().collect());
    vec![Op::SetFilter(Filter { stage: Stage::Out, ports, ..Filter::clone(it) }.into())]
}

#[test]
fn a_filter_that_the_switch_shows_in_another_shape_is_lifted_by_its_id() {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        scene.gate(guard("guard"));
        // As the lowering has it on a router with a tunnel.
        scene.list(guard("nft 1"), ban("nft 1"));
        scene.wait(PATIENCE);
        if restarts {
            scene.restart(scene.log.len(), Vec::new());
        }
        assert_eq!((scene.ranking(), scene.doubted()), ("guard 0".into(), Vec::new()));
        scene.gate(lift("guard"));
        assert_eq!(scene.ranking(), "", "its gated deletion alters nothing");
        assert!(scene.list(Vec::new(), lift("nft 1")).is_empty());
        assert!(scene.log.iter().all(|it| it.meta.is_none()));
    }
}

#[test]
fn so_is_one_that_was_installed_while_no_agent_ran() {
    let mut scene = Scene::new();
    scene.record(guard("guard"));
    scene.listed = Vec::from_iter(
        Tables::from_iter(&guard("nft 1")).filters.into_values().map(Arc::unwrap_or_clone),
    );
    scene.restart(scene.log.len(), ban("nft 1"));
    assert_eq!(scene.ids(), ["guard"]);
}

#[test]
fn the_first_of_several_pieces_takes_the_id() {
    let Op::SetFilter(it) = &rule("nft 1 (2)", -1, false, Deny)[0] else { unreachable!() };
    let second = vec![Op::SetFilter(Filter { matching: to(6), ..Filter::clone(it) }.into())];
    let mut scene = Scene::new();
    scene.gate(guard("guard"));
    scene.list(guard("nft 1"), [ban("nft 1"), second].concat());
    for _ in 0..2 {
        assert_eq!(scene.ranking(), "guard 0, nft 1 (2) -1");
        assert_eq!(scene.doubted(), []);
        scene.restart(scene.log.len(), Vec::new());
    }
    scene.list(Vec::new(), [lift("nft 1"), lift("nft 1 (2)")].concat());
    assert_eq!(scene.cut(), scene.switch);
}

#[test]
fn a_filter_of_the_switchs_own_is_no_piece_of_a_gated_one() {
    let mut scene = Scene::new();
    scene.list(ban("nft 1"), ban("nft 1"));
    scene.gate(guard("guard"));
    scene.wait(PATIENCE);
    assert_eq!(scene.ids(), ["nft 1"]);
}
