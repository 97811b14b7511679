//! Standing proofs that whole families of classes are sound, kept up from step to step.
//!
//! A widely routed prefix, a *head*, has a [`Chart`]. It speaks for the head's *region*: the
//! addresses in it and in no longer head. It gives each switch a rank and a colour, and an action
//! *fits* if it leads only to switches of lower rank and of one colour. Where all actions fit, whichever
//! class they belong to, there is no cycle and no loss, and all paths pass the same denies.
//!
//! So a step is checked one hop deep, and a class inside the region is never looked at unless the
//! step writes to it. What doesn't fit is listed: a [`Defect`](marks::Defect) if it bears on the
//! whole region, and a *misfit* if it is a longer prefix's. Charts only rule findings out. Those that
//! they leave room for are the [`Suspect`]s.
//!
//! A chart is drawn from the tables, and is not a sketch's cache. It asks the [`Sketcher`] only
//! about the fence and the open step. `judge` hands the suspects on to the sketches.
//!
//! | word | meaning |
//! |---|---|
//! | end, home | a switch at which the head's paths are meant to end; the only one, if it delivers |
//! | tail | what its last switch does to a class |
//! | toll | what one filter list denies in the region, fenced denies apart |
//! | colour | the tolls of every path from some point to the tail |
//! | origin | a switch that no route of the head leads to |
//! | climb | a link that an action takes against the ranks |
//! | own paths | those of a leaf whose routes take over from the head's, as a moved host's do |
//! | veil | a switch whose links deny some of an address inside the fence |
//! | booth | the filter lists on one switch's ports, where its tolls are paid |
//!
//! | module | job |
//! |---|---|
//! | `heads` | which prefixes have charts, and which chart speaks for an address |
//! | `marks` | what one chart holds |
//! | `booths`, `tolls` | the filters that paths meet at a switch, and an id for what they deny |
//! | `fit`, `longer` | whether an action, a switch's filters or a longer prefix fits |
//! | `colours`, `ported` | an id for the tolls of a whole path, and switches whose links differ in them |
//! | `draw`, `ranks`, `paint` | make a chart from the tables |
//! | `sheet` | when a chart is worth drawing again |
//! | `touch`, `upkeep` | what a step does to which chart, and what follows from that |
//! | `suspects` | the prefixes and kinds that it leaves open |
//! | `harm`, `within`, `distances` | which defects a switch's packets, or those upstream of it, may meet |
//! | `upstream` | the few switches from which packets may meet a fault |
//! | `misfit`, `absorb`, `veils` | what can still be said of an address that doesn't fit |

mod absorb;
mod booths;
mod colours;
mod distances;
mod draw;
mod fit;
mod harm;
mod heads;
mod longer;
mod marks;
mod misfit;
mod paint;
mod ported;
mod ranks;
mod sheet;
mod suspects;
mod tolls;
mod touch;
mod upkeep;
mod upstream;
mod veils;
mod within;

use hopcheck_model::Match;

use crate::Hits;
use crate::sketch::Sketcher;
use crate::store::{Dest, Plane, Side};
use crate::walk::Fans;
pub(crate) use booths::steering;
use fit::Fitting;
use harm::Risk;
use heads::{ChartId, Heads};
pub(crate) use misfit::Outlook;
use sheet::Sheet;
pub(crate) use suspects::Suspect;

const MOST_DRAWN_AT_ONCE: usize = 4;
/// No more charts are drawn after a step once their regions have had this many blocks of leaves.
const MOST_BLOCKS_AT_ONCE: usize = 32;

#[derive(Default)]
pub(crate) struct Charts {
    heads: Heads,
    /// By chart.
    sheets: Vec<Sheet>,
    booths: booths::Booths,
    tolls: tolls::Tolls,
    distances: distances::Distances,
    /// What `booths` and `tolls` take to be denied at the far end.
    fence: Vec<Match>,
    touches: Vec<touch::Touch>,
    /// In address order, the charts that the open step touched and that don't clear it whole.
    open: Vec<(Dest, ChartId, Risk)>,
    /// Whether the open step only adds or drops ports beside parallel ones. All that can be new is then
    /// a step of a cycle.
    pub keeps_all_ends: bool,
    /// Misfits that the open step mended. They count until it is closed.
    mended: Vec<(ChartId, Dest)>,
    veils: veils::Veils,
    /// The charts that are worth drawing again.
    due: Vec<Dest>,
    /// Steps earn this, and drawing spends it.
    credit: usize,
}

impl Charts {
    /// Draws the charts of a loaded base.
    pub fn prepare(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        sketcher: &mut Sketcher,
        hits: &mut Hits,
    ) {
        if !plane.settings.shortcuts {
            return;
        }
        self.start_afresh(plane, sketcher);
        self.due = self.heads.all().map(|id| self.heads.dest(id)).collect();
        while let Some(head) = self.due.pop() {
            self.redraw(plane, fans, head, hits);
        }
        self.tolls.note_size();
        self.learn_veils(plane, sketcher);
    }

    /// Forgets every chart. They are drawn again one by one, as steps miss them.
    fn start_afresh(&mut self, plane: &Plane, sketcher: &mut Sketcher) {
        *self = Self { fence: sketcher.fence().to_vec(), ..Self::default() };
        self.booths = booths::Booths::new(plane.view(Side::After), sketcher);
        for trunk in plane.routes.trunks().map(|id| plane.routes.trunk(id)) {
            if trunk.dest.is_root() || heads::is_widely_routed(plane, &trunk.rules) {
                self.add_head(plane, trunk.dest);
            }
        }
    }

    fn add_head(&mut self, plane: &Plane, dest: Dest) {
        let (id, around) = self.heads.insert(plane, dest);
        if id >= self.sheets.len() {
            self.sheets.resize_with(id + 1, Sheet::default);
        }
        self.sheets[id] = Sheet::default();
        if let Some(chart) = around.and_then(|around| self.sheets[around].chart.as_mut()) {
            chart.misfits.retain(|&misfit| !dest.contains(misfit));
        }
    }

    /// The chart around it has never seen the region that it gains, so it goes too.
    fn remove_head(&mut self, id: ChartId) {
        let around = self.heads.remove(id);
        self.sheets[id] = Sheet::default();
        self.sheets[around].abandon();
    }

    /// Call it once a step is closed.
    pub fn close(&mut self, plane: &Plane, fans: &mut Fans, hits: &mut Hits) {
        self.open.clear();
        for (id, misfit) in self.mended.drain(..) {
            self.sheets[id].chart.iter_mut().for_each(|chart| _ = chart.misfits.remove(&misfit));
        }
        // A few at a time, so that drawing takes only a part of the shard's time.
        let price = 4 * plane.settings.fewest_together;
        self.credit = (self.credit + 1).min(MOST_DRAWN_AT_ONCE * price);
        if plane.detour.is_some() {
            return;
        }
        let mut blocks = 0;
        while let Some(head) =
            self.due.pop_if(|_| self.credit >= price && blocks < MOST_BLOCKS_AT_ONCE)
        {
            if self.heads.find(head).is_some_and(|id| self.sheets[id].is_as_drawn()) {
                continue;
            }
            self.credit -= price;
            blocks += plane.routes.leaves().ranks_between(head.first(), head.last()).len();
            self.redraw(plane, fans, head, hits);
            hits.chart_redrawn += 1;
        }
    }

    fn redraw(&mut self, plane: &Plane, fans: &mut Fans, head: Dest, hits: &mut Hits) {
        let Some(id) = self.heads.find(head) else { return };
        let trunk = self.heads.trunk(plane, id).map(|trunk| plane.routes.trunk(trunk));
        if !head.is_root() && trunk.is_none_or(|trunk| !heads::is_worth_keeping(plane, trunk)) {
            return self.remove_head(id);
        }
        let is_routed = trunk.is_some_and(|trunk| !trunk.rules.is_empty())
            && plane.scope.touches(head.vrf, head.prefix);
        let mut new_heads = Vec::new();
        let chart = is_routed.then(|| self.fitting(plane, fans, id).0.draw(&mut new_heads, hits));
        let (mut holes, mut is_bare) = (Vec::new(), true);
        plane.routes.visit_trunks_inside(head, |inner| {
            holes.push(plane.routes.trunk(inner).dest);
            is_bare = is_bare && self.is_head(plane.routes.trunk(inner).dest);
            false
        });
        is_bare = is_bare && plane.routes.leaves_between(head, &holes).all(|cell| cell.mask == 0);
        self.sheets[id].renew(chart.flatten(), is_bare);
        if self.sheets[id].chart.is_none() && !new_heads.is_empty() {
            self.due.push(head);
        }
        for dest in new_heads {
            hits.chart_for_a_crowd += 1;
            self.add_head(plane, dest);
            self.due.push(dest);
        }
    }

    fn fitting<'a>(
        &'a mut self,
        plane: &'a Plane,
        fans: &'a mut Fans,
        id: ChartId,
    ) -> (Fitting<'a>, &'a mut Sheet, &'a mut distances::Distances) {
        let trunk = self.heads.trunk(plane, id);
        let Self { heads, sheets, booths, tolls, fence, distances, .. } = self;
        let (view, head) = (plane.view(Side::After), heads.dest(id));
        let fitting = Fitting { view, fans, heads, booths, tolls, fence, id, head, trunk };
        (fitting, &mut sheets[id], distances)
    }

    /// Whether the prefix has a chart, which speaks for what is inside it.
    pub fn is_head(&self, dest: Dest) -> bool {
        self.heads.find(dest).is_some()
    }

    /// Whether one chart speaks for the own addresses of both prefixes.
    pub fn is_one_region(&self, a: Dest, b: Dest) -> bool {
        self.heads.over(a) == self.heads.over(b)
    }
}
