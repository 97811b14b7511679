//! Says which of a step's operations to look at first.

use foldhash::HashSet;
use hopcheck_model::{Action, Filter, Header, Name, Op, Path, Stage, Step, SwitchId};

use crate::store::Plane;

/// The operation that most likely changed this header's fate: of the routes that hold it the
/// longest, else the first that can touch it.
pub(crate) fn blame(plane: &Plane, step: &Step, header: &Header) -> Option<String> {
    blame_along(plane, step, header, &[])
}

/// Likewise, but of a step with several switches, those on the witness's paths come first.
pub(crate) fn blame_along(
    plane: &Plane,
    step: &Step,
    header: &Header,
    paths: &[Path],
) -> Option<String> {
    let passed: HashSet<&Name> =
        paths.iter().flat_map(|path| &path.hops).map(|hop| &hop.switch).collect();
    let had_filter = |switch: SwitchId, id: &Name| {
        let gone = plane.delta().filters_of(switch).iter().filter(|it| !it.came);
        gone.map(|it| &it.filter).any(|filter| filter.id == *id && filter.matching.holds(header))
    };
    let touches = |&(switch, op): &(SwitchId, &Op)| match op {
        Op::SetRoute { vrf, dst, .. } | Op::DeleteRoute { vrf, dst } => {
            *vrf == header.vrf && dst.holds(header.family, header.dst)
        }
        Op::SetFilter(filter) => filter.matching.holds(header) || had_filter(switch, &filter.id),
        Op::DeleteFilter { id } => had_filter(switch, id),
        Op::SetUnmodelled(_) | Op::DeleteUnmodelled { .. } => false,
        Op::SetLocal(_) | Op::DeleteLocal { .. } | Op::SetInterfaces(_) => false,
        Op::SetOwned(_) | Op::DeleteOwned { .. } => false,
        Op::SetPremise(_) | Op::DeletePremise { .. } => false,
        Op::SetGroup { .. } | Op::DeleteGroup { .. } | Op::SetPort { .. } | Op::Clear => true,
    };
    let vagueness = |&(switch, op): &(SwitchId, &Op)| {
        let is_off_the_paths = !passed.contains(plane.network().switch_name(switch));
        (is_off_the_paths, std::cmp::Reverse(op.route().map(|(_, dst)| dst.length())))
    };
    let Some((switch, op)) = step.ops().filter(touches).min_by_key(vagueness) else {
        // With no edit, the packet meets the step only after a rewrite.
        let (switch, op) =
            match step.ops().find(|it| changes_paths(it.1)).filter(|_| !plane.is_edited()) {
                Some(first) => first,
                None => return plane.is_edited().then(|| "the edit of the topology".to_owned()),
            };
        return Some(format!("{} {}", plane.network().switch_name(switch), describe(op)));
    };
    Some(format!("{} {}", plane.network().switch_name(switch), describe(op)))
}

fn changes_paths(op: &Op) -> bool {
    !matches!(
        op,
        Op::SetUnmodelled(_)
            | Op::DeleteUnmodelled { .. }
            | Op::SetLocal(_)
            | Op::DeleteLocal { .. }
            | Op::SetOwned(_)
            | Op::DeleteOwned { .. }
            | Op::SetPremise(_)
            | Op::DeletePremise { .. }
            | Op::SetInterfaces(_)
    )
}

fn describe(op: &Op) -> String {
    match op {
        Op::SetRoute { dst, action, .. } => format!("set route {dst}: {}", shortened(action)),
        Op::DeleteRoute { dst, .. } => format!("deleted route {dst}"),
        Op::SetFilter(filter) => {
            let Filter { id, stage, action, .. } = &**filter;
            format!(
                "set {}filter {id}: {}",
                if *stage == Stage::Out { "out " } else { "" },
                shortened(action)
            )
        }
        Op::DeleteFilter { id } => format!("deleted filter {id}"),
        Op::SetGroup { id, ports } => {
            format!("set group {id}: {}", shortened(&Action::Ports(ports.clone())))
        }
        Op::DeleteGroup { id } => format!("deleted group {id}"),
        Op::SetPort { port, up } => format!("set port {port} {}", if *up { "up" } else { "down" }),
        Op::Clear => "cleared its tables".to_owned(),
        Op::SetUnmodelled(_)
        | Op::DeleteUnmodelled { .. }
        | Op::SetLocal(_)
        | Op::DeleteLocal { .. }
        | Op::SetOwned(_)
        | Op::DeleteOwned { .. }
        | Op::SetPremise(_)
        | Op::DeletePremise { .. }
        | Op::SetInterfaces(_) => unreachable!("these change no path"),
    }
}

fn shortened(action: &Action) -> String {
    const MOST_PORTS: usize = 8;
    match action {
        Action::Ports(ports) if ports.len() > MOST_PORTS => format!("{} ports", ports.len()),
        _ => action.to_string(),
    }
}
