//! The plain fabric on which other verifiers were measured: a /24 for each rack on every switch.

use super::Size;
use super::clos_routing::{Clos, ClosPlace, Pod};
use crate::fabric::{Block, Fabric, Layout, Space, SwitchState};
use hopcheck_model::{Family, Prefix, VrfId};

const PLANES: usize = 4;

pub(super) fn build(size: Size, seed: u64) -> Fabric {
    let space = Space { vrf: VrfId(0), family: Family::V4 };
    let mut layout =
        Layout { vrfs: vec!["default".into()], spaces: vec![space], ..Layout::default() };
    let mut clos = Clos::default();
    let mut add = |layout: &mut Layout, name: String, place: ClosPlace, parents: &[usize]| {
        clos.add(0, place);
        let switch = layout.add_node(name, !matches!(place, ClosPlace::Rack { .. }));
        for (number, &parent) in (1..).zip(parents) {
            let down = format!("d{}", clos.down[parent].len() + 1);
            let (near, far) = layout.link((switch, format!("up{number}")), (parent, down));
            clos.down[parent].push(far);
            layout.nodes[switch].default.get_or_insert_default().ports.push(near);
        }
        switch
    };
    let mut planes = vec![Vec::new(); PLANES];
    for (plane, spines) in planes.iter_mut().enumerate() {
        for number in 0..size.side(48, 2) {
            spines.push(add(&mut layout, format!("spine{plane}-{number}"), ClosPlace::Spine, &[]));
        }
    }
    let mut pods = Vec::new();
    for pod in 0..size.side(112, 4) {
        let aggs: Vec<_> = (0..PLANES)
            .map(|plane| {
                add(
                    &mut layout,
                    format!("pod{pod}-agg{plane}"),
                    ClosPlace::Agg { pod },
                    &planes[plane],
                )
            })
            .collect();
        for index in 0..size.side(48, 6) {
            let rack =
                add(&mut layout, format!("pod{pod}-rack{index}"), ClosPlace::Rack { index }, &aggs);
            layout.add_edges(rack, "h", 1);
            let prefix =
                Prefix::new(Family::V4, ((10 << 16 | pod << 8 | index) as u128) << 104, 24);
            let owner = Some(rack);
            layout.blocks.push(Block {
                space,
                prefix,
                owner,
                zone: pod,
                dense: true,
                busy: true,
                hosts: 0,
            });
        }
        pods.push(Pod { number: pod, aggs, ..Pod::default() });
    }
    clos.pods = pods;
    // The last rack is where the broad changes are made.
    layout.nodes.last_mut().expect("there are racks").state = SwitchState::Still;
    layout.blocks.last_mut().expect("each has a block").busy = false;
    Fabric { plain: true, ..Fabric::new(layout, clos, seed) }
}
