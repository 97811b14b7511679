//! Sorts the ACLs on links into zones of those that mean the same.
//!
//! One gate of each zone is its *model*. Where another denies otherwise, that is
//! marked. The links of no zone are held against an ACL that denies nothing. Any sorting is sound.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{Cube, PortId, PortMask, Probe, Shelf, Side, Tables};
use smallvec::SmallVec;

use super::fence::DENIES;
use super::{Fence, Gate, Sieve, differences};
use crate::Limits;
use crate::marks::{Flaws, Mark, Marks, Owner};

pub(crate) type ZoneId = u32;
pub(crate) const NO_ZONE: ZoneId = 0;

const LOUD: &[Shelf] = &[Shelf::Deny];
const STAGES: [Stage; 2] = [Stage::In, Stage::Out];
/// How many zones of its neighbourhood an ACL is held against.
const MOST_TRIES: usize = 4;
const MOST_FAILURES: usize = 16;
/// With more differences than this in one place, all of the place is marked.
const MOST_DIFFERENCES: usize = 4096;

struct Zone {
    model: Gate,
    /// The switches and stages that have had a gate in it.
    members: Vec<(SwitchId, Stage)>,
}

#[derive(Default)]
pub(crate) struct Zones {
    /// The first has the id 1.
    zones: Vec<Zone>,
    /// By switch, stage and port. Empty for a switch and stage that has none.
    ids: Vec<[Vec<ZoneId>; 2]>,
    /// Whether a zone has an ACL that is short, and so might have been marked entry by entry.
    pub has_short: bool,
}

/// Some links of a switch that have the same filters, with loud denies among them.
struct Candidate {
    gate: Gate,
    ports: PortMask,
    is_short: bool,
    /// Whether it denies more than single hosts.
    is_wide: bool,
    /// Another that means about the same, or itself. At first it is the first with the very same entries.
    twin: usize,
    /// How many it has been found unlike.
    failures: usize,
}

fn sieve(tables: &Tables, gate: Gate, probe: &Probe) -> Sieve {
    Sieve::of(tables, gate, probe, LOUD)
}

impl Zones {
    pub fn new(tables: &Tables, marks: &mut Marks, limits: &Limits, allows_short: bool) -> Self {
        let (mut zones, mut all) = (Self::default(), candidates(tables, limits));
        let mut twins = vec![0; all.len()];
        all.iter().for_each(|it| twins[it.twin] += 1);
        let is_kept =
            |it: &Candidate| !it.is_short || allows_short && it.is_wide && twins[it.twin] > 1;
        let kept: Vec<usize> = (0..all.len()).filter(|&it| is_kept(&all[it])).collect();
        join_neighbours(tables, &mut all, &kept, limits);
        let mut numbers = HashMap::<usize, ZoneId>::default();
        for place in kept {
            let first = first_alike(&all, place);
            let zone = *numbers.entry(first).or_insert_with(|| {
                zones.zones.push(Zone { model: all[first].gate, members: Vec::new() });
                zones.zones.len() as ZoneId
            });
            zones.has_short |= all[place].is_short;
            zones.assign(tables, all[place].gate, &all[place].ports, zone);
        }
        // A candidate's gate may have a permit that its other links lack, so being none shows nothing.
        for (id, stage) in tables.switch_ids().flat_map(|id| STAGES.map(|stage| (id, stage))) {
            if tables.switch(id).filters.count(stage, Shelf::Deny) > 0 {
                zones.compare(tables, marks, limits, (id, stage), &Cube::ALL);
            }
        }
        zones
    }

    fn assign(&mut self, tables: &Tables, gate: Gate, ports: &PortMask, zone: ZoneId) {
        self.ids.resize_with(tables.switch_ids().len(), Default::default);
        let ids = &mut self.ids[gate.switch.index()][gate.stage as usize];
        ids.resize(ids.len().max(tables.switch(gate.switch).port_count() as usize), NO_ZONE);
        ports.iter().for_each(|port| ids[port as usize] = zone);
        let members = &mut self.zones[zone as usize - 1].members;
        if members.last() != Some(&(gate.switch, gate.stage)) {
            members.push((gate.switch, gate.stage));
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.zones.is_empty()
    }

    #[inline]
    pub fn of(&self, switch: SwitchId, stage: Stage, port: PortId) -> ZoneId {
        let ids = self.ids.get(switch.index()).map(|it| &it[stage as usize]);
        ids.and_then(|ids| ids.get(port as usize)).copied().unwrap_or(NO_ZONE)
    }

    /// Whether a list binds a port that is in a zone. One that has lost its link may still be a model.
    pub fn has_a_port_of(&self, switch: SwitchId, list: &hopcheck_tables::List) -> bool {
        let ids = self.ids.get(switch.index()).into_iter().flat_map(|it| &it[list.stage as usize]);
        ids.zip(0..).any(|(&zone, port)| zone != NO_ZONE && list.binds(Some(port)))
    }

    /// Whether all of a switch's links have `in` ACLs of one zone.
    pub fn has_one_arrival_zone(&self, tables: &Tables, switch: SwitchId) -> bool {
        let mut zones = tables
            .switch(switch)
            .wiring(Side::After)
            .links
            .iter()
            .map(|it| self.of(switch, Stage::In, it));
        zones.next().is_some_and(|first| first != NO_ZONE && zones.all(|zone| zone == first))
    }

    /// Gives a switch's new links the zones that all its old ones share.
    pub fn extend_to_new_links(&mut self, tables: &Tables, switch: SwitchId) {
        let [old, new] = Side::BOTH.map(|side| &tables.switch(switch).wiring(side).links);
        for stage in STAGES {
            let zones: HashSet<ZoneId> =
                old.iter().map(|port| self.of(switch, stage, port)).collect();
            if let Some(&zone) =
                zones.iter().next().filter(|&&zone| zones.len() == 1 && zone != NO_ZONE)
            {
                // A port that is a model must stay in its zone.
                let added = new
                    .minus(old)
                    .iter()
                    .filter(|&port| self.of(switch, stage, port) == NO_ZONE)
                    .collect();
                self.assign(tables, Gate { switch, stage, port: 0 }, &added, zone);
            }
        }
    }

    /// Takes up a change of one switch's filters inside a cube.
    pub fn note_edit(
        &mut self,
        tables: &Tables,
        marks: &mut Marks,
        limits: &Limits,
        (switch, stage): (SwitchId, Stage),
        cube: &Cube,
    ) {
        let own = self.ids.get(switch.index()).into_iter().flat_map(|it| &it[stage as usize]);
        let mut led: SmallVec<[ZoneId; 2]> = own.copied().filter(|&it| it != NO_ZONE).collect();
        led.sort_unstable();
        led.dedup();
        for zone in led.into_iter().map(|zone| zone as usize - 1) {
            let Zone { model, ref members } = self.zones[zone];
            if (model.switch, model.stage) != (switch, stage) {
                continue;
            }
            // One that means what the model did takes its place, so that only the edited one differs.
            let is_true = |&&(switch, stage): &&(SwitchId, Stage)| {
                !tables.switch(switch).is_touched && !marks.has(Owner::Acl(switch, stage))
            };
            // A member that the step changed too may have been held against the model's new entries.
            let may_hand_over = tables.delta.filters_of(switch).is_empty()
                || !members
                    .iter()
                    .any(|&it| it != (switch, stage) && tables.switch(it.0).is_touched);
            let heir = members.iter().filter(|it| may_hand_over && is_true(it)).find_map(
                |&(switch, stage)| {
                    let mut links = tables.switch(switch).wiring(Side::After).links.iter();
                    Some(Gate {
                        switch,
                        stage,
                        port: links.find(|&it| self.of(switch, stage, it) == zone as ZoneId + 1)?,
                    })
                },
            );
            match heir {
                Some(heir) => self.zones[zone].model = heir,
                None => members
                    .iter()
                    .filter(|&&it| it != (switch, stage))
                    .for_each(|&it| self.compare(tables, marks, limits, it, cube)),
            }
        }
        self.compare(tables, marks, limits, (switch, stage), cube);
    }

    /// The switches that share a zone with one of a switch's gates.
    pub fn mates(&self, switch: SwitchId, stage: Stage) -> impl Iterator<Item = SwitchId> {
        let own = self.ids.get(switch.index()).into_iter().flat_map(|it| &it[stage as usize]);
        let zones: HashSet<ZoneId> = own.copied().filter(|&it| it != NO_ZONE).collect();
        zones
            .into_iter()
            .flat_map(|zone| self.zones[zone as usize - 1].members.iter().map(|it| it.0))
    }

    /// Marks where a switch's links differ from their models, given that only a cube may have changed.
    fn compare(
        &self,
        tables: &Tables,
        marks: &mut Marks,
        limits: &Limits,
        (switch, stage): (SwitchId, Stage),
        cube: &Cube,
    ) {
        let owner = Owner::Acl(switch, stage);
        let mut cubes: Vec<Cube> = marks.loud.of(owner).map(|it| *it.0).collect();
        cubes.retain(|old| {
            !old.overlaps(cube)
                || !cube.covers(old)
                    && !self.differing(tables, limits, (switch, stage), (old, LOUD), 0).is_empty()
        });
        for new in self.differing(tables, limits, (switch, stage), (cube, LOUD), MOST_DIFFERENCES) {
            if !cubes.iter().any(|old| old.covers(&new)) {
                cubes.push(new);
            }
        }
        let mark = Mark { switch, flaws: Flaws::UNEVEN, length: None };
        marks.set(owner, &cubes.into_iter().map(|cube| (cube, mark)).collect::<Vec<_>>());
    }

    /// Where in a cube the zones may not hold with the denies that the fence hides, place by place.
    pub fn differing_inside_the_fence(
        &self,
        tables: &Tables,
        limits: &Limits,
        cube: &Cube,
        most: usize,
    ) -> impl Iterator<Item = Cube> {
        let mut places = Fence::hidden_denies(tables, cube);
        let ids =
            places.iter().flat_map(|&(id, stage)| Some(&self.ids.get(id.index())?[stage as usize]));
        let zones: HashSet<ZoneId> = ids.flatten().copied().filter(|&it| it != NO_ZONE).collect();
        places.extend(zones.into_iter().flat_map(|it| &self.zones[it as usize - 1].members));
        places.sort_unstable();
        places.dedup();
        let cube = *cube;
        places
            .into_iter()
            .flat_map(move |it| self.differing(tables, limits, it, (&cube, DENIES), most))
    }

    fn differing(
        &self,
        tables: &Tables,
        limits: &Limits,
        (id, stage): (SwitchId, Stage),
        (cube, shelves): (&Cube, &[Shelf]),
        most: usize,
    ) -> Vec<Cube> {
        let (switch, probe, mut found) = (tables.switch(id), Probe::from(*cube), Vec::new());
        for class in Gate::classes(switch, stage, &switch.wiring(Side::After).links, |_| true) {
            let gate = Gate { switch: id, stage, port: class.first().expect("a class has ports") };
            let mut zones: SmallVec<[ZoneId; 2]> =
                class.iter().map(|port| self.of(id, stage, port)).collect();
            zones.dedup();
            let own = std::cell::LazyCell::new(|| Sieve::of(tables, gate, &probe, shelves));
            for zone in zones {
                let model = zone.checked_sub(1).map(|place| self.zones[place as usize].model);
                if !model
                    .is_some_and(|it| (it.switch, it.stage) == (id, stage) && class.has(it.port))
                {
                    let model =
                        model.map(|it| Sieve::of(tables, it, &probe, shelves)).unwrap_or_default();
                    found.extend(differences(
                        [&[&*own], &[&model]],
                        cube,
                        (limits.comparison, most),
                    ));
                }
            }
        }
        if found.len() > most { vec![*cube] } else { found }
    }
}

fn candidates(tables: &Tables, limits: &Limits) -> Vec<Candidate> {
    let (mut all, mut by_content) = (Vec::<Candidate>::new(), HashMap::<u64, usize>::default());
    let everything = Probe::from(Cube::ALL);
    for (id, stage) in tables.switch_ids().flat_map(|id| STAGES.map(|stage| (id, stage))) {
        let switch = tables.switch(id);
        for ports in Gate::classes(switch, stage, &switch.wiring(Side::After).links, |list| {
            list.has(Shelf::Deny)
        }) {
            let gate = Gate { switch: id, stage, port: ports.first().expect("a class has ports") };
            let own = sieve(tables, gate, &everything);
            let wide =
                own.denies().filter(|it| !it.dest().is_some_and(|dest| dest.is_host())).count();
            let is_short =
                wide <= limits.short_acl && own.denies().count() <= limits.short_acl * 32;
            if !own.entries().is_empty() {
                // Two that only hash alike are told apart when they are compared with their model.
                let twin = *by_content
                    .entry(FixedState::default().hash_one(own.entries()))
                    .or_insert(all.len());
                all.push(Candidate { gate, ports, is_short, is_wide: wide > 0, twin, failures: 0 });
            }
        }
    }
    all
}

fn first_alike(all: &[Candidate], mut place: usize) -> usize {
    while all[place].twin != place {
        place = all[place].twin;
    }
    place
}

/// The ACLs that one switch's links lead to are those that are likely to lie on parallel paths, and the
/// more so the fewer links it has.
fn join_neighbours(tables: &Tables, all: &mut [Candidate], kept: &[usize], limits: &Limits) {
    let mut places = HashMap::<(SwitchId, Stage), SmallVec<[usize; 1]>>::default();
    kept.iter().for_each(|&it| {
        places.entry((all[it].gate.switch, all[it].gate.stage)).or_default().push(it)
    });
    let mut switches: Vec<SwitchId> = tables.switch_ids().filter(|_| !kept.is_empty()).collect();
    switches.sort_by_cached_key(|&id| tables.switch(id).wiring(Side::After).links.len());
    let (mut unlike, everything) = (HashSet::default(), Probe::from(Cube::ALL));
    for id in switches {
        let wiring = tables.switch(id).wiring(Side::After);
        let ends = wiring.links.iter().flat_map(|link| {
            [
                (id, Stage::Out, link),
                (wiring.peer(link).0, Stage::In, wiring.peer(link).1),
                (wiring.peer(link).0, Stage::Out, wiring.peer(link).1),
            ]
        });
        let near = ends.filter_map(|(switch, stage, port)| {
            places.get(&(switch, stage))?.iter().copied().find(|&it| all[it].ports.has(port))
        });
        let mut known: Vec<usize> = Vec::new();
        for place in near.collect::<Vec<_>>() {
            let own = first_alike(all, place);
            if known.contains(&own) || all[own].failures >= MOST_FAILURES {
                continue;
            }
            let gate = all[own].gate;
            let entries = std::cell::LazyCell::new(|| sieve(tables, gate, &everything));
            let alike = known.iter().rev().take(MOST_TRIES).copied().find(|&other| {
                unlike.insert((own.min(other), own.max(other))) && {
                    let model = sieve(tables, all[other].gate, &everything);
                    let most = entries.denies().count().min(model.denies().count()).min(128) / 4;
                    all[own].failures += 1;
                    differences([&[&*entries], &[&model]], &Cube::ALL, (limits.comparison, most))
                        .len()
                        <= most
                }
            });
            match alike {
                Some(other) => all[own].twin = other,
                None => known.push(own),
            }
        }
    }
}
