//! The filters that a path may meet at each switch, whichever links it comes and goes by.

use std::sync::Arc;

use hopcheck_model::{Action, Filter, Match, Port, SwitchId};
use smallvec::SmallVec;

use crate::sketch::Sketcher;
use crate::store::{Acl, Config, Dest, Doors, View, steers};

/// Distinct lists. `None` is for ports without filters.
pub(super) type Lists = SmallVec<[Option<Arc<Acl>>; 1]>;

#[derive(Clone, Default)]
pub(super) struct Booth {
    /// The `in` and the `out` lists of its links.
    pub arriving: Lists,
    pub leaving: Lists,
    /// The arrival and the departure doors of its links.
    pub linked: [SmallVec<[u32; 2]>; 2],
    /// The `out` lists of its edge ports.
    pub delivering: Lists,
    /// Whether every edge port denies all that is fenced.
    pub is_fenced: bool,
}

impl Booth {
    fn new(view: View, switch: SwitchId, sketcher: &mut Sketcher) -> Self {
        let (config, mut booth) = (view.config(switch), Self::default());
        let add = |lists: &mut Lists, doors: &Doors, port| {
            let acl = &doors.way_of(Some(port)).acl;
            if !lists.iter().any(|known| serial(known) == serial(acl)) {
                lists.push(acl.clone());
            }
        };
        for (name, port) in &view.network.switch(switch).ports {
            if *port == Port::Edge {
                add(&mut booth.delivering, &config.departures, name);
            } else {
                add(&mut booth.arriving, &config.arrivals, name);
                add(&mut booth.leaving, &config.departures, name);
                for (linked, doors) in
                    booth.linked.iter_mut().zip([&config.arrivals, &config.departures])
                {
                    let index = doors.index_of(Some(name));
                    linked.extend((!linked.contains(&index)).then_some(index));
                }
            }
        }
        booth.is_fenced = booth
            .delivering
            .iter()
            .all(|acl| acl.as_ref().is_some_and(|acl| sketcher.denies_the_fence(acl)));
        booth
    }

    /// Whether one of its links may deny some of the prefix inside the fence.
    pub fn veils(&self, fence: &[Match], dest: Dest) -> bool {
        self.arriving.iter().chain(&self.leaving).flatten().any(|acl| {
            let ranks = acl.ranks_near(dest.prefix);
            let mut filters = ranks.map(|rank| &acl.filters[rank as usize]);
            filters
                .any(|filter| is_fenced_deny(fence, filter) && dest.is_named_by(&filter.matching))
        })
    }

    pub fn acls(&self) -> impl Iterator<Item = &Arc<Acl>> {
        self.arriving.iter().chain(&self.leaving).chain(&self.delivering).flatten()
    }
}

fn serial(acl: &Option<Arc<Acl>>) -> Option<u64> {
    acl.as_ref().map(|acl| acl.serial)
}

pub(super) fn is_fenced_deny(fence: &[Match], filter: &Filter) -> bool {
    filter.action == Action::Deny && fence.iter().any(|it| it.covers(&filter.matching))
}

fn steering_lists(config: &Config) -> impl Iterator<Item = &Arc<Acl>> {
    // A switch without U-turns has a door for each port, and most of them share a list.
    let mut seen: SmallVec<[u64; 4]> = SmallVec::new();
    let lists = config.arrivals.ways.iter().filter_map(|way| way.acl.as_ref());
    lists.filter(move |acl| {
        let is_news = !acl.only_denies && !seen.contains(&acl.serial);
        seen.extend(is_news.then_some(acl.serial));
        is_news
    })
}

/// The filters of any port that name some of a prefix, and do more than permit and deny. Some may
/// come twice.
pub(crate) fn steering(config: &Config, dest: Dest) -> impl Iterator<Item = &Filter> {
    const MOST_UNINDEXED: usize = 8;
    let filters = steering_lists(config).flat_map(move |acl| {
        let is_indexed = acl.steering.len() > MOST_UNINDEXED;
        let listed = if is_indexed { acl.wide_ranks() } else { &acl.steering };
        let indexed = is_indexed.then(|| acl.specific_ranks(dest.prefix)).into_iter().flatten();
        listed.iter().copied().chain(indexed).map(|rank| &*acl.filters[rank as usize])
    });
    filters.filter(move |filter| steers(filter) && dest.is_named_by(&filter.matching))
}

/// How many filters there are up to the last that passes the test.
pub(super) fn count_through(acl: &Acl, test: impl Fn(&Filter) -> bool) -> usize {
    (0..acl.filters.len()).rfind(|&rank| test(&acl.filters[rank])).map_or(0, |last| last + 1)
}

/// Whether two lists surely deny the same headers. What comes after the last deny has no part in that.
pub(super) fn deny_alike(a: &Option<Arc<Acl>>, b: &Option<Arc<Acl>>) -> bool {
    fn denying(acl: &Option<Arc<Acl>>) -> impl Iterator<Item = *const Filter> {
        let count = |acl: &Acl| count_through(acl, |filter| filter.action == Action::Deny);
        acl.iter().flat_map(move |acl| acl.filters.iter().take(count(acl))).map(Arc::as_ptr)
    }
    if let Some((longer, rank)) = b.as_ref().zip(a.as_ref()).and_then(|(b, a)| b.edit_of(a)) {
        let from_it_on = rank..longer.filters.len() as u32;
        return longer.filters[rank as usize].action != Action::Deny
            && longer.overlapping(rank, from_it_on, |action| *action == Action::Deny).is_empty();
    }
    serial(a) == serial(b) || denying(a).eq(denying(b))
}

#[derive(Default)]
pub(super) struct Booths {
    booths: Vec<Booth>,
    /// By switch: it has U-turns, no filter on a link, and none that steers.
    plain: Vec<bool>,
}

impl Booths {
    pub fn new(view: View, sketcher: &mut Sketcher) -> Self {
        let slots = view.network.switch_slots();
        let mut booths = Self { booths: vec![Booth::default(); slots], plain: vec![true; slots] };
        view.network.switches().for_each(|(switch, _)| _ = booths.renew(view, switch, sketcher));
        booths
    }

    /// Returns what the switch had.
    pub fn renew(&mut self, view: View, switch: SwitchId, sketcher: &mut Sketcher) -> Booth {
        let booth = Booth::new(view, switch, sketcher);
        self.plain[switch.index()] = view.config(switch).u_turns
            && steering_lists(view.config(switch)).next().is_none()
            && booth.arriving.iter().chain(&booth.leaving).all(Option::is_none);
        std::mem::replace(&mut self.booths[switch.index()], booth)
    }

    pub fn get(&self, switch: SwitchId) -> &Booth {
        &self.booths[switch.index()]
    }

    #[inline]
    pub fn is_plain(&self, switch: SwitchId) -> bool {
        self.plain[switch.index()]
    }
}
