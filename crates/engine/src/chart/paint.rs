//! Gives each switch its style, from the lowest rank up.

use std::collections::BTreeSet;

use foldhash::HashSet;
use hopcheck_model::{Action, SwitchId};

use super::booths::{Lists, is_fenced_deny};
use super::colours::{Colour, Colours};
use super::fit::Fitting;
use super::marks::{Chart, Ending, MOST_STYLES, Style};
use super::ported::{Ported, toll_at};
use super::ranks::Ranks;
use super::tolls::{Clause, IndexSet, Toll};
use super::within::MOST_MATCHES;
use crate::store::Door;
use crate::walk::{FanId, Target};

/// What is settled before any switch has a colour.
pub(super) struct Draft {
    pub ranks: Ranks,
    pub ending: Ending,
    pub ends: Box<[SwitchId]>,
    pub is_fenced: bool,
}

#[derive(Default)]
struct Palette {
    marks: Vec<u16>,
    styles: IndexSet<Style>,
    ported: IndexSet<Ported>,
    colours: Colours,
    /// The colours of paths that part at one switch.
    clashes: HashSet<[Colour; 2]>,
    /// The last fan, and whether it led to several colours.
    blend: Option<(FanId, bool)>,
}

impl Palette {
    fn colour(&self, door: Door) -> Colour {
        let style = &self.styles[usize::from(self.marks[door.switch.index()])];
        style.ported.map_or(style.inward, |it| self.ported[usize::from(it)].colour(door))
    }
}

impl Fitting<'_> {
    /// A chart with no defects yet, and the denies that set its parallel paths apart. Those in `struck`
    /// are left out.
    pub fn paint(&mut self, draft: &Draft, struck: &[Clause]) -> Option<(Chart, Vec<Clause>)> {
        let mut palette =
            Palette { marks: vec![0; draft.ranks.places.len()], ..Palette::default() };
        let mut last = 0;
        for &switch in &draft.ranks.order {
            let style = self.style(draft, struck, switch, &mut palette);
            if palette.styles.get_index(last) != Some(&style) {
                last = palette.styles.insert_full(style).0;
            }
            (last < MOST_STYLES).then_some(())?;
            palette.marks[switch.index()] = last as u16;
        }
        let mut odd = BTreeSet::new();
        for pair in &palette.clashes {
            let [a, b] = pair.map(|colour| palette.colours.denies(colour, self.tolls));
            odd.extend(a.symmetric_difference(&b));
            if odd.len() > MOST_MATCHES {
                break;
            }
        }
        let Palette { marks, styles, ported, .. } = palette;
        let (styles, ported) = (styles.into_iter().collect(), ported.into_iter().collect());
        Some((Chart::new(marks.into(), styles, ported, draft), odd.into_iter().collect()))
    }

    fn style(
        &mut self,
        draft: &Draft,
        struck: &[Clause],
        switch: SwitchId,
        palette: &mut Palette,
    ) -> Style {
        let (place, is_fenced) = (draft.ranks.places[switch.index()], draft.is_fenced);
        let mut style = Style {
            rank: place.rank.unwrap_or_default(),
            is_origin: !place.is_entered,
            is_end: place.rank == Some(0) && draft.ends.binary_search(&switch).is_ok(),
            ..Style::default()
        };
        let (booths, is_home) = (self.booths, style.is_end && draft.ending == Ending::Home);
        let by_door = (!booths.is_plain(switch) && !style.is_origin && !is_home)
            .then(|| self.door_tolls(switch, is_fenced, struck))
            .flatten();
        // A list with such a deny has a toll in every region, and which it is won't be asked.
        let is_untold = (style.is_origin || is_home)
            && !booths.is_plain(switch)
            && booths.get(switch).arriving.iter().flatten().any(|acl| {
                let mut wide = acl.wide_ranks().iter().map(|&rank| &acl.filters[rank as usize]);
                wide.any(|it| it.action == Action::Deny && !is_fenced_deny(self.fence, it))
            });
        let mut toll = |lists: &Lists| {
            let toll = lists.first().map_or(Toll::FREE, |acl| self.toll(acl, is_fenced));
            self.tolls.without(toll, struck)
        };
        if style.is_end && draft.ending == Ending::Anycast {
            style.delivering = toll(&booths.get(switch).delivering);
        }
        if !booths.is_plain(switch) && by_door.is_none() {
            let booth = booths.get(switch);
            style.arriving = if is_untold { Toll::UNTOLD } else { toll(&booth.arriving) };
            style.leaving = toll(&booth.leaving);
        }
        if style.arriving != Toll::FREE && (style.is_origin || is_home) {
            style.arriving = Toll::UNTOLD;
        }

        let leaving =
            |door| by_door.as_ref().map_or(style.leaving, |tolls| toll_at(&tolls[1], door));
        let onward = place.next.map_or(Colour::TAIL, |(_, door)| palette.colour(door));
        let last = if style.is_end { style.delivering } else { style.leaving };
        let first = place.next.map_or(last, |(departure, _)| leaving(departure));
        let inner = palette.colours.paying(first, onward);
        let known = palette.blend.filter(|blend| blend.0 == place.fan).map(|blend| blend.1);
        let mut is_mixed = known.unwrap_or_default();
        for spoke in self.fans.spokes(place.fan).take_while(|_| known.is_none()) {
            let Target::Door(door) = spoke.to else { continue };
            if draft.ranks.places[door.switch.index()].rank < place.rank {
                let (toll, beyond) = (leaving(spoke.departure), palette.colour(door));
                if (toll, beyond) != (first, onward) {
                    let other = palette.colours.paying(toll, beyond);
                    palette.clashes.extend((other != inner).then_some([inner, other]));
                    is_mixed |= other != inner;
                }
            }
        }
        palette.blend = Some((place.fan, is_mixed));
        (style.onward, style.is_mixed, style.is_last) = (onward, is_mixed, inner == Colour::TAIL);
        // All paths pass the home's `in` filters, so they count as part of the tail.
        style.inward = if is_home { inner } else { palette.colours.paying(style.arriving, inner) };
        style.ported = by_door.map(|tolls| {
            palette.ported.insert_full(Ported::new(tolls, inner, &mut palette.colours)).0 as u16
        });
        style
    }
}
