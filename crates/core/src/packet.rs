//! A cube's packet, as it starts and as rewrites leave it.

use hopcheck_model::{Fields, Header, Rewrite};
use hopcheck_tables::{Chain, Cube, Dest, LayerId, Probe, Side, Sided, Tables};
use smallvec::SmallVec;

pub(crate) type PacketId = u32;

/// The packet as it starts.
pub(crate) const PLAIN: PacketId = 0;

pub(crate) struct Packet {
    /// Innermost first. They are the same for the whole cube.
    pub outer: SmallVec<[Header; 1]>,
    /// What has been set in the starting header.
    pub set: Fields,
    /// The starting header with that set.
    pub inner: Cube,
    /// The outermost header, which rules see.
    pub probe: Probe,
    pub dest: Dest,
    /// The layers that hold all its destinations.
    pub chain: Chain,
    pub has_vrf: Sided<bool>,
    /// Whether the denies inside the fence can act on it.
    pub is_fenced: bool,
}

/// What a rewrite makes of a packet.
pub(crate) enum Rewritten {
    Delivered,
    /// It would put on one header too many.
    Overflows,
    Into(SmallVec<[PacketId; 2]>),
}

#[derive(Default)]
pub(crate) struct Packets(Vec<Packet>);

impl std::ops::Index<PacketId> for Packets {
    type Output = Packet;

    #[inline]
    fn index(&self, id: PacketId) -> &Packet {
        &self.0[id as usize]
    }
}

impl Packets {
    /// Leaves only the plain packet of a cube. `layer` is the longest that holds it.
    pub fn reset(&mut self, tables: &Tables, cube: &Cube, layer: LayerId, is_fenced: bool) {
        self.0.clear();
        self.push(tables, (SmallVec::new(), Fields::default(), *cube), Some(layer), is_fenced);
    }

    pub fn ids(&self) -> std::ops::Range<PacketId> {
        0..self.0.len() as PacketId
    }

    fn push(
        &mut self,
        tables: &Tables,
        (outer, set, inner): (SmallVec<[Header; 1]>, Fields, Cube),
        layer: Option<LayerId>,
        is_fenced: bool,
    ) -> PacketId {
        let cube = outer.last().map_or(inner, Cube::from);
        let dest = cube.dest().expect("a packet has one VRF and one family");
        let chain = tables.layers.chain(layer.unwrap_or_else(|| tables.layers.over(dest)));
        let has_vrf = Sided::from_fn(|side| tables.network(side).has_vrf(dest.vrf));
        let probe = cube.into();
        self.0.push(Packet { outer, set, inner, probe, dest, chain, has_vrf, is_fenced });
        self.0.len() as PacketId - 1
    }

    pub fn rewritten(&mut self, tables: &Tables, id: PacketId, rewrite: &Rewrite) -> Rewritten {
        let Packet { mut set, mut inner, .. } = self[id];
        let mut outer = self[id].outer.clone();
        if rewrite.decap && outer.pop().is_none() {
            return Rewritten::Delivered;
        }
        if let Some(top) = outer.last_mut() {
            *top = rewrite.set.applied_to(top);
        } else {
            set = set.then(&rewrite.set, self[PLAIN].dest.family());
            inner = inner.with_set(&rewrite.set);
        }
        if !rewrite.encap.is_empty() && outer.len() >= Rewrite::MOST_OUTER_HEADERS {
            return Rewritten::Overflows;
        }
        let tops = rewrite.encap.iter().map(Some).chain(rewrite.encap.is_empty().then_some(None));
        let packets = tops.map(|top| {
            let outer: SmallVec<_> = outer.iter().chain(top).copied().collect();
            let known = self.0.iter().position(|it| it.outer == outer && it.inner == inner);
            // The fence reads neither the VRF nor `dst`.
            let is_only_moved = Fields { vrf: None, dst: None, ..set } == Fields::default();
            let is_fenced = self[PLAIN].is_fenced || !outer.is_empty() || !is_only_moved;
            known.map_or_else(
                || self.push(tables, (outer, set, inner), None, is_fenced),
                |it| it as u32,
            )
        });
        Rewritten::Into(packets.collect())
    }

    /// The starting headers whose packets of this sort meet a rule's cube.
    pub fn starting(&self, id: PacketId, rule: &Cube) -> Option<Cube> {
        let met = rule.and(&self[id].probe.cube)?;
        met.with_unset(&self[id].set).and(&self[PLAIN].inner)
    }

    /// Whether there are any such headers on this side.
    pub fn exist(&self, side: Side) -> bool {
        self[PLAIN].has_vrf[side]
    }
}
