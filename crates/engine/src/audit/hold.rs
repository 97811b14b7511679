//! What a fault's witness rests on, so that most steps need no look at it.

use hopcheck_model::{End, Header, Hop, Key, Must, Name, Network, Row, SwitchId, Violation};

use super::quest::Touch;
use super::{Cause, Standing};
use crate::intents;
use crate::judge::Area;
use crate::store::{Dest, Plane};
use crate::walk::{Class, Walker};

pub(super) struct Hold {
    pub header: Header,
    /// The starts of these switches are enough to show a cause. `None` for all.
    starts: Option<Vec<SwitchId>>,
    /// Sorted. `None` if it may be any.
    switches: Option<Vec<SwitchId>>,
}

fn switches_of<'a>(
    network: &Network,
    hops: impl Iterator<Item = &'a Hop>,
) -> impl Iterator<Item = SwitchId> {
    hops.filter_map(|hop| network.switch_id(&hop.switch))
}

pub(super) fn start_of<'a>(
    network: &Network,
    hops: impl Iterator<Item = &'a Hop>,
) -> Option<SwitchId> {
    switches_of(network, hops).next()
}

impl Hold {
    pub fn new(header: Header, starts: Option<Vec<SwitchId>>) -> Self {
        Self { header, starts, switches: None }
    }

    /// Whether the step may have ended what the witness shows. With `rewrites`, it acts on rewritten packets.
    pub fn is_shaken(&self, plane: &Plane, touch: &Touch, rewrites: bool) -> bool {
        let (key, header) = (Key::of(&self.header), &self.header);
        let holds = |area: &Area| {
            area.dest.range().holds(key)
                && (rewrites || area.focus.is_none_or(|it| it.holds(header)))
        };
        let rests_on =
            |it: SwitchId| self.switches.as_ref().is_none_or(|all| all.binary_search(&it).is_ok());
        touch.areas.iter().any(holds)
            && (rewrites
                || touch.switches().any(rests_on)
                    && touch.switches_in(plane, Dest::host(key)).into_iter().any(rests_on))
    }

    /// `class` is the header alone.
    pub fn of_cause(
        self,
        walker: &mut Walker,
        class: &Class,
        cause: &Cause,
    ) -> Option<(Violation, Self)> {
        let standing = match &self.starts {
            Some(starts) => Standing::of_switches(walker, class, starts),
            None => Standing::new(walker, class),
        };
        standing.causes(walker).get(cause)?;
        let (witness, network) =
            (standing.witness(&walker.bdd, cause, self.header), class.plane.network());
        let mut starts = Vec::from_iter(start_of(network, witness.hops()));
        let mut switches: Vec<SwitchId> = switches_of(network, witness.hops()).collect();
        if let Cause::Cycle(_) = cause {
            // Any switch that its packets come to may join it. Its witness may go round another.
            starts = self.starts.unwrap_or_else(|| network.switches().map(|it| it.0).collect());
            let graph = &standing.analysis.graph;
            switches.extend((0..graph.len()).filter_map(|id| graph.vertex(id).switch()));
        } else if witness.finding == Some(Row::At) {
            let path = standing.path_to(&walker.bdd, self.header, End::Delivered);
            let hops = path.expect("its header is wanted").hops;
            starts.extend(start_of(network, hops.iter()));
            switches.extend(switches_of(network, hops.iter()));
        }
        switches.sort_unstable();
        switches.dedup();
        Some((
            witness,
            Self { header: self.header, starts: Some(starts), switches: Some(switches) },
        ))
    }

    pub fn of_intent(
        self,
        walker: &mut Walker,
        class: &Class,
        id: &Name,
    ) -> Option<(Violation, Self)> {
        let (witness, must) = intents::witness_of(walker, class, id)?;
        let mut switches: Vec<SwitchId> =
            switches_of(class.plane.network(), witness.hops()).collect();
        switches.sort_unstable();
        // That no path arrives rests on more than the one that is shown.
        Some((witness, Self { switches: (must != Must::Agree).then_some(switches), ..self }))
    }
}
