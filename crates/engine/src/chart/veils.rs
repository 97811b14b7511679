//! An address's *veils*: the switches whose links may deny some of it inside the fence.
//!
//! Tolls leave those denies out, which is right only for a tail that denies it all. Finding an
//! address's veils takes a look at every list, and each tunnel end has some. So they are kept, and
//! follow each switch whose filters change.

use foldhash::HashMap;
use hopcheck_model::{Match, SwitchId};

use super::Charts;
use super::booths::{Booth, Booths};
use super::marks::Ending;
use crate::sketch::Sketcher;
use crate::store::{Dest, Plane};
use crate::walk::Class;

/// They are remembered for this many addresses.
const MOST_VEILED: usize = 65_536;

/// Each list is sorted.
#[derive(Default)]
pub(super) struct Veils(HashMap<Dest, Vec<SwitchId>>);

impl Veils {
    pub fn of(
        &mut self,
        booths: &Booths,
        fence: &[Match],
        sketcher: &Sketcher,
        class: &Class,
    ) -> &[SwitchId] {
        if self.0.len() > MOST_VEILED {
            self.0.clear();
        }
        let is_veiled =
            |&switch: &SwitchId| is_veil(booths.get(switch), fence, sketcher, class.dest);
        self.0.entry(class.dest).or_insert_with(|| {
            let all = (0..class.plane.network().switch_slots() as u32).map(SwitchId);
            all.filter(|&switch| !booths.is_plain(switch)).filter(is_veiled).collect()
        })
    }
}

impl Charts {
    /// Spares the first broad step a look at every list for each tunnel end.
    pub(super) fn learn_veils(&mut self, plane: &Plane, sketcher: &Sketcher) {
        let charts = self.sheets.iter().filter_map(|sheet| sheet.chart.as_ref());
        let fenced = charts.filter(|chart| chart.is_fenced && chart.ending == Ending::Home);
        let hosts = fenced.flat_map(|chart| &chart.misfits).filter(|misfit| misfit.is_host());
        for &host in hosts.take(MOST_VEILED) {
            self.veils.of(&self.booths, &self.fence, sketcher, &Class::over(plane, host));
        }
    }

    /// Call it once the booth of a switch with other filters is renewed. Says whether a veil came or went.
    pub(super) fn follow_veils(
        &mut self,
        plane: &Plane,
        sketcher: &Sketcher,
        switch: SwitchId,
    ) -> bool {
        let matches = plane.delta.filters_of(switch).iter().map(|edit| &edit.filter.matching);
        let fenced: Vec<_> =
            matches.filter(|own| self.fence.iter().any(|it| it.overlaps(own))).collect();
        let (booth, mut is_altered) = (self.booths.get(switch), false);
        for (&dest, veils) in self.veils.0.iter_mut().take_while(|_| !fenced.is_empty()) {
            if fenced.iter().any(|matching| dest.is_named_by(matching)) {
                match (veils.binary_search(&switch), is_veil(booth, &self.fence, sketcher, dest)) {
                    (Err(place), true) => veils.insert(place, switch),
                    (Ok(place), false) => drop(veils.remove(place)),
                    _ => continue,
                }
                is_altered = true;
            }
        }
        is_altered
    }
}

fn is_veil(booth: &Booth, fence: &[Match], sketcher: &Sketcher, dest: Dest) -> bool {
    let mut lists = booth.arriving.iter().chain(&booth.leaving).flatten();
    // The first test is far quicker, but knows nothing of VRFs.
    lists.any(|acl| sketcher.may_deny_inside_the_fence(acl, dest)) && booth.veils(fence, dest)
}
