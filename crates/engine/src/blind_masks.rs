//! Whether a finding is no news only by a blind switch's last tables.
//!
//! That switch may have mended its part. So the two sides are compared again, on the paths that keep off blind switches.

use hopcheck_model::{Kind, SwitchId};

use crate::Blind;
use crate::judge::Expectations;
use crate::sets::Set;
use crate::store::{Side, Sided};
use crate::walk::{Analysis, Class, Fate, Finding, Graph, Vertex, Walker, entry_doors};

/// How packets can fare from the blind switches, by their last tables.
pub(crate) fn last_fates(walker: &mut Walker, class: &Class, blind: &Blind) -> Sided<Fate> {
    Sided::from_fn(|side| {
        let view = class.plane.view(side);
        let switches = blind.switches.iter().filter(|&&it| view.network.has_switch(it));
        let mut roots = Vec::from_iter(switches.flat_map(|&switch| {
            let ports = view.network.switch(switch).ports.keys().map(Some).chain([None]);
            ports.map(move |port| Vertex::Door(view.door(switch, port)))
        }));
        roots.dedup();
        let paths = Analysis::new(walker, view, class, roots.iter().copied());
        let fates = Vec::from_iter(roots.into_iter().map(|it| paths.fate(paths.graph.id(it))));
        let mut any =
            |of: fn(&Fate) -> Set| walker.bdd.union(&Vec::from_iter(fates.iter().map(of)));
        Fate {
            delivered: any(|it| it.delivered),
            denied: any(|it| it.denied),
            lost: any(|it| it.lost),
            looping: any(|it| it.looping),
        }
    })
}

/// A blind switch without which the step would have a new and unexpected finding for one of the `suspects`.
/// It walks the whole network, so only the limit on symbolic work bounds it, and not that on visits.
pub(crate) fn masking(
    walker: &mut Walker,
    class: &Class,
    suspects: Set,
    (blind, expectations): (&Blind, &Expectations),
) -> Option<SwitchId> {
    let views = Sided::from_fn(|side| class.plane.view(side));
    let network = class.plane.network();
    let mut entries = Vec::new();
    for switch in (0..network.switch_slots() as u32).map(SwitchId) {
        if network.has_switch(switch) && !blind.has(switch) {
            entry_doors(class.plane, switch, &mut entries);
        }
    }
    let roots = |side: Side| entries.iter().filter_map(move |it| it.1[side].map(Vertex::Door));
    let known = Sided::from_fn(|side| {
        let graph = Graph::explore(walker, views[side], class, roots(side));
        Analysis::of(walker, views[side], class, graph.stopping_at(|it| blind.has(it)))
    });
    let bdd = &mut walker.bdd;
    let [mut looping, mut lost, mut inconsistent, mut wanted] = [Set::NONE; 4];
    for (_, doors) in &entries {
        let Sided { before, after } = Sided::from_fn(|side| {
            let root = doors[side].map(|door| known[side].graph.id(Vertex::Door(door)));
            root.map(|root| known[side].fate(root)).unwrap_or_default()
        });
        wanted = bdd.union(&[wanted, before.delivered, after.delivered]);
        for (kind, row) in Fate::ROWS {
            let [old, new] = [before, after].map(|it| it.finding(bdd, kind, row));
            let total = match kind {
                Kind::Loop => &mut looping,
                Kind::BlackHole => &mut lost,
                _ => &mut inconsistent,
            };
            bdd.grow_by_excess(total, new, old);
        }
    }
    let dead_ends = Sided::from_fn(|side| {
        let roots = Vec::from_iter(roots(side).map(|root| known[side].graph.id(root)));
        known[side].losses(bdd, &roots).remove(&Finding::DeadEnd).unwrap_or_default()
    });
    lost = bdd.and(lost, wanted);
    bdd.grow_by_excess(&mut lost, dead_ends.after, dead_ends.before);
    let kinds =
        [(looping, Kind::Loop), (lost, Kind::BlackHole), (inconsistent, Kind::Inconsistent)];
    let news = kinds.map(|(set, kind)| {
        let unexpected = expectations.unexpected(bdd, class, kind, None);
        bdd.and(set, unexpected)
    });
    let news = bdd.union(&news);
    let news = bdd.and(news, suspects);
    class.pick(bdd, news)?;

    // If those headers come to none, the finding was of a blind switch's own entries.
    let graph = &known.before.graph;
    let reached = graph.forward(bdd, roots(Side::Before).map(|it| (graph.id(it), news)), |_| true);
    let reached = (0..graph.len()).filter(|&id| !reached[id].is_empty());
    let mut met = reached.filter_map(|id| graph.vertex(id).switch());
    met.find(|&it| blind.has(it)).or(blind.switches.first().copied())
}
