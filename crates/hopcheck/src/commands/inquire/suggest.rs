//! `hopcheck intents suggest`.

use super::source::{Source, Within};
use crate::commands::offline::Checker;
use crate::output::{Printer, progress};
use hopcheck_engine::{Audit, Engine};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{
    Action, Family, Intent, Interface, Interval, Judgement, Match, Must, Name, Network, Op, Place,
    Port, PortSet, Prefix, Role, Scope, Step, SwitchId, Tables, VrfId,
};
use std::collections::{BTreeMap, BTreeSet};

/// A prefix that more switches than this deliver is taken to be nobody's own.
const MOST_OWNERS: usize = 16;
/// Nor is one with more of other switches' prefixes inside it than this.
const MOST_EXCEPTIONS: usize = 64;

/// Draft intents that hold in a healthy state: who owns each prefix, and that every entry reaches it
///
/// The drafts describe what is, not what should be, so read them before you declare them.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    within: Within,
    /// Draft for no more prefixes than this, the shortest first
    #[arg(long, value_name = "COUNT", default_value_t = 5000)]
    most_prefixes: usize,
}

type Dest = (VrfId, Prefix);

/// An engine, and beside it the rules that may deliver.
struct Surveyed {
    engine: Engine,
    delivering: BTreeMap<SwitchId, Tables>,
}

/// A prefix, the switches that deliver it, and the prefixes inside it that others deliver.
struct Owned {
    dest: Dest,
    owners: BTreeSet<SwitchId>,
    except: Vec<Match>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let (network, within) = (self.source.network()?, self.within.destinations());
        let scope = json::parse_scope(&network, within.iter().map(|it| (&*it.vrf, &*it.prefix)));
        let scope: Scope = scope.map_err(anyhow::Error::msg)?;
        let load = |held: &Scope, within| {
            let engine = || Engine::new(network.clone(), held.clone());
            let empty = || Surveyed { engine: engine(), delivering: BTreeMap::new() };
            self.source.load(&network, within, empty).map(|(surveyed, _)| surveyed)
        };
        // Rewrites send packets to routes outside the scope, and a file may not be read twice.
        let narrowed = self.source.server().map(|_| load(&scope, within)).transpose()?;
        let mut surveyed = match narrowed.filter(|it| it.engine.unmirrored().is_empty()) {
            Some(narrowed) => narrowed,
            None => load(&Scope::everything(), Vec::new())?,
        };
        let mut owned = owned(surveyed.owners());
        owned.retain(|it| scope.covers(it.dest.0, it.dest.1));
        owned.sort_by_key(|it| std::cmp::Reverse(it.dest.1.family().width() - it.dest.1.length()));
        let found = owned.len();
        owned.truncate(self.most_prefixes);
        owned.sort_by_key(|it| it.dest);

        let spinner = progress::spinner("checking the drafts");
        let from = surveyed.entries();
        let drafts: Vec<[Intent; 3]> = owned.iter().map(|it| it.drafts(&network, &from)).collect();
        // Few filters bear on ICMP, so it is quick to check, and it rules out many a `reach`.
        let mut broken =
            surveyed.broken(drafts.iter().flat_map(|[owner, _, ping]| [owner, ping]))?;
        let (unpinged, pinged): (Vec<_>, Vec<_>) =
            drafts.iter().partition(|it| broken.contains(&it[2].id));
        broken.extend(unpinged.iter().map(|[_, reach, _]| reach.id.clone()));
        broken.extend(surveyed.broken(pinged.iter().map(|[_, reach, _]| reach))?);
        drop(spinner);
        let mut unreached = 0;
        for [owner, reach, ping] in &drafts {
            let holds = |draft: &&Intent| !broken.contains(&draft.id);
            let reach = [reach, ping].into_iter().find(holds);
            unreached += usize::from(reach.is_none());
            for draft in Some(owner).filter(holds).into_iter().chain(reach) {
                printer.either(&Json(&network, draft), Json(&network, draft))?;
            }
        }
        eprintln!(
            "Drafted for {} of {found} prefixes; {unreached} of those aren't reached from every entry.",
            drafts.len()
        );
        Ok(())
    }
}

impl Surveyed {
    /// The ids of those that don't hold.
    fn broken<'a>(
        &mut self,
        drafts: impl Iterator<Item = &'a Intent>,
    ) -> anyhow::Result<BTreeSet<Name>> {
        self.apply(&Step { intents: Some(drafts.cloned().collect()), ..Step::default() });
        let Audit { faults, too_complex } = self.engine.audit_intents();
        if let Some(prefix) = too_complex.first() {
            anyhow::bail!("{prefix} is too complex to check; leave it out with --dst");
        }
        Ok(faults.into_iter().filter_map(|it| it.witness.intent).collect())
    }

    fn management_ports(&self, switch: SwitchId) -> impl Iterator<Item = &Interface> {
        let all = self.delivering.get(&switch).into_iter().flat_map(|it| it.interfaces.iter());
        all.filter(|it| it.role == Role::Management)
    }

    /// All but the management ports, which carry none of the network's traffic. `None` stands for all.
    fn entries(&self) -> Option<Vec<Place>> {
        let network = self.engine.network();
        let mut managed = BTreeMap::<&str, Vec<&str>>::new();
        for (id, switch) in network.switches() {
            let own = self.management_ports(id).map(|it| &it.name);
            for port in own.filter(|it| switch.ports.get(*it) == Some(&Port::Edge)) {
                managed.entry(&switch.name).or_default().push(port);
            }
        }
        let mut is_clear = BTreeMap::new();
        // The first that takes in no management port.
        let mut broadest = |choices: &[(&str, Option<&str>)]| {
            let mut all =
                choices.iter().map(|&(switch, port)| (Name::from(switch), port.map(Name::from)));
            all.find(|it| {
                *is_clear.entry(it.clone()).or_insert_with(|| {
                    let place = Place { switch: it.0.clone(), port: it.1.clone() };
                    !managed
                        .iter()
                        .any(|(switch, own)| own.iter().any(|it| place.holds(switch, Some(it))))
                })
            })
        };
        let alike =
            |name: &str| format!("{}*", name.trim_end_matches(|it: char| it.is_ascii_digit()));
        let mut places = BTreeSet::new();
        for (_, switch) in network.switches().take_while(|_| !managed.is_empty()) {
            let name = switch.name.as_str();
            if managed.contains_key(name) || switch.transit {
                for port in switch.edge_ports().map(Name::as_str) {
                    places.extend(broadest(&[
                        ("*", Some(&alike(port))),
                        ("*", Some(port)),
                        (name, Some(port)),
                    ]));
                }
            } else {
                places.extend(broadest(&[(&alike(name), None), (name, None)]));
            }
        }
        let places =
            Vec::from_iter(places.into_iter().map(|(switch, port)| Place { switch, port }));
        (!places.is_empty()).then_some(places)
    }

    fn owners(&self) -> BTreeMap<Dest, BTreeSet<SwitchId>> {
        let mut owners = BTreeMap::<Dest, BTreeSet<SwitchId>>::new();
        for (&switch, tables) in &self.delivering {
            for op in tables.to_ops() {
                let Op::SetRoute { vrf, dst, action } = op else { continue };
                let delivers = match &action {
                    Action::Group(id) => {
                        tables.groups.get(id).is_some_and(|it| self.has_edge(switch, it))
                    }
                    _ => true,
                };
                let mut managing = self.management_ports(switch);
                let is_for_management = managing.any(|port| {
                    *self.engine.network().vrf_name(vrf) == port.vrf
                        && port.addresses.iter().any(|it| it.subnet().covers(dst))
                });
                if delivers && dst.length() > 0 && !is_for_management {
                    owners.entry((vrf, dst)).or_default().insert(switch);
                }
            }
        }
        owners
    }

    fn has_edge(&self, switch: SwitchId, ports: &PortSet) -> bool {
        let faced = &self.engine.network().switch(switch).ports;
        ports.iter().any(|port| faced.get(port) == Some(&Port::Edge))
    }
}

/// Leaves out a prefix that lies directly inside one with the same owners, which speaks for it.
fn owned(owners: BTreeMap<Dest, BTreeSet<SwitchId>>) -> Vec<Owned> {
    let (mut all, mut around): (Vec<Owned>, Vec<usize>) = Default::default();
    for (dest @ (vrf, prefix), owners) in owners {
        while around
            .pop_if(|&mut it| all[it].dest.0 != vrf || !all[it].dest.1.covers(prefix))
            .is_some()
        {}
        if let Some(&parent) = around.last() {
            if owners.is_subset(&all[parent].owners) {
                continue;
            }
            all[parent].except.push(Match::route(vrf, prefix));
        }
        around.push(all.len());
        all.push(Owned { dest, owners, except: Vec::new() });
    }
    all.retain(|it| it.owners.len() <= MOST_OWNERS && it.except.len() <= MOST_EXCEPTIONS);
    all
}

impl Owned {
    /// Ownership, reachability, and reachability for ICMP, which filters seldom stop.
    fn drafts(&self, network: &Network, from: &Option<Vec<Place>>) -> [Intent; 3] {
        let (vrf, prefix) = self.dest;
        let place = |&switch| Place { switch: network.switch_name(switch).clone(), port: None };
        let owners: Vec<Place> = self.owners.iter().map(place).collect();
        let draft = |word: &str, must| Intent {
            id: format!("{word} {prefix} in {}", network.vrf_name(vrf)).into(),
            must,
            from: from.clone().filter(|_| must == Must::Reach),
            matching: Match::route(vrf, prefix),
            except: self.except.clone(),
            to: (must == Must::Reach).then(|| owners.clone()),
            via: if must == Must::Pass { owners.clone() } else { Vec::new() },
            ports: 0,
        };
        let mut ping = draft("ping", Must::Reach);
        ping.matching.proto = Interval::only(if prefix.family() == Family::V4 { 1 } else { 58 });
        [draft("owner of", Must::Pass), draft("reach", Must::Reach), ping]
    }
}

impl Checker for Surveyed {
    fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        self.engine.load(switch, ops);
        let has_edges = self.engine.network().switch(switch).edge_ports().next().is_some();
        for op in ops {
            let may_deliver = match op {
                Op::SetRoute { action: Action::Ports(ports), .. } => {
                    has_edges && self.has_edge(switch, ports)
                }
                Op::SetRoute { action: Action::Group(_), .. } => has_edges,
                Op::SetRoute { action, .. } => *action == Action::Deliver,
                _ => true,
            };
            let tables = self.delivering.entry(switch).or_default();
            match op.route() {
                Some((vrf, dst)) if !may_deliver => tables.apply(&Op::DeleteRoute { vrf, dst }),
                _ => tables.apply(op),
            }
        }
    }

    fn finish_load(&mut self) {
        self.engine.finish_load();
    }

    fn apply(&mut self, step: &Step) {
        self.engine.apply(step);
    }

    fn judge(&mut self, step: &Step) -> Judgement {
        self.engine.judge(step)
    }

    fn audit(&mut self) -> Audit {
        self.engine.audit()
    }

    fn unmodelled_switches(&self) -> usize {
        self.engine.unmodelled_switches()
    }
}
