//! The route tables that a switch may have, and hasn't sent.

use std::collections::BTreeSet;

use hopcheck_model::{Family, Hook, Match, Name, Op, Prefix, Unmodelled};

use super::meaning::Meaning;
use super::tree::{Key, Kind};
use crate::used::TablesInUse;

const SILENT: &str = "the switch has sent no routes, and may not be set to stream them";
const UNSYNCED: &str = "the switch hasn't said that it has sent all these routes";

impl Meaning<'_> {
    pub fn unsent_tables(&self, in_use: &TablesInUse) -> Vec<Op> {
        let tree = self.tree;
        let kinds = [Kind::Route4, Kind::Route6, Kind::Synced].into_iter();
        let mut instances = BTreeSet::from_iter(kinds.flat_map(|it| tree.streaming(it)).cloned());
        if instances.iter().all(|it| self.ignored.contains(it)) {
            return vec![doubt("routes".into(), Match::ANY, None, SILENT)];
        }
        instances.extend(tree.streaming(Kind::Instance).cloned());
        let tells_its_instances = tree.streaming(Kind::Instance).next().is_some();
        let vrfs = BTreeSet::from_iter(instances.iter().filter_map(|it| self.names.vrf(it)));
        let network = &self.names.network;
        let others = network.vrfs().filter(|it| !tells_its_instances && !vrfs.contains(&it.0));
        instances.extend(others.map(|(_, vrf)| self.names.own_vrf(vrf)));

        let instances = instances.iter().filter(|it| !self.ignored.contains(*it));
        let tables = instances.flat_map(|own| Family::ALL.map(|it| (own, it)));
        tables.filter_map(|(own, family)| self.unsent_table(own, family, in_use)).collect()
    }

    fn unsent_table(&self, instance: &Name, family: Family, in_use: &TablesInUse) -> Option<Op> {
        let (kind, table, leaf) = match family {
            Family::V4 => (Kind::Route4, "ipv4-unicast", "state/ipv4-unicast"),
            Family::V6 => (Kind::Route6, "ipv6-unicast", "state/ipv6-unicast"),
        };
        let (tree, vrf) = (self.tree, self.names.vrf(instance));
        let has_sent_some = tree.streams(kind, instance);
        let is_in_use = |it| in_use.0.contains(&(self.names.network.vrf_name(it).clone(), family));
        let synced = Key { kind: Kind::Synced, owner: instance.clone(), id: Name::default() };
        let why = match tree.entries.get(&synced).and_then(|it| it.get(leaf)) {
            Some(value) if value == "true" => return None,
            _ if !has_sent_some && self.ignored.contains(table) => return None,
            Some(_) => UNSYNCED,
            // The leaf's default is false, on a switch that has such leaves.
            None if tree.streams(Kind::Synced, instance) && has_sent_some => UNSYNCED,
            None if !has_sent_some && vrf.is_some_and(is_in_use) => SILENT,
            None => return None,
        };
        let matching = Match { vrf, dst: Some(Prefix::all(family).into()), ..Match::ANY };
        // Beside the routes that have come, one that is missing may be longer than any.
        let hook = (!has_sent_some).then_some(Hook::Route { length: 0 });
        Some(doubt(format!("{instance} {table}").into(), matching, hook, why))
    }
}

fn doubt(id: Name, matching: Match, hook: Option<Hook>, why: &str) -> Op {
    Op::SetUnmodelled(Unmodelled { id, matching, hook, why: why.into() }.into())
}
