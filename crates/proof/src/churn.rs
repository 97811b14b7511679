//! Tests that tenants who come and go leave nothing behind, and that a route's going costs only what it changes.

use std::sync::Arc;

use hopcheck_model::{Change, Network, Scope, Step, SwitchId, json};
use hopcheck_tables::{Label, Tables};

use crate::{Limits, MarkCounts, Proof};

/// More than a small layer has.
const SWITCHES: usize = 150;
/// So many that their aggregate isn't small either.
const HOSTS: usize = 20;
/// After this many, tenants have the same shapes again, at new addresses.
const SHAPES: usize = 6;

/// A switch, an operation, and the one that takes it back.
type Rule = (usize, String, String);

/// What must be as it was once a tenant has gone.
#[derive(Debug, PartialEq)]
struct Given {
    layers: usize,
    members: usize,
    labels: usize,
    actions: usize,
    marks: MarkCounts,
    steered_layers: usize,
    layers_with_many_ends: usize,
}

/// A ring, whose default routes lead left to switch 0.
struct Ring {
    tables: Tables,
    proof: Proof,
}

fn change(network: &Network, switch: usize, op: &str) -> Change {
    let line = format!(r#"{{"switch":"s{switch}","seq":1,"ops":[{op}]}}"#);
    json::parse_change(network, line.as_bytes()).expect("it is well formed")
}

fn via(port: &str) -> String {
    format!(r#"{{"ports":["{port}"]}}"#)
}

fn route(switch: usize, dst: &str, action: &str) -> Rule {
    let set = format!(r#"{{"op":"set_route","dst":"{dst}","action":{action}}}"#);
    (switch, set, format!(r#"{{"op":"delete_route","dst":"{dst}"}}"#))
}

fn filter(
    switch: usize,
    id: &str,
    (stage, port): (&str, &str),
    matching: &str,
    action: &str,
) -> Rule {
    let place = format!(r#""id":"{id}","stage":"{stage}","priority":1,"ports":["{port}"]"#);
    let set = format!(r#"{{"op":"set_filter",{place},"match":{{{matching}}},"action":{action}}}"#);
    (switch, set, format!(r#"{{"op":"delete_filter","id":"{id}"}}"#))
}

fn base() -> Vec<Rule> {
    let mut rules = Vec::new();
    for switch in 0..SWITCHES {
        rules.push(route(switch, "0.0.0.0/0", &via(if switch == 0 { "x" } else { "l" })));
        let own = format!(r#""proto":6,"dport":{}"#, 1 + switch % 3);
        rules.push(filter(switch, "exit", ("out", "x"), &own, r#""deny""#));
        for entry in (0..12).filter(|_| switch % 50 == 10) {
            let matching = format!(r#""proto":17,"dport":{}"#, switch * 100 + entry);
            rules.push(filter(switch, &format!("z{entry}"), ("in", "r"), &matching, r#""deny""#));
        }
    }
    rules
}

/// An aggregate that goes against the defaults, hosts that have moved, a second table and a flow.
fn tenant(number: usize) -> Vec<Rule> {
    let (shape, dst) = (number % SHAPES, format!("10.{number}.0.0/16"));
    let (home, name, mut rules) = (SWITCHES - 3 - shape, format!("t{number}"), Vec::new());
    let group = format!(r#"{{"op":"set_group","id":"{name}","ports":["l","r"]}}"#);
    rules.push((5, group, format!(r#"{{"op":"delete_group","id":"{name}"}}"#)));
    rules.push(route(home, &dst, &via("x")));
    for switch in (0..home).rev() {
        let action =
            if switch == 5 && shape > 2 { format!(r#"{{"group":"{name}"}}"#) } else { via("r") };
        rules.push(route(switch, &dst, &action));
    }
    for host in 0..HOSTS {
        let (dst, rack) = (format!("10.{number}.0.{host}/32"), 8 + host * 6);
        rules.extend([route(rack, &dst, &via("x")), route(rack + 2, &dst, &via("l"))]);
        rules.extend([route(rack + 1, &dst, &via("l")), route(rack + 3, &dst, &via("x"))]);
    }
    // It leads round to switches that have only their defaults, and makes placeholders of them.
    rules.push(route(0, &format!("10.{number}.2.0/24"), &via("l")));
    let steered = format!(r#""dst":"10.{number}.1.0/24""#);
    rules.push(filter(20, &name, ("in", "l"), &steered, &via("x")));
    let gapped = format!(r#""dst":"{dst}","src":"1.0.0.1/255.0.{number}.1""#);
    rules.push(filter(30, &name, ("in", "l"), &gapped, &via("l")));
    rules
}

impl Ring {
    fn new(limits: Limits) -> Self {
        let mut network =
            json::parse_network(br#"{"switches":[],"links":[]}"#).expect("it is well formed");
        for switch in 0..SWITCHES {
            let id = network.add_switch(&format!("s{switch}"), false).expect("it is new");
            network.add_edge_port(id, "x").expect("it is free");
        }
        for switch in 0..SWITCHES {
            let [own, next] = [switch, (switch + 1) % SWITCHES].map(|it| SwitchId(it as u32));
            network.add_link((own, "r"), (next, "l")).expect("they are free");
        }
        let mut tables = Tables::new(Arc::new(network.clone()), Scope::everything());
        for line in base().iter().map(|rule| change(&network, rule.0, &rule.1)) {
            tables.load(line.switch, &line.ops);
        }
        tables.finish_load();
        Self { proof: Proof::new(&mut tables, limits), tables }
    }

    fn take(&mut self, step: &Step) {
        self.tables.open(step);
        self.proof.note(&mut self.tables);
        self.proof.suspects(&self.tables, &self.tables.scope);
        self.tables.close();
        self.proof.settle(&mut self.tables);
    }

    fn write(&mut self, switch: usize, op: &str) {
        self.take(&change(self.tables.network(hopcheck_tables::Side::After), switch, op).into());
    }

    fn come_and_go(&mut self, number: usize) {
        let (mut rules, before) = (tenant(number), self.given());
        rules.iter().for_each(|rule| self.write(rule.0, &rule.1));
        let during = self.given();
        assert!(during.labels > before.labels && during.members > self.tables.route_count());
        if number % 2 == 1 {
            rules.reverse();
        }
        rules.iter().for_each(|rule| self.write(rule.0, &rule.2));
        // A layer that has lost its placeholders goes with the next step.
        self.take(&Step::default());
    }

    fn given(&self) -> Given {
        let (tables, [steered_layers, layers_with_many_ends, ..]) =
            (&self.tables, self.proof.routes.held());
        let members = || tables.layers.iter().flat_map(|it| tables.layers[it.1].members());
        Given {
            layers: tables.layers.len(),
            members: members().count(),
            labels: members().filter(|it| it.label() != Label::NONE).count(),
            actions: tables.switch_ids().map(|it| tables.switch(it).actions.count()).sum(),
            marks: self.proof.mark_counts(),
            steered_layers,
            layers_with_many_ends,
        }
    }

    /// What is kept for the next tenant: colours, comparisons of exits, and room for filters.
    fn kept(&self) -> [usize; 3] {
        let room = self.tables.switch_ids().map(|it| self.tables.switch(it).filters.room()).sum();
        [self.proof.acls.colours.count(), self.proof.routes.held()[3], room]
    }
}

#[test]
fn tenants_leave_nothing_behind() {
    // The second gives up the colours of any layer that has an uneven fork.
    for limits in [Limits::default(), Limits { uneven_forks: 0, ..Limits::default() }] {
        let mut ring = Ring::new(limits);
        let (given, mut kept) = (ring.given(), None);
        for number in 0..SHAPES * 4 {
            ring.come_and_go(number);
            assert_eq!(ring.given(), given, "after tenant {number}");
            assert!(ring.proof.routes.held()[2] <= HOSTS * 2, "debts, after tenant {number}");
            if number >= SHAPES * 2 {
                assert_eq!(ring.kept(), *kept.get_or_insert(ring.kept()), "after tenant {number}");
            }
        }
        assert!(ring.kept().iter().all(|&count| count > 0));
    }
}

#[test]
fn a_withdrawn_exit_spares_the_classes_that_a_longer_route_hid_it_from() {
    let mut ring = Ring::new(Limits::default());
    tenant(0).iter().for_each(|rule| ring.write(rule.0, &rule.1));
    let before = ring.proof.routes.ends.checked_classes;
    ring.write(0, &route(0, "0.0.0.0/0", &via("x")).2);
    assert_eq!(ring.proof.routes.ends.checked_classes - before, 1);
}
