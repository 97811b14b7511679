//! What a flow's actions, and the groups that they name, do to a packet.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use hopcheck_model::{Action, Name};

use crate::device::dead_port;
use crate::policy::Then;

/// A switch's ports and groups.
#[derive(Default)]
pub struct Outputs {
    /// By number.
    pub names: BTreeMap<String, Name>,
    pub down: BTreeSet<Name>,
    groups: BTreeMap<String, Result<Vec<Name>, String>>,
}

impl Outputs {
    pub fn port(&self, number_or_name: &str) -> Name {
        self.names.get(number_or_name).cloned().unwrap_or(number_or_name.trim_matches('"').into())
    }

    pub fn read_groups(&mut self, text: &str) -> anyhow::Result<()> {
        for line in text.lines().filter_map(|line| line.trim().strip_prefix("group_id=")) {
            let mut parts = line.split(",bucket=");
            let (id, head) =
                parts.next().and_then(|it| it.split_once(',')).context("a group has no type")?;
            let ports = self.group(head.split(',').any(|it| it == "type=ff"), parts);
            self.groups.insert(id.into(), ports);
        }
        Ok(())
    }

    fn group<'a>(
        &self,
        is_failover: bool,
        buckets: impl Iterator<Item = &'a str>,
    ) -> Result<Vec<Name>, String> {
        let mut ports = Vec::new();
        for bucket in buckets {
            let (head, actions) = bucket.split_once("actions=").unwrap_or((bucket, ""));
            if head.contains("watch_group:") {
                return Err("a bucket of its group watches another group".into());
            }
            let watched = head
                .split(',')
                .find_map(|it| it.strip_prefix("watch_port:"))
                .map(|it| self.port(it));
            if watched.as_ref().is_some_and(|it| self.down.contains(it)) {
                continue;
            }
            let Then::Act(Action::Ports(own)) = self.interpret(actions) else {
                return Err(format!("a bucket of its group does {actions:?}"));
            };
            ports.extend(
                own.iter().map(
                    |it| {
                        if self.down.contains(it) { dead_port(it) } else { Name::new(it) }
                    },
                ),
            );
            if is_failover {
                break;
            }
        }
        Ok(ports)
    }

    pub fn interpret(&self, actions: &str) -> Then {
        let (mut ports, mut onward) = (None::<Vec<Name>>, Vec::new());
        for action in
            actions.replace("resubmit(,", "goto_table:").split(',').filter(|it| !it.is_empty())
        {
            let changes_frame = ["->eth_src", "->eth_dst", "->vlan_vid", "->vlan_pcp"]
                .iter()
                .any(|it| action.ends_with(it));
            match action.split_once(':').unwrap_or((action, "")) {
                ("output", port) if !port.contains(['[', '(']) => {
                    ports.get_or_insert_default().push(self.port(port))
                }
                ("group", id) => match self.groups.get(id) {
                    Some(Ok(own)) => ports.get_or_insert_default().extend(own.iter().cloned()),
                    Some(Err(why)) => return Then::Unmodelled(why.clone()),
                    None => return Then::Unmodelled(format!("its group {id} isn't in the dump")),
                },
                ("goto_table", table)
                    if let Ok(table) = table.trim_end_matches(')').parse::<u8>() =>
                {
                    onward.push(Then::Goto(table.into()))
                }
                ("LOCAL", _) => onward.push(Then::Act(Action::Deliver)),
                (
                    "drop" | "dec_ttl" | "mod_dl_src" | "mod_dl_dst" | "mod_vlan_vid" | "push_vlan"
                    | "pop_vlan" | "strip_vlan" | "set_queue",
                    _,
                ) => {}
                ("set_field", _) if changes_frame => {}
                _ => return Then::Unmodelled(format!("it has the action {action:?}")),
            }
        }
        onward.extend(ports.map(|ports| Then::Act(Action::Ports(ports.into_iter().collect()))));
        match onward.pop() {
            _ if !onward.is_empty() => {
                Then::Unmodelled("it sends copies of a packet to several places".into())
            }
            then => then.unwrap_or(Then::Act(Action::Deny)),
        }
    }
}
