//! Whether a step keeps every intent, whatever tables the blind switches have.
//!
//! An intent is about what comes in at its own entries. If none of those is blind, or leads a header to a
//! blind switch, the recorded tables tell all about that header.

use hopcheck_model::{Kind, Must, SwitchId};

use super::findings::Case;
use super::paths::Paths;
use crate::area::Area;
use crate::blind::{Altered, Check, Upstream};
use crate::sets::{Bdd, Set};
use crate::store::{Side, Sided};
use crate::walk::{Class, Vertex, Walker};

/// A blind switch with other tables for which the step could break an intent unexpectedly, in this class.
pub(crate) fn broken_for_blind(
    walker: &mut Walker,
    class: &Class,
    (changed, altered): (&[Sided<Vertex>], &[Altered]),
    check: &mut Check,
) -> Option<SwitchId> {
    let intents = &class.plane.intents;
    // `spread` looks no further than a switch's own ports.
    let is_far_reaching = |must: Must| !must.counts_ports();
    if altered.iter().any(|it| !it.tunnelled.is_empty())
        && intents.iter().any(|it| is_far_reaching(it.must))
    {
        // Any intent's packets may be inside.
        let tunnelled = Vec::from_iter(altered.iter().map(|it| (it.state, it.tunnelled)));
        if let Some(sender) = check.arrivals.sender_of(walker, class, &tunnelled) {
            return Some(sender);
        }
    }
    let own = intents.within(Area { dest: class.dest, focus: class.focus });
    own.filter(|(watched, _)| is_far_reaching(watched.intent.must)).find_map(|(watched, _)| {
        let case = Case { class, watched, only_new: true, rules: None };
        let shifted = shifted(walker, case, changed, check);
        shifted.iter().find_map(|&(_, set)| class.pick(&mut walker.bdd, set))?;
        exposed(walker, case, &shifted, check)
    })
}

/// Each changed state, with the intent's headers whose paths from there are worse for it, unexpectedly.
fn shifted(
    walker: &mut Walker,
    case: Case,
    changed: &[Sided<Vertex>],
    check: &mut Check,
) -> Vec<(Vertex, Set)> {
    let Case { class, watched, .. } = case;
    let from = |side: Side| Paths::new(walker, side, case, changed.iter().map(|it| it[side]));
    let Sided { before, after } = Sided::from_fn(from);
    check.visits += before.analysis.graph.len() + after.analysis.graph.len();
    let bdd = &mut walker.bdd;
    let unexpected =
        check.expectations.unexpected(bdd, class, Kind::Intent, Some(&watched.intent.id));
    let own = watched.headers(bdd, class);
    let counted = bdd.and(own, unexpected);
    let worse = |bdd: &mut Bdd, pair: &Sided<Vertex>| {
        let (old, new) = (before.id(pair.before), after.id(pair.after));
        let newly_hit = bdd.minus(after.hits[new], before.hits[old]);
        let no_longer_hit = bdd.minus(before.hits[old], after.hits[new]);
        let newly_straying = bdd.minus(after.strays[new], before.strays[old]);
        let worse = match watched.intent.must {
            Must::Reach => bdd.or(no_longer_hit, newly_straying),
            Must::Agree => bdd.or(no_longer_hit, newly_hit),
            _ => newly_hit,
        };
        bdd.and(worse, counted)
    };
    changed.iter().map(|pair| (pair.after, worse(bdd, pair))).collect()
}

fn exposed(
    walker: &mut Walker,
    case: Case,
    shifted: &[(Vertex, Set)],
    Check { blind, arrivals, .. }: &Check,
) -> Option<SwitchId> {
    let mut entries = Vec::new();
    case.watched.from.switches().for_each(|switch| case.add_entries(switch, &mut entries));
    let entries = entries.into_iter().filter_map(|(_, ingresses)| ingresses.after);
    let upstream = Upstream::new(walker, case.class, entries.map(Vertex::Ingress).collect());
    // What a blind switch could bring to the change counts for every entry that leads there.
    let sent = arrivals.sent_to(walker, case.class, shifted);
    let mut shared = walker.bdd.union(&Vec::from_iter(sent.into_iter().map(|(_, set)| set)));
    let mut bringing = upstream.bringing(walker, shifted);
    if case.watched.intent.must == Must::Agree {
        // Each entry's finding depends on all the others.
        let any = walker.bdd.union(&bringing);
        walker.bdd.grow_by(&mut shared, any);
    }
    bringing.iter_mut().for_each(|own| _ = walker.bdd.grow_by(own, shared));
    upstream.first_met(walker, &bringing, blind)
}
