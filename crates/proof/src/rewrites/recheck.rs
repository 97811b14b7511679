//! For tests, holds all that is kept about rewrites against the tables.

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Cube, Dest, Does, Side, Tables};

use super::landing::{Ends, Landing};
use super::{Access, Aim, Key, Rewrites, Rule};
use crate::marks::Flaws;
use crate::routes::{Routes, View, is_exit, local_flaws};

impl Rewrites {
    pub fn recheck(&self, tables: &Tables, ends: Ends) -> Result<(), String> {
        self.recheck_rules(tables, ends.0)?;
        for &(aim, ..) in self.aims.iter() {
            let Aim::Tunnel(end) = aim else { continue };
            let (kept, fresh) = (&self.target(aim).landing, landing(tables, ends.0, end));
            if !kept.allows_for(&fresh) {
                return Err(format!("tunnels to {end:?} land as {fresh:?}, and not as {kept:?}"));
            }
            if fresh.is_relayed && !self.has_had_relayed_tunnels {
                return Err(format!("tunnels to {end:?} aren't known to be relayed"));
            }
        }
        let mut fresh = self.clone();
        for (id, kept) in self.groups.places().filter_map(|it| Some((it.0, it.1.as_ref()?))) {
            fresh.settle_group(tables, ends, id);
            let mut batches = kept.batches.iter().zip(&fresh.group(id).batches);
            if batches.any(|(kept, fresh)| kept.is_apart && !fresh.is_apart)
                || (&kept.places, &kept.targets)
                    != (&fresh.group(id).places, &fresh.group(id).targets)
                || fresh.watched.has(id) && !self.watched.has(id)
                || fresh.disguising.has(id) && !self.disguising.has(id)
            {
                return Err(format!("the rewrites of {:?} are out of date", kept.source));
            }
        }
        Ok(())
    }

    /// Each rule that rewrites must be known, and so must it be if links lead to it.
    fn recheck_rules(&self, tables: &Tables, routes: &Routes) -> Result<(), String> {
        let has = |key, rule: Rule, access: Access| {
            let mut batches =
                self.ids.get(&key).into_iter().flat_map(|&it| &self.group(it).batches);
            batches.any(|it| {
                it.rules.contains(&rule) && (it.access == access || it.access.is_by_links())
            })
        };
        for switch in tables.switch_ids() {
            let rewrites = |it| local_flaws(tables.switch(switch), it).contains(Flaws::REWRITE);
            for (dest, layer) in tables.layers.iter().filter(|it| tables.holds(it.0.into())) {
                let parts = View::new(tables, &routes.steers, Some(layer)).parts(switch);
                let nearest = tables
                    .layers
                    .outward(layer)
                    .find(|&it| tables.layers[it].get(switch).is_some());
                for part in parts.iter().filter(|it| rewrites(it.action)) {
                    let rule = Rule { switch, slot: None, action: part.action };
                    if !nearest.is_some_and(|it| has(Key::Layer(it), rule, part.access())) {
                        return Err(format!(
                            "{switch:?} isn't known to rewrite {dest:?} as {part:?}"
                        ));
                    }
                }
            }
            for (cube, rule, access) in other_filters(tables, routes, switch) {
                if rewrites(rule.action) && !has(Key::Match(cube), rule, access) {
                    return Err(format!("{rule:?} isn't known to rewrite {cube:?}"));
                }
            }
        }
        Ok(())
    }
}

/// A switch's filters that are no layer's.
fn other_filters(
    tables: &Tables,
    routes: &Routes,
    switch: SwitchId,
) -> impl Iterator<Item = (Cube, Rule, Access)> {
    let (filters, wiring) =
        (&tables.switch(switch).filters, tables.switch(switch).wiring(Side::After));
    let all = filters.iter(Side::After).filter(move |it| !routes.steers.has(switch, it.0));
    all.map(move |(slot, entry)| {
        let list = filters.list_of(slot);
        let is_for_entries = list.ports.is_some() && !list.binds_any(&wiring.links);
        let access = if is_for_entries { Access::Entries } else { Access::Steered };
        (filters.cube(slot), Rule { switch, slot: Some(slot), action: entry.action }, access)
    })
}

/// From a look at every switch, and not only at the ends that the proof knows.
fn landing(tables: &Tables, routes: &Routes, end: Dest) -> Landing {
    let view = View::new(tables, &routes.steers, Some(tables.layers.over(end)));
    let mut landing = Landing::default();
    for id in tables.switch_ids() {
        let switch = tables.switch(id);
        let parts = view.parts(id).into_iter().map(|it| (it.action, true));
        let filters = other_filters(tables, routes, id)
            .filter(|it| it.0.overlaps(&end.into()) && it.2 != Access::Entries)
            .map(|it| (it.1.action, false));
        for (action, is_whole) in parts.chain(filters).filter(|it| it.0 != ActionId::PERMIT) {
            if switch.actions.get(action).does != Does::Rewrite {
                landing.delivers |= is_exit(switch, action);
            } else if is_whole && switch.actions.rewrite(action).only_decaps() {
                landing.switches.push(id);
            } else {
                landing.note_unknown(end, switch, action);
            }
        }
    }
    landing
}

impl Landing {
    fn allows_for(&self, other: &Self) -> bool {
        other.switches.iter().all(|it| self.switches.contains(it))
            && self.delivers >= other.delivers
            && self.is_unknown >= other.is_unknown
            && self.is_relayed >= other.is_relayed
            && self.other_ways >= other.other_ways
            && other.relays.iter().all(|it| self.relays.contains(it))
    }
}
