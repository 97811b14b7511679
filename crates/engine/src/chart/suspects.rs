//! What the charts leave for the sketches, once they have followed the open step.

use hopcheck_model::Match;

use super::Charts;
use super::harm::Harm;
use super::sheet::Sheet;
use super::within::Within;
use crate::kinds::Kinds;
use crate::store::{Dest, Plane};

/// A misfit often has the foreseen fault already, and what is new in it then shows only from the whole
/// network. More than one region goes first, since the first is often a /0 with no address here.
const MOST_BEFORE_MISFITS: usize = 3;

/// A prefix in which the open step may make findings of these kinds new. Charts inside it speak for
/// themselves.
#[derive(Clone, Copy)]
pub(crate) struct Suspect {
    pub dest: Dest,
    pub kinds: Kinds,
    /// Only among the headers that meet this.
    pub named: Option<Match>,
    /// No longer prefix lies in it, other than in those charts.
    pub is_bare: bool,
    /// A path can go wrong only at one of the chart's defects. Misfits are suspects of their own.
    pub(super) needs_a_defect: bool,
}

impl Charts {
    /// The parts of an area outside which the open step makes nothing new. Those where a defect
    /// is foreseen come first, since a fault there is plain to see. Then the misfits, which are small.
    pub fn suspects(&self, plane: &Plane, area: Dest) -> Vec<Suspect> {
        if self.open.is_empty() {
            return Vec::new();
        }
        let over = self.heads.dest(self.heads.over(area));
        let around = self.open.binary_search_by_key(&over, |open| open.0).ok();
        let inside = self.open[self.open.partition_point(|open| open.0 <= area)..].iter();
        let inside = inside.take_while(|open| area.contains(open.0));
        let (mut misfits, mut regions) = (Vec::new(), Vec::new());
        for (head, id, risk) in around.map(|place| &self.open[place]).into_iter().chain(inside) {
            let (dest, Sheet { chart, is_bare, .. }) = (area.max(*head), &self.sheets[*id]);
            let unfit = Suspect {
                dest,
                kinds: Kinds::all(),
                named: None,
                is_bare: *is_bare,
                needs_a_defect: false,
            };
            // A stray delivery, on either side, makes losses of the null routes at a chart's ends.
            let needs_a_defect = !risk.anywhere.contains(Harm::DELIVERS);
            let suspect = |harm: Harm| Suspect { kinds: harm.kinds(), needs_a_defect, ..unfit };
            let Some(few) = chart.as_ref().and_then(|chart| chart.few_misfits(plane, dest)) else {
                regions.push(unfit);
                continue;
            };
            misfits.extend(few.into_iter().map(|dest| Suspect { dest, ..unfit }));
            regions.extend(risk.anywhere.is_harmful().then(|| suspect(risk.anywhere)));
            if let Within::Matches(matches) = &risk.within
                && risk.in_all.kinds() != risk.anywhere.kinds()
            {
                for &matching in matches.iter().filter(|it| dest.is_named_by(it)) {
                    let prefix = matching.dst.map_or(dest.prefix, |dst| dst.enclosing());
                    let dest = Some(Dest { prefix, ..dest }).filter(|&it| dest.contains(it));
                    let others = risk.in_all - risk.anywhere;
                    let whole = Suspect { named: Some(matching), ..suspect(others) };
                    regions.push(dest.map_or(whole, |dest| Suspect { dest, ..whole }));
                }
            }
        }
        let (mut suspects, whole): (Vec<_>, Vec<_>) =
            regions.into_iter().partition(|it: &Suspect| !it.kinds.is_all());
        let later = suspects.split_off(suspects.len().min(MOST_BEFORE_MISFITS));
        [suspects, misfits, later, whole].concat()
    }
}
