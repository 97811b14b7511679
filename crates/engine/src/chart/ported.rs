//! Switches whose links have different filters, as when a list is bound to the uplinks alone.
//!
//! Such a switch has a toll and a colour for each door. They go by the doors' numbers, so the switch
//! has a defect for good once a port is behind another door.

use hopcheck_model::SwitchId;

use super::colours::{Colour, Colours};
use super::fit::Fitting;
use super::marks::Chart;
use super::tolls::{Clause, Toll};
use super::within::Within;
use crate::store::{Door, Doors};

/// By door. What it has for one without links means nothing.
pub(super) type DoorTolls = Box<[Toll]>;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Ported {
    arriving: DoorTolls,
    leaving: DoorTolls,
    /// By arrival door, as seen from the near end of a link.
    colours: Box<[Colour]>,
    /// By departure door, the colour that it must lead to. `None` if none will do.
    onward: Box<[Option<Colour>]>,
    /// Once past the `in` filters.
    inner: Colour,
}

impl Ported {
    pub fn new([arriving, leaving]: [DoorTolls; 2], inner: Colour, colours: &mut Colours) -> Self {
        Self {
            onward: leaving.iter().map(|&toll| colours.after_paying(toll, inner)).collect(),
            colours: arriving.iter().map(|&toll| colours.paying(toll, inner)).collect(),
            arriving,
            leaving,
            inner,
        }
    }

    pub fn colour(&self, door: Door) -> Colour {
        self.colours.get(door.index as usize).copied().unwrap_or_default()
    }

    pub fn onward(&self, departure: Option<Door>) -> Option<Colour> {
        departure.map_or(Some(self.inner), |door| *self.onward.get(door.index as usize)?)
    }

    pub fn arriving(&self, door: Door) -> Toll {
        toll_at(&self.arriving, Some(door))
    }

    pub fn leaving(&self, departure: Option<Door>) -> Toll {
        toll_at(&self.leaving, departure)
    }
}

pub(super) fn toll_at(tolls: &[Toll], door: Option<Door>) -> Toll {
    door.and_then(|door| tolls.get(door.index as usize)).copied().unwrap_or_default()
}

impl Fitting<'_> {
    /// Those of its arrival and its departure doors, unless all its links have the same.
    pub fn door_tolls(
        &mut self,
        switch: SwitchId,
        is_fenced: bool,
        struck: &[Clause],
    ) -> Option<[DoorTolls; 2]> {
        let (config, booth) = (self.view.config(switch), self.booths.get(switch));
        if !config.u_turns || booth.arriving.len().max(booth.leaving.len()) < 2 {
            return None;
        }
        let mut are_alike = true;
        let mut of = |doors: &Doors, linked: &[u32]| {
            let mut tolls = vec![Toll::FREE; doors.ways.len()];
            for &index in linked {
                let toll = self.toll(&doors.ways[index as usize].acl, is_fenced);
                tolls[index as usize] = self.tolls.without(toll, struck);
                are_alike &= tolls[index as usize] == tolls[linked[0] as usize];
            }
            tolls.into()
        };
        let tolls =
            [of(&config.arrivals, &booth.linked[0]), of(&config.departures, &booth.linked[1])];
        (!are_alike).then_some(tolls)
    }

    /// The headers for which some door departs from its charted toll.
    pub fn compare_doors(&mut self, chart: &Chart, switch: SwitchId, ported: &Ported) -> Within {
        let (config, booth) = (self.view.config(switch), self.booths.get(switch));
        let stages = [(&config.arrivals, &ported.arriving), (&config.departures, &ported.leaving)];
        let mut within = Within::NOWHERE;
        for ((doors, charted), linked) in stages.into_iter().zip(&booth.linked) {
            for &index in linked {
                let toll = self.toll(&doors.ways[index as usize].acl, chart.is_fenced);
                let charted = toll_at(charted, Some(Door { switch, index }));
                if toll != charted {
                    within.add(&self.tolls.difference(toll, charted));
                }
            }
        }
        within
    }
}
