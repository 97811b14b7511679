//! One intent's findings in one class: those that the open step makes new, or those that stand.

use hopcheck_model::{Header, Kind, Must, Path, Row, SwitchId, Violation};

use super::paths::Paths;
use super::places::Share;
use super::spread;
use super::watched::Watched;
use crate::sets::{Bdd, Set};
use crate::store::{Ingress, Side, Sided};
use crate::walk::{Class, Mask, State, Tracer, Vertex, Walker, changed_pairs};

/// The headers whose findings are of interest.
#[derive(Clone, Copy)]
pub(super) struct Sought {
    pub any: Set,
    /// A witness is for one of these, if it can be.
    pub preferred: Set,
}

/// A witness, and whether its header is a preferred one.
pub(super) type Found = (Violation, bool);

impl Sought {
    /// The best of some findings, with a header that has it.
    pub fn choose<T>(
        self,
        bdd: &mut Bdd,
        class: &Class,
        findings: Vec<(T, Set)>,
    ) -> Option<Choice<T>> {
        let (place, set, header, preferred) = [true, false].into_iter().find_map(|preferred| {
            let among = if preferred { bdd.and(self.any, self.preferred) } else { self.any };
            let mut tried = foldhash::HashSet::default();
            let mut distinct = findings.iter().enumerate().filter(|(_, it)| tried.insert(it.1));
            distinct.find_map(|(place, &(_, set))| {
                let set = bdd.and(set, among);
                Some((place, set, class.pick(bdd, set)?, preferred))
            })
        })?;
        let addresses = class.addresses(bdd, set, &header);
        Some(Choice { finding: findings.into_iter().nth(place)?.0, header, preferred, addresses })
    }
}

pub(super) struct Choice<T> {
    pub finding: T,
    pub header: Header,
    preferred: bool,
    addresses: String,
}

impl<T> Choice<T> {
    pub fn witness(self, class: &Class, watched: &Watched, row: Row, paths: Vec<Path>) -> Found {
        let header = self.header.named(class.plane.network());
        let witness = Violation {
            intent: Some(watched.intent.id.clone()),
            finding: Some(row),
            addresses: vec![self.addresses],
            ..Violation::new(Kind::Intent, header, paths)
        };
        (witness, self.preferred)
    }
}

/// One intent in one class.
#[derive(Clone, Copy)]
pub(super) struct Case<'a> {
    pub class: &'a Class<'a>,
    pub watched: &'a Watched,
    /// Whether findings count only if the state before the open step lacks them.
    pub only_new: bool,
    /// With these in doubt, the findings are those that surely hold after the step, or may before it.
    pub rules: Option<&'a Mask>,
}

/// An entry that stands for all that the intent picks behind the same ingresses.
pub(super) type Entry = (State, Sided<Option<Ingress>>);

impl<'a> Case<'a> {
    /// Whether the class's headers exist on a side, and their findings there matter.
    pub fn has_side(self, side: Side) -> bool {
        (self.only_new || side == Side::After)
            && self.class.plane.view(side).network.has_vrf(self.class.dest.vrf)
    }

    /// A witness of a new finding. `changed` are the switches at which the step touches the class.
    pub fn new_finding(
        self,
        walker: &mut Walker,
        changed: &[SwitchId],
        mut sought: Sought,
    ) -> Option<Found> {
        let (plane, from) = (self.class.plane, &self.watched.from);
        if !plane.settings.shortcuts || !self.has_side(Side::Before) {
            return self.finding(walker, sought);
        }
        let near = changed.iter().copied().filter(|&switch| from.share(switch) != Share::Nothing);
        if self.watched.intent.must.counts_ports() {
            return spread::finding(self, walker, near, sought);
        }
        let near: Vec<SwitchId> = near.collect();
        let suspects = self.suspects(walker, changed);
        sought.any = walker.bdd.and(sought.any, suspects);
        if self.class.pick(&mut walker.bdd, sought.any).is_none() {
            walker.hits.intent_kept_downstream += 1;
            return None;
        }
        // What `agree` says of one entry depends on all the others.
        let pays = from.switches().len() > near.len() * plane.settings.fewest_together;
        if pays && self.watched.intent.must != Must::Agree {
            let found = self.of_entries(walker, near.into_iter(), sought);
            if found.as_ref().is_some_and(|found| found.1 || sought.preferred.is_empty()) {
                walker.hits.intent_broken_nearby += 1;
                return found;
            }
        }
        self.finding(walker, sought)
    }

    /// A witness of a standing finding. Most show from any entry, so a few are tried first.
    pub fn standing(self, walker: &mut Walker, sought: Sought) -> Option<Found> {
        let (from, few) = (&self.watched.from, self.class.plane.settings.fewest_together);
        let pays = from.switches().len() > few * few
            && !matches!(self.watched.intent.must, Must::Agree | Must::Spread | Must::Uplinks);
        let sample = from.switches().step_by(from.switches().len() / few + 1);
        let found = if pays { self.of_entries(walker, sample, sought) } else { None };
        found.or_else(|| self.finding(walker, sought))
    }

    /// For a class that is too complex, a witness among a sample of the paths of one of these headers.
    /// A sample can't show that no path arrives, which is all that `agree` is about.
    pub fn sampled(self, walker: &mut Walker, among: Set) -> Option<Violation> {
        let header = self.class.pick(&mut walker.bdd, among)?;
        (self.watched.intent.must != Must::Agree).then_some(())?;
        let (class, mut found) = (&self.class.only(&header), None);
        let sought = Sought { any: Set::ALL, preferred: Set::NONE };
        let look = |it: &mut Walker| found = Case { class, ..self }.finding(it, sought);
        Walker::sampling(walker, |it| it, look);
        found.filter(|_| !walker.bdd.exhausted()).map(|(witness, _)| witness)
    }

    /// A witness of a finding, looked for at every place that the intent picks.
    pub fn finding(self, walker: &mut Walker, sought: Sought) -> Option<Found> {
        let switches = self.watched.from.switches();
        match self.watched.intent.must {
            Must::Spread | Must::Uplinks => spread::finding(self, walker, switches, sought),
            _ => self.of_entries(walker, switches, sought),
        }
    }

    /// Headers outside which no finding is new. A path that differs between the sides is the same
    /// up to its first changed state, so an entry is worse off only if some changed state is.
    fn suspects(self, walker: &mut Walker, changed: &[SwitchId]) -> Set {
        let (class, plane) = (self.class, self.class.plane);
        if plane.is_edited() && changed.iter().any(|&switch| self.has_new_states(switch)) {
            return Set::ALL;
        }
        let views = Sided::from_fn(|side| plane.view(side));
        let mut lasting = changed.to_vec();
        lasting.retain(|&it| views.before.network.has_switch(it) && plane.network().has_switch(it));
        let pairs = changed_pairs(walker, class, &lasting);
        let sides = Sided::from_fn(|side| {
            Paths::new(walker, side, Case { rules: None, ..self }, pairs.iter().map(|it| it[side]))
        });
        let (bdd, must) = (&mut walker.bdd, self.watched.intent.must);
        let mut suspects = Vec::new();
        for pair in &pairs {
            let ids = Sided::from_fn(|side| sides[side].id(pair[side]));
            let hits = Sided::from_fn(|side| sides[side].hits[ids[side]]);
            let strays = Sided::from_fn(|side| sides[side].strays[ids[side]]);
            suspects.push(bdd.minus(strays.after, strays.before));
            if matches!(must, Must::Reach | Must::Agree) {
                suspects.push(bdd.minus(hits.before, hits.after));
            }
            if must != Must::Reach {
                suspects.push(bdd.minus(hits.after, hits.before));
            }
        }
        bdd.union(&suspects)
    }

    /// Whether an edit gave the switch an entry that the intent picks, or another rule on U-turns.
    pub fn has_new_states(self, switch: SwitchId) -> bool {
        let networks = Sided::from_fn(|side| self.class.plane.view(side).network);
        let mut entries = Vec::new();
        self.add_entries(switch, &mut entries);
        entries.iter().any(|(_, ingresses)| ingresses.before.is_none())
            || networks.before.has_switch(switch)
                && networks.before.switch(switch).u_turns != networks.after.switch(switch).u_turns
    }

    pub fn add_entries(self, switch: SwitchId, entries: &mut Vec<Entry>) {
        let (plane, from) = (self.class.plane, &self.watched.from);
        let views = Sided::from_fn(|side| plane.view(side));
        let exists = Sided::from_fn(|side| self.has_side(side));
        if from.has_whole(switch) && plane.delta().refiltered.binary_search(&switch).is_err() {
            entries.extend(views.after.config(switch).entries.iter().map(|(index, arrival)| {
                let ingresses = Sided::from_fn(|side| {
                    exists[side].then_some(Ingress { switch, index: *index })
                });
                (State { switch, arrival: arrival.clone() }, ingresses)
            }));
            return;
        }
        let first = entries.len();
        let ports = Sided::from_fn(|side| {
            views[side].entry_ports(switch).filter(|_| exists[side]).collect::<Vec<_>>()
        });
        for &arrival in ports.after.iter().chain(&ports.before) {
            let ingresses = Sided::from_fn(|side| {
                ports[side]
                    .binary_search(&arrival)
                    .ok()
                    .map(|_| views[side].ingress(switch, arrival))
            });
            if entries[first..].iter().all(|known| known.1 != ingresses)
                && from.holds(plane.network(), switch, arrival)
            {
                entries.push((State { switch, arrival: arrival.cloned() }, ingresses));
            }
        }
    }

    fn of_entries(
        self,
        walker: &mut Walker,
        switches: impl Iterator<Item = SwitchId>,
        sought: Sought,
    ) -> Option<Found> {
        let mut entries = Vec::new();
        switches.for_each(|switch| self.add_entries(switch, &mut entries));
        let (after, mut findings) = self.side(walker, Side::After, &entries);
        if findings.iter().all(|&(_, set)| set.is_empty()) {
            return None;
        }
        let (_, before) = self.side(walker, Side::Before, &entries);
        let bdd = &mut walker.bdd;
        for ((_, set), (_, had)) in findings.iter_mut().zip(before) {
            *set = bdd.minus(*set, had);
        }
        let choice = sought.choose(bdd, self.class, findings)?;
        Some(self.witness(bdd, &after, &entries, choice))
    }

    /// Shows the row and entry that were chosen among those of [`Self::side`].
    pub fn witness(
        self,
        bdd: &Bdd,
        after: &Paths,
        entries: &[Entry],
        choice: Choice<(Row, usize)>,
    ) -> Found {
        let (row, entry) = (choice.finding.0, &entries[choice.finding.1].0);
        let tracer = Tracer::new(&after.analysis, bdd, choice.header);
        let paths = match self.watched.intent.must {
            Must::Reach => after.straying(tracer, entry).map(|path| vec![path]),
            Must::Agree => {
                let hits = |ingress| {
                    bdd.holds(after.hits[after.id(Vertex::Ingress(ingress))], &choice.header)
                };
                let other = entries.iter().find(|(_, ingresses)| ingresses.after.is_some_and(hits));
                let arriving = other.and_then(|(other, _)| after.hitting(tracer, other));
                arriving.map(|arriving| vec![tracer.any_path(entry), arriving])
            }
            _ => after.hitting(tracer, entry).map(|path| vec![path]),
        };
        let paths = paths.expect("a finding has a path that shows it");
        choice.witness(self.class, self.watched, row, paths)
    }

    /// The paths on one side, and the headers of each row of each entry, the gravest row first.
    pub fn side(self, walker: &mut Walker, side: Side, entries: &[Entry]) -> (Paths<'a>, Rows) {
        let roots = || entries.iter().map(|(_, ingresses)| ingresses[side].map(Vertex::Ingress));
        let paths = Paths::new(walker, side, self, roots().flatten());
        let ids: Vec<_> = roots().map(|root| root.map(|root| paths.id(root))).collect();
        let (bdd, must) = (&mut walker.bdd, self.watched.intent.must);
        // What is unsure counts for a finding before the step, and against one after it.
        let [in_favour, against] = [Side::Before, Side::After].map(|own| {
            let unsure = &paths.unsure;
            move |bdd: &mut Bdd, sets: &[Set], id: usize| match unsure.get(id) {
                Some(&unsure) if side == own => bdd.or(sets[id], unsure),
                _ => sets[id],
            }
        });
        let mut from_some = Set::NONE;
        for &id in ids.iter().flatten().filter(|_| must == Must::Agree) {
            let hits = in_favour(bdd, &paths.hits, id);
            bdd.grow_by(&mut from_some, hits);
        }
        // A path that a sample lacks may arrive.
        let rows: &[Row] = if must == Must::Reach && !walker.nesting.is_sampling {
            &[Row::CutsOff, Row::From]
        } else {
            &[Row::From]
        };
        let mut findings = Vec::new();
        for &row in rows {
            findings.extend(ids.iter().enumerate().map(|(place, id)| {
                let set = id.map_or(Set::NONE, |id| match (must, row) {
                    (Must::Reach, Row::CutsOff) => !against(bdd, &paths.hits, id),
                    (Must::Reach, _) => in_favour(bdd, &paths.strays, id),
                    (Must::Agree, _) => {
                        let hits = against(bdd, &paths.hits, id);
                        bdd.minus(from_some, hits)
                    }
                    _ => in_favour(bdd, &paths.hits, id),
                });
                ((row, place), set)
            }));
        }
        (paths, findings)
    }
}

/// A row and the number of an entry, with the headers that have that finding.
type Rows = Vec<((Row, usize), Set)>;
