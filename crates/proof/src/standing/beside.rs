//! Which switches can share an entry with some others, whatever is denied.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{Chain, Cube, PortMask, Probe, Shelf, Side::After, Tables};

/// With more routes than this inside a cube, or more switches that lead to the sites, it gives up.
const MOST_ROUTES: usize = 1 << 14;
const MOST_SWITCHES: usize = 512;

/// All that an entry's packets can come to if they can come to one of the sites too, before any rewrite.
pub(super) fn beside(
    tables: &Tables,
    cube: &Cube,
    sites: &[SwitchId],
) -> Option<HashSet<SwitchId>> {
    let mut ways = Ways::new(tables, cube)?;
    let mut met: HashSet<SwitchId> = sites.iter().copied().collect();
    let mut open = sites.to_vec();
    while let Some(switch) = open.pop() {
        let wiring = tables.switch(switch).wiring(After);
        for (peer, port) in wiring.links.minus(&wiring.dead).iter().map(|it| wiring.peer(it)) {
            open.extend((ways.of(peer).has(port) && met.insert(peer)).then_some(peer));
        }
        (met.len() <= MOST_SWITCHES).then_some(())?;
    }
    open.extend(&met);
    while let Some(switch) = open.pop() {
        let wiring = tables.switch(switch).wiring(After);
        let peers = ways.of(switch).and(&wiring.links);
        open.extend(peers.iter().map(|it| wiring.peer(it).0).filter(|&it| met.insert(it)));
    }
    Some(met)
}

/// The ports that each switch may send some header of a cube to.
struct Ways<'a> {
    tables: &'a Tables,
    probe: Probe,
    chain: Chain,
    /// Those of the longer routes.
    longer: HashMap<SwitchId, PortMask>,
    known: HashMap<SwitchId, PortMask>,
}

impl<'a> Ways<'a> {
    fn new(tables: &'a Tables, cube: &Cube) -> Option<Self> {
        let (dest, mut longer) = (cube.dest()?, HashMap::<_, PortMask>::default());
        let members = tables.layers.inside(dest).flat_map(|it| tables.layers[it.1].members());
        for (count, member) in members.enumerate() {
            (count < MOST_ROUTES).then_some(())?;
            let all = longer.entry(member.switch()).or_default();
            *all = all.or(tables.ports(After, member.switch(), member.action()));
        }
        let chain = tables.layers.chain(tables.layers.over(dest));
        Some(Self { tables, probe: (*cube).into(), chain, longer, known: HashMap::default() })
    }

    fn of(&mut self, id: SwitchId) -> &PortMask {
        self.known.entry(id).or_insert_with(|| {
            let (tables, filters) = (self.tables, &self.tables.switch(id).filters);
            let mut all = self.longer.remove(&id).unwrap_or_default();
            let mut add = |action| all = all.or(tables.ports(After, id, action));
            tables.longest(After, &self.chain, id).into_iter().for_each(|it| add(it.1));
            for list in filters.lists(Stage::In) {
                for shelf in [Shelf::Steer, Shelf::Closed].into_iter().filter(|&it| list.has(it)) {
                    let add = |slot, _: &Cube| add(filters.entry(slot).action);
                    filters.overlapping((list, shelf), &self.probe, add);
                }
            }
            all.minus(&tables.switch(id).wiring(After).dead)
        })
    }
}
