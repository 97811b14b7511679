//! Random cases.
//!
//! Rules drawn with no plan make a network in which nearly everything is already broken, and the
//! engine's shortcuts are for networks that nearly work. So each case has a `chaos` from 0 to 1: the
//! share of its rules that are drawn blindly (`blind`) instead of by routing (`routed`).

mod blind;
mod chains;
mod dense;
mod focus;
mod intents;
mod kept;
mod large;
mod local;
mod marks;
mod nested;
mod owners;
mod rewrites;
mod rollouts;
mod routed;
mod tenants;
mod tiers;
mod topology;

pub use focus::focus;
pub(crate) use nested::add_nested_routes;
pub use rollouts::variation;

use crate::{Case, Turn, Way};
use hopcheck_model::{Change, Expect, Key, Kind, Match, Network, Op, Prefix, Seq, Step};
use hopcheck_model::{SwitchId, Tables, VrfId};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

/// What the cases have. By default, some of everything.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Features {
    /// Declare no intents
    #[arg(long)]
    pub no_intents: bool,
    /// Use no VRF lookups, set fields or tunnels
    #[arg(long)]
    pub no_rewrites: bool,
    /// Use them in every network, instead of one in four
    #[arg(long)]
    pub only_rewrites: bool,
    /// Add tenants with tunnels, default routes, leaks and NAT, as operators have them
    #[arg(long)]
    pub tenants: bool,
    /// Leave the topology as it starts
    #[arg(long)]
    pub no_edits: bool,
    /// Start from a larger fabric that works, and break it in one place at a time
    #[arg(long)]
    pub tiers: bool,
    /// Start from sound networks, and try several dry runs in each state that they drift into
    #[arg(long)]
    pub probing: bool,
    /// As with `--tiers`, and half of the changes hand one address back and forth near its home
    #[arg(long)]
    pub handovers: bool,
    /// Let most transit switches make no U-turns
    #[arg(long)]
    pub few_u_turns: bool,
    /// Mark the DSCP at edge ports, and let few filters read it
    #[arg(long)]
    pub marks: bool,
    /// Declare local prefixes, also for addresses that other switches deliver
    #[arg(long)]
    pub local: bool,
    /// Have switches declare subnets as their own
    #[arg(long)]
    pub owners: bool,
    /// Use 200 to 500 switches and hundreds of prefixes, and the engine's settings in service
    #[arg(long, conflicts_with_all = ["tiers", "handovers", "tenants"])]
    pub large: bool,
    /// Start from a network that works, and roll out ACLs, flows, detours and the like, change by change
    #[arg(long, conflicts_with_all = ["tiers", "handovers", "tenants", "large", "probing"])]
    pub rollouts: bool,
    /// Use a few switches whose rules set the fields that filters match
    #[arg(long, conflicts_with_all = ["tiers", "handovers", "tenants", "large", "rollouts"])]
    pub dense: bool,
    /// Use a few switches whose leaks, NAT and tunnels lead into one another, and nearly work
    #[arg(long, conflicts_with_all = ["tiers", "handovers", "tenants", "large", "rollouts", "dense"])]
    pub chains: bool,
    /// Have the search find each class's findings by themselves, and take back each step that is said to be idle
    #[arg(long, conflicts_with_all = ["low_limits", "low_budget"])]
    pub thorough: bool,
    /// Have each step expect all findings but one class's, so that no other hides a missed one
    #[arg(long)]
    pub focus: bool,
    /// Have many changes also set and delete routes for prefixes inside and around one another
    #[arg(long)]
    pub nested: bool,
    /// Take this many times as many steps
    #[arg(long, value_name = "TIMES")]
    pub longer: Option<usize>,
    /// Set the limits on work so low that quick searches give up, and allow `too_complex`
    #[arg(long)]
    pub low_limits: bool,
    /// Give each step and audit so little work that many are broken off, and allow `too_complex`
    #[arg(long, conflicts_with = "low_limits")]
    pub low_budget: bool,
    /// Compare no audits, and give each network only one of the engine's set-ups
    #[arg(long)]
    pub verdicts_only: bool,
}

const PROBES: usize = 4;

/// A destination, and the switch that it belongs behind.
#[derive(Clone, Copy)]
struct Destination {
    vrf: VrfId,
    prefix: Prefix,
    owner: SwitchId,
}

struct Draw {
    rng: ChaCha8Rng,
    chaos: f64,
    /// The share of rules that are filters.
    filtering: f64,
    rewriting: bool,
    /// Whether it has what `kept` adds.
    is_well_kept: bool,
    has_tiers: bool,
    is_dense: bool,
    chains: Vec<chains::Class>,
    tenants: tenants::Tenants,
    has_few_u_turns: bool,
    /// The address that is handed back and forth.
    handed_over: Option<Destination>,
    /// If there are any, half of the changes are made on these.
    favoured: Vec<SwitchId>,
    network: Network,
    destinations: Vec<Destination>,
    /// Matches that recur, as they do when one ACL is rolled out.
    matches: Vec<Match>,
    tables: BTreeMap<SwitchId, Tables>,
    /// What would take back each earlier change.
    repairs: Vec<(SwitchId, Vec<Op>)>,
}

pub fn random_case(seed: u64, features: Features) -> Case {
    let features = Features { tiers: features.tiers || features.handovers, ..features };
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (intending, editing) = (rng.random_ratio(1, 4), rng.random_ratio(1, 4));
    let mut draw = Draw::new(rng, seed, features);
    let (intending, editing) = (
        intending && !features.no_intents && !features.tiers,
        editing && !features.no_edits && !features.tiers && !features.tenants && !features.dense,
    );
    let mut rollouts = None;
    if features.rollouts {
        draw.rewriting &= features.only_rewrites || seed.is_multiple_of(3);
        rollouts = Some(rollouts::Rollouts::new(&mut draw));
    } else if features.dense {
        draw.dense();
    } else if features.chains {
        draw.lay_chains();
    } else if features.large {
        (draw.chaos, draw.has_tiers) = (draw.chaos.min(0.3), draw.chance(0.5));
        draw.rewriting &= features.only_rewrites;
        draw.large();
    } else if features.tiers {
        (draw.chaos, draw.rewriting, draw.is_well_kept) = (0.0, false, true);
        draw.tiers();
        draw.handed_over = features.handovers.then(|| draw.spare_address());
    } else {
        draw.topology();
        draw.destinations();
        draw.base();
        if draw.is_well_kept {
            draw.keep_well();
        }
    }
    if features.tenants {
        draw.lay_tenants();
    }
    let (network, base) = (draw.network.clone().into(), draw.as_base());
    let intents = if intending { draw.intents() } else { Vec::new() };
    let mut turns: Vec<Turn> = Vec::new();
    for _ in 0..features.longer.unwrap_or(1) * if features.large { 60 } else { 30 } {
        if let Some(rollouts) = &mut rollouts {
            turns.extend((0..rollouts::TURNS).map(|_| rollouts.turn(&mut draw, editing)));
            continue;
        }
        turns.extend((0..if features.probing { PROBES } else { 0 }).map(|_| draw.probe()));
        turns.push(draw.turn(intending, editing));
    }
    number_changes(&mut turns);
    let cuts = draw.several(1, 5, Draw::cut);
    let mut case = Case { network, base, intents, turns, cuts, low_thresholds: draw.rng.random() };
    if features.marks {
        draw.add_marks(&mut case);
    }
    if features.owners {
        owners::declare(&mut case, seed);
    }
    if features.local {
        local::declare(&mut case, seed);
    }
    case
}

pub(crate) fn number_changes(turns: &mut [Turn]) {
    let mut seqs = BTreeMap::<SwitchId, Seq>::new();
    for change in turns.iter_mut().flat_map(|turn| &mut turn.step.changes) {
        change.seq = *seqs.entry(change.switch).and_modify(|it| *it = it.next()).or_insert(Seq(1));
    }
}

impl Draw {
    fn new(mut rng: ChaCha8Rng, seed: u64, features: Features) -> Self {
        Self {
            chaos: [0.0, 0.0, 0.03, 0.1, 0.3, 1.0]
                [rng.random_range(0..if features.probing { 3 } else { 6 })],
            filtering: [0.0, 0.1, 0.2, 0.5][rng.random_range(0..4)],
            rewriting: (rng.random_ratio(1, 4) || features.only_rewrites) && !features.no_rewrites,
            has_tiers: features.tiers,
            is_dense: features.dense,
            chains: Vec::new(),
            tenants: Default::default(),
            has_few_u_turns: features.few_u_turns,
            handed_over: None,
            favoured: Vec::new(),
            is_well_kept: seed % 3 == 2 || features.probing && seed % 3 == 1,
            rng,
            network: Network::default(),
            destinations: Vec::new(),
            matches: Vec::new(),
            tables: BTreeMap::new(),
            repairs: Vec::new(),
        }
    }

    /// The tables so far.
    fn as_base(&self) -> Vec<Change> {
        let line = |(&id, tables): (_, &Tables)| {
            let mut ops = tables.to_ops();
            ops.retain(|op| self.fit(std::slice::from_ref(op)));
            Change::new(id, Seq(0), ops)
        };
        self.tables.iter().filter(|it| self.network.has_switch(*it.0)).map(line).collect()
    }

    fn below(&mut self, end: usize) -> usize {
        self.rng.random_range(0..end)
    }

    fn chance(&mut self, share: f64) -> bool {
        self.rng.random_bool(share)
    }

    fn one_of<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    fn several<T>(
        &mut self,
        least: usize,
        most: usize,
        mut one: impl FnMut(&mut Draw) -> T,
    ) -> Vec<T> {
        (0..self.rng.random_range(least..=most)).map(|_| one(self)).collect()
    }

    fn switches(&self) -> Vec<SwitchId> {
        self.network.switches().map(|(id, _)| id).collect()
    }

    fn switch(&mut self) -> SwitchId {
        let is_favoured = !self.favoured.is_empty() && self.chance(0.5);
        let is_in_play = |it: &SwitchId| self.favoured.contains(it);
        let mut switches = self.switches();
        if is_favoured && switches.iter().any(is_in_play) {
            switches.retain(is_in_play);
        }
        self.one_of(&switches)
    }

    fn vrf(&mut self) -> VrfId {
        self.network.vrfs().map(|(id, _)| id).choose(&mut self.rng).expect("one VRF always stays")
    }

    fn destination(&mut self) -> Destination {
        // The earlier ones are the shorter prefixes, and broad changes deserve the weight.
        let end = if self.chance(0.3) { 3 } else { usize::MAX };
        let known = self.destinations.iter().filter(|it| self.network.has_vrf(it.vrf)).take(end);
        *known.choose(&mut self.rng).expect("the first VRF has a destination")
    }

    /// The start of a destination, or of what comes inside it or after it.
    fn cut(&mut self) -> Key {
        let Destination { vrf, prefix, .. } = self.destination();
        let inner = if self.chance(0.5) { prefix } else { self.inside(prefix) };
        let dst = self.one_of(&[inner.bits(), inner.last().wrapping_add(1)]);
        Key { vrf, family: prefix.family(), dst }
    }

    fn install(&mut self, switch: SwitchId, op: &Op) {
        self.tables.entry(switch).or_default().apply(op);
    }

    fn base(&mut self) {
        if self.chaos < 1.0 {
            self.route_everything();
        }
        if self.rewriting {
            self.lay_overlay();
        }
        let size = self.switches().len() as f64;
        for _ in 0..(size * (8.0 * self.chaos + 2.0 * self.filtering)) as usize {
            let switch = self.switch();
            let blind = self.chance(self.chaos.sqrt());
            let op = if blind { self.blind_op(switch) } else { self.acl_entry(switch) };
            self.install(switch, &op);
        }
    }

    fn turn(&mut self, intending: bool, editing: bool) -> Turn {
        let way = match self.below(40) {
            0..2 => Way::Apply,
            2..7 => Way::DryRun,
            7 => Way::Audit,
            16.. if !self.chains.is_empty() => Way::DryRun,
            _ => Way::Judge,
        };
        let kept = (way == Way::DryRun).then(|| (self.network.clone(), self.tables.clone()));
        let mut step = Step::default();
        if editing && self.chance(0.2) {
            step.edits = self.several(1, 2, Draw::edit).into_iter().flatten().collect();
        }
        if step.edits.is_empty() || self.chance(0.3) {
            let most = if self.chance(0.12) { 4 } else { 1 };
            step.changes = self.several(1, most, Draw::change).into();
        }
        if intending && self.chance(0.05) {
            step.intents = Some(self.intents().into());
        }
        if let Some(kept) = kept {
            (self.network, self.tables) = kept;
        }
        Turn { way, step }
    }

    /// A dry run of one operation, so that no fault of another hides one that is missed.
    fn probe(&mut self) -> Turn {
        let (switch, destinations) = (self.switch(), self.destinations.len());
        let op = match self.below(4) {
            0 => self.blind_op(switch),
            1 => {
                let port = self.port(switch);
                let up = self.tables.get(&switch).is_some_and(|it| it.down.contains(&port));
                Op::SetPort { port, up }
            }
            _ => self.routine_op(switch),
        };
        self.destinations.truncate(destinations);
        Turn { way: Way::DryRun, step: Change::new(switch, Seq(0), vec![op]).into() }
    }

    fn change(&mut self) -> Change {
        // Without repairs, faults would pile up until no change could make a new one.
        let repair = if self.chance(if self.has_tiers { 0.42 } else { 0.3 }) {
            self.repairs.pop()
        } else {
            None
        };
        let repair =
            repair.filter(|(switch, ops)| self.network.has_switch(*switch) && self.fit(ops));
        let (switch, ops) = repair.unwrap_or_else(|| {
            if let Some(address) = self.handed_over.filter(|_| self.chance(0.6)) {
                return self.hand_over(address);
            }
            let (switch, most) = (self.switch(), if self.chance(0.15) { 4 } else { 1 });
            let ops = self.several(1, most, |draw| match draw.chance(draw.chaos.max(0.1)) {
                _ if !draw.tenants.is_empty() && draw.chance(0.35) => draw.tenant_op(switch),
                _ if draw.is_dense => draw.dense_op(switch),
                _ if !draw.chains.is_empty() => draw.chains_op(switch),
                _ if draw.has_tiers => draw.tiers_op(switch),
                true => draw.blind_op(switch),
                false => draw.routine_op(switch),
            });
            let before = self.tables.entry(switch).or_default();
            let after: Tables = before.to_ops().iter().chain(&ops).collect();
            self.repairs.push((switch, after.ops_to_reach(before)));
            (switch, ops)
        });
        ops.iter().for_each(|op| self.install(switch, op));
        let expect = if self.chance(0.15) { self.expectations() } else { Vec::new() };
        Change { expect, ..Change::new(switch, Seq(0), ops) }
    }

    /// Whether the routes are of VRFs that the network still has.
    fn fit(&self, ops: &[Op]) -> bool {
        ops.iter().filter_map(Op::route).all(|(vrf, _)| self.network.has_vrf(vrf))
    }

    fn expectations(&mut self) -> Vec<Expect> {
        let mut all = Vec::new();
        for kind in [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent] {
            all.extend(self.several(0, 3, |draw| Expect {
                kind,
                matching: if draw.chance(0.3) { Match::ANY } else { draw.matching() },
                intent: (kind == Kind::Intent && draw.chance(0.5)).then(|| "i0".into()),
            }));
        }
        all
    }
}
