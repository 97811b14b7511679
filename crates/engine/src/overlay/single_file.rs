//! Clears a class whose packets never have a choice of outcome, which is the usual tenant route.
//!
//! A new finding needs a path that passes a changed state after the step. Suppose that from each
//! switch upstream of those states the routes lead one way only, a tunnel with a single end counting
//! as one step, and that way ends delivered or denied. A deny can only cut such a path short. So the
//! entries that have those paths have no finding at all, whatever their filters say.

use hopcheck_model::{End, Fields, Key, Rewrite, SwitchId};

use crate::judge::Upstream;
use crate::store::{Dest, Side};
use crate::walk::{Class, Landing, Target, Walker};

/// The most switches upstream, and the most steps from each. A loop runs into it.
const MOST_SWITCHES: usize = 32;

enum Next {
    Switch(SwitchId),
    /// Delivered or denied.
    Done,
}

pub(crate) fn goes_in_single_file(
    walker: &mut Walker,
    class: &Class,
    changed: &[SwitchId],
) -> bool {
    let plane = class.plane;
    if plane.delta.edited || !plane.settings.shortcuts {
        return false;
    }
    let mut upstream = Upstream::of(changed);
    upstream.extend(walker, class, MOST_SWITCHES)
        && upstream.switches.iter().all(|&switch| ends_well(walker, class, switch))
}

fn ends_well(walker: &mut Walker, class: &Class, mut switch: SwitchId) -> bool {
    for _ in 0..MOST_SWITCHES {
        match only_step(walker, class, switch) {
            Some(Next::Switch(next)) => switch = next,
            last => return last.is_some(),
        }
    }
    false
}

/// `None` if the switch has several steps for the class, or loses it.
fn only_step(walker: &mut Walker, class: &Class, switch: SwitchId) -> Option<Next> {
    let view = class.plane.view(Side::After);
    let config = view.config(switch);
    (config.u_turns && !config.may_steer(class.dest)).then_some(())?;
    let route = class.action(Side::After, switch);
    if let Some(rewrite) = class.plane.actions.get(route?).rewrite() {
        return through_tunnel(walker, class, switch, rewrite);
    }
    let fan = walker.fans.of_route(view, switch, route);
    if let Some(end) = fan.end() {
        return matches!(end, End::Delivered | End::Denied).then_some(Next::Done);
    }
    let mut spokes = walker.fans.spokes(fan);
    let (Some(spoke), None) = (spokes.next(), spokes.next()) else { return None };
    match spoke.to {
        Target::Door(door) => Some(Next::Switch(door.switch)),
        Target::Edge(_) => Some(Next::Done),
        Target::Unlinked(_) => None,
    }
}

/// `None` unless the rewrite only puts on one header, and all paths of that end at one switch that
/// delivers it or only takes it off.
fn through_tunnel(
    walker: &mut Walker,
    class: &Class,
    from: SwitchId,
    rewrite: &Rewrite,
) -> Option<Next> {
    let (plane, view) = (class.plane, class.plane.view(Side::After));
    let [outer] = &rewrite.encap[..] else { return None };
    let only_encaps = !rewrite.decap && rewrite.set == Fields::default() && rewrite.then.is_none();
    (only_encaps && view.network.has_vrf(outer.vrf)).then_some(())?;
    let underlay = Class::of_tunnels_to(plane, Dest::host(Key::of(outer)));
    let fan = walker.fans.of_route(view, from, underlay.action(Side::After, from));
    fan.end().is_none().then_some(())?;
    let [(far, End::Delivered)] = walker.tunnel_ends(view, &underlay, fan)?[..] else {
        return None;
    };
    match Landing::at(&underlay, Side::After, far) {
        Landing::Plain => Some(Next::Done),
        Landing::Decap(_) => Some(Next::Switch(far)),
        Landing::OtherRewrite => None,
    }
}
