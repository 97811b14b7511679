//! A network with its starting tables, of any sort of shape.

use crate::base;
use crate::control;
use crate::fabric::{Fabric, Space, SwitchState};
use crate::family::Drawn;
use crate::wave::Preset;
use hopcheck_model::{Change, Network, Prefix, VrfId};
use std::sync::Arc;

#[derive(Clone)]
pub enum Tables {
    Fixed(Arc<Fabric>, Arc<Preset>),
    Drawn(Arc<Drawn>),
    /// It has no incidents, so it needn't say where one may strike.
    Controlled(Arc<dyn control::Base>),
}

impl Tables {
    pub fn network(&self) -> &Network {
        match self {
            Tables::Fixed(fabric, _) => &fabric.network,
            Tables::Drawn(drawn) => drawn.network(),
            Tables::Controlled(base) => base.network(),
        }
    }

    pub fn parts(&self) -> usize {
        match self {
            Tables::Fixed(fabric, _) => base::parts(fabric),
            Tables::Drawn(drawn) => drawn.parts(),
            Tables::Controlled(base) => base.network().switch_slots(),
        }
    }

    pub fn part(&self, index: usize) -> Vec<Change> {
        match self {
            Tables::Fixed(fabric, preset) => base::part(fabric, preset, index),
            Tables::Drawn(drawn) => drawn.part(index),
            Tables::Controlled(base) => base.lines(index),
        }
    }

    /// How many parts are made at a time, which bounds the memory that they take.
    pub fn parts_per_batch(&self) -> usize {
        match self {
            Tables::Fixed(fabric, _) if fabric.blocks.len() > 100_000 => 8,
            Tables::Fixed(..) | Tables::Controlled(_) => 128,
            Tables::Drawn(_) => 32,
        }
    }

    pub fn blocks(&self) -> Vec<(VrfId, Prefix)> {
        match self {
            Tables::Fixed(it, _) => it.blocks.iter().map(|it| (it.space.vrf, it.prefix)).collect(),
            Tables::Drawn(drawn) => drawn.blocks().collect(),
            Tables::Controlled(_) => Vec::new(),
        }
    }

    /// The first is the main space.
    pub fn spaces(&self) -> &[Space] {
        match self {
            Tables::Fixed(fabric, _) => &fabric.spaces,
            Tables::Drawn(drawn) => drawn.spaces(),
            Tables::Controlled(_) => &[],
        }
    }

    /// Whether the switch carries traffic, and no label counts on its staying as it is.
    pub fn is_in_service(&self, switch: usize) -> bool {
        match self {
            Tables::Fixed(fabric, _) => fabric.nodes[switch].state == SwitchState::Busy,
            Tables::Drawn(drawn) => drawn.is_in_service(switch),
            Tables::Controlled(_) => false,
        }
    }

    /// Whether the default routes end there.
    pub fn is_border(&self, switch: usize) -> bool {
        match self {
            Tables::Fixed(fabric, _) => {
                let node = &fabric.nodes[switch];
                node.default.iter().flat_map(|it| &it.ports).any(|port| node.edges.contains(port))
            }
            Tables::Drawn(drawn) => drawn.is_border(switch),
            Tables::Controlled(_) => false,
        }
    }
}
