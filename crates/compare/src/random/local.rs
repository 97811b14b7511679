//! Declares some of a case's routed prefixes local.

use crate::Case;
use hopcheck_model::{Interface, Local, Op, Prefix, Role};

pub(super) fn declare(case: &mut Case, seed: u64) {
    let steps = case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes);
    let mut narrow = None;
    for (number, change) in case.base.iter_mut().chain(steps).enumerate() {
        let Some((vrf, dst)) = change.ops.iter().find_map(Op::route) else { continue };
        let (id, is_link) = (format!("{}", number % 3).into(), number % 2 == 0);
        change.ops.push(match number % 5 {
            0 => Op::DeleteLocal { id },
            _ => Op::SetLocal(Local { id, vrf, dst, is_link }.into()),
        });
        // Several switches declare one narrow subnet inside an earlier route.
        if number % 4 == 0 {
            let length = dst.family().width() - [1, 2, 3, 8, 9][seed as usize % 5];
            narrow = Some((vrf, Prefix::new(dst.family(), dst.bits(), length)));
        }
        let link = narrow.map(|(vrf, dst)| Local { id: "narrow".into(), vrf, dst, is_link: true });
        change
            .ops
            .extend(link.filter(|_| !seed.is_multiple_of(3)).map(|it| Op::SetLocal(it.into())));
        // Any port may have the subnet, so that only some declarations are a link's.
        let known = case.network.switches().find(|it| it.0 == change.switch && seed % 4 < 2);
        if let Some(name) = known.and_then(|(_, it)| it.ports.keys().cycle().nth(number)) {
            let address = dst.to_string().try_into().unwrap();
            let port = Interface {
                name: name.clone(),
                role: Role::Data,
                vrf: "default".into(),
                addresses: vec![address],
                tunnels: Vec::new(),
            };
            change.ops.push(Op::SetInterfaces([port].into()));
        }
    }
}
