//! What a report may say, since it states a fact, but a proposal may not: an operation that would
//! act on nothing, and so pass as safe, where the device will do what was meant.

use std::collections::{BTreeMap, BTreeSet};

use crate::json::Malformed;
use crate::{Action, Change, Hook, Match, Name, Network, Op, PortSet, SwitchId};

impl Match {
    pub fn check_ranges(&self) -> Result<(), Malformed> {
        let mut ranges = ["proto", "sport", "dport", "dscp"].into_iter().zip(self.intervals());
        ranges.find(|(_, range)| range.is_empty()).map_or(Ok(()), |(field, range)| {
            let (first, last) = (range.first, range.last);
            let problem = format!("runs backwards, so it matches nothing; write [{last}, {first}]");
            Err(Malformed::new(field, problem))
        })
    }

    /// Says why no header matches, if none does.
    pub fn check_not_empty(&self) -> Result<(), Malformed> {
        self.check_ranges()?;
        let problem = "is of another family than dst, so nothing matches; use one family";
        if self.is_empty() { Err(Malformed::new("src", problem)) } else { Ok(()) }
    }
}

impl Change {
    /// Finds a range that runs backwards.
    pub fn check_ranges(&self) -> Result<(), Malformed> {
        let ops = self.ops.iter().enumerate().filter_map(|(index, op)| match op {
            Op::SetFilter(filter) => Some(("ops", index, &filter.matching)),
            Op::SetUnmodelled(rule) => Some(("ops", index, &rule.matching)),
            _ => None,
        });
        let expected = self.expect.iter().enumerate().map(|(at, it)| ("expect", at, &it.matching));
        ops.chain(expected).try_for_each(|(list, index, matching)| {
            matching.check_ranges().map_err(|it| it.inside(format_args!("{list}[{index}].match")))
        })
    }
}

/// Ports that proposals shut, open or bind a rule to, and that nothing else has been seen to name.
#[derive(Clone, Debug, Default)]
pub struct UnknownPorts(BTreeMap<SwitchId, BTreeSet<Name>>);

impl UnknownPorts {
    /// Those that the network lacks. Show it the switches' tables before a [`Self::check`].
    pub fn of<'a>(changes: impl IntoIterator<Item = &'a Change>, network: &Network) -> Self {
        let mut unknown = Self::default();
        for change in changes {
            let known = &network.switch(change.switch).ports;
            for port in change.ops.iter().flat_map(subjects).filter(|it| !known.contains_key(*it)) {
                unknown.0.entry(change.switch).or_default().insert(port.into());
            }
        }
        unknown
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, other: &Self) {
        for (&switch, ports) in &other.0 {
            self.0.entry(switch).or_default().extend(ports.iter().cloned());
        }
    }

    /// Keeps those that are among the others too.
    pub fn keep(&mut self, others: &Self) {
        self.0.retain(|switch, ports| {
            ports.retain(|port| others.0.get(switch).is_some_and(|it| it.contains(port)));
            !ports.is_empty()
        });
    }

    /// Takes note of a rule that a switch has.
    pub fn learn(&mut self, switch: SwitchId, op: &Op) {
        let Some(ports) = self.0.get_mut(&switch) else { return };
        let exits = exits(op).into_iter().flat_map(PortSet::iter);
        subjects(op).chain(exits).for_each(|port| _ = ports.remove(port));
        if ports.is_empty() {
            self.0.remove(&switch);
        }
    }

    /// Checks the next change. If it passes, later ones may name the ports that it forwards to.
    pub fn check(&mut self, change: &Change, network: &Network) -> Result<(), Malformed> {
        let Some(before) = self.0.get(&change.switch).cloned() else { return Ok(()) };
        for (index, op) in change.ops.iter().enumerate() {
            let unknown = self.0.get(&change.switch);
            if let Some(port) = subjects(op).find(|it| unknown.is_some_and(|all| all.contains(*it)))
            {
                self.0.insert(change.switch, before);
                let field = if matches!(op, Op::SetPort { .. }) { "port" } else { "ports" };
                let problem = no_such_port(change.switch, port, network);
                return Err(Malformed::new(&format!("ops[{index}].{field}"), problem));
            }
            self.learn(change.switch, op);
        }
        Ok(())
    }
}

fn no_such_port(switch: SwitchId, port: &str, network: &Network) -> String {
    let switch = network.switch(switch);
    let advice = match switch.ports.keys().find(|it| it.eq_ignore_ascii_case(port)) {
        Some(meant) => format!("did you mean {meant:?}?"),
        None => "check its name, or add it to the network first".into(),
    };
    format!("{:?} has no port {port:?}, in the network or in its tables; {advice}", switch.name)
}

/// The ports that an operation shuts or opens, or binds a rule to.
fn subjects(op: &Op) -> impl Iterator<Item = &str> {
    let (one, many) = match op {
        Op::SetPort { port, .. } => (Some(&**port), None),
        Op::SetFilter(filter) => (None, filter.ports.as_ref()),
        Op::SetUnmodelled(rule) => match &rule.hook {
            Some(Hook::Filter { ports, .. }) => (None, ports.as_ref()),
            _ => (None, None),
        },
        _ => (None, None),
    };
    one.into_iter().chain(many.into_iter().flat_map(PortSet::iter))
}

/// The ports that it forwards to.
pub(crate) fn exits(op: &Op) -> Option<&PortSet> {
    let action = match op {
        Op::SetGroup { ports, .. } => return Some(ports),
        Op::SetRoute { action, .. } => action,
        Op::SetFilter(filter) => &filter.action,
        _ => return None,
    };
    let action = if let Action::Rewrite(it) = action { it.then.as_ref()? } else { action };
    if let Action::Ports(ports) = action { Some(ports) } else { None }
}
