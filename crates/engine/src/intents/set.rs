//! The declared intents, and an index of those that can match in the shard's scope.

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Family, Intent, Masked, Match, Name, Place, Prefix};
use hopcheck_tables::Shared;

use super::owned::OwnedSubnets;
use super::places::Picked;
use super::ranges::Ranges;
use super::watched::Watched;
use crate::area::Area;
use crate::store::{Dest, Plane};
use crate::walk::Class;

#[derive(Clone, Default)]
pub(crate) struct Intents {
    /// All of them, in the scope or not.
    pub declared: Arc<[Intent]>,
    pub owned: OwnedSubnets,
    pub(super) watched: Shared<Vec<Watched>>,
    pub(super) ranges: Ranges,
    /// The open step added or removed a VRF, and these are the intents of both sides.
    pub(super) vrfs_differ: bool,
    /// The prefix around each one's `dst`, sorted, so that a prefix comes right before those inside it.
    prefixes: Shared<Vec<(Prefix, u32)>>,
    /// The distinct families and lengths of those prefixes.
    lengths: Vec<(Family, u8)>,
}

impl Intents {
    pub(super) fn new(plane: &Plane, declared: Arc<[Intent]>) -> Self {
        let mut lists: HashMap<Option<Vec<Place>>, Arc<Picked>> = HashMap::default();
        let mut pick = |places: Option<&Vec<Place>>| {
            let look_up = || Arc::new(Picked::new(plane.network(), places.map(Vec::as_slice)));
            lists.entry(places.cloned()).or_insert_with(look_up).clone()
        };
        let mut intents = Self::default();
        for intent in declared.iter() {
            let matching = &intent.matching;
            let Some(Area { focus, .. }) = Area::of(plane, matching).next() else { continue };
            let families = matching.family().map_or(Family::ALL.to_vec(), |family| vec![family]);
            let number = intents.watched.len();
            for family in families {
                let prefix = matching.dst.map_or(Prefix::all(family), Masked::enclosing);
                intents.prefixes.push((prefix, number as u32));
                intents.lengths.push((family, prefix.length()));
            }
            intents.watched.push(Watched {
                number,
                intent: intent.clone(),
                from: pick(intent.from.as_ref()),
                to: pick(intent.to.as_ref()),
                via: pick(Some(&intent.via)),
                focus,
            });
        }
        intents.prefixes.sort_unstable();
        intents.lengths.sort_unstable();
        intents.lengths.dedup();
        Self { declared, owned: plane.intents.owned.clone(), ..intents }
    }

    /// Whether none in the scope can be broken.
    pub fn is_empty(&self) -> bool {
        self.watched.is_empty() && self.owned.none_is_exposed()
    }

    /// The declared ones, and those of the built-in ones that could be broken.
    pub fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.declared.iter().chain(self.owned.intents())
    }

    pub fn may_concern(&self, area: Area) -> bool {
        self.within(area).next().is_some()
    }

    /// Those that may be about headers of the class.
    pub(crate) fn ids_around(&self, class: &Class) -> impl Iterator<Item = &Name> {
        self.within(Area { dest: class.dest, focus: None }).map(|it| &it.0.intent.id)
    }

    /// Each intent that may be about headers of the area, with the part of the area that holds those.
    pub(super) fn within(&self, area: Area) -> impl Iterator<Item = (&Watched, Area)> {
        self.declared_within(area).chain(self.owned.within(area))
    }

    pub(super) fn declared_within(&self, area: Area) -> impl Iterator<Item = (&Watched, Area)> {
        let Dest { vrf, prefix } = area.dest;
        let from = |first: Prefix| {
            self.prefixes[self.prefixes.partition_point(|&(own, _)| own < first)..].iter()
        };
        let shorter = self.lengths.iter().filter(move |&&(family, length)| {
            family == prefix.family() && length < prefix.length()
        });
        let around = shorter.flat_map(move |&(family, length)| {
            let around = Prefix::new(family, prefix.bits(), length);
            from(around).take_while(move |&&(own, _)| own == around).map(move |it| (prefix, it.1))
        });
        let inside = from(prefix).take_while(move |&&(own, _)| prefix.covers(own)).copied();
        let whole =
            Match { vrf: Some(vrf), dst: Some(prefix.into()), ..area.focus.unwrap_or_default() };
        around.chain(inside).filter_map(move |(prefix, number)| {
            let watched = &self.watched[number as usize];
            let part = Area { dest: Dest { vrf, prefix }, focus: watched.focus.or(area.focus) };
            watched.intent.matching.overlaps(&whole).then_some((watched, part))
        })
    }
}
