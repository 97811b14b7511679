//! What the router must know of the network for its next hops to be followed as `import` follows them.
//!
//! The cluster has every switch's interfaces, from `import` or from that switch's agent. This agent
//! keeps its own up to date there, and reads the others'.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_client::Client;
use hopcheck_feeds::{
    AbsentVrfs, Declarations, Device, Directory, Surroundings, is_forwarded, local_id,
};
use hopcheck_model::{CONTAINER_ID_BEGINS, Local};
use hopcheck_model::{Family, Switch, SwitchId, SwitchInterfaces, Tables};
use hopcheck_model::{Interface, InterfacesHeading, Name, Network, Op, Port, Prefix, Role};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::cut_off::CutOffPorts;
use crate::inputs::{Input, Inputs};

const LEAST_PAUSE: Duration = Duration::from_millis(200);
/// So that all agents together ask a hundred times a second at most, while none has a doubt.
const PAUSE_A_SWITCH: Duration = Duration::from_millis(10);

pub type Answer = (InterfacesHeading, Vec<SwitchInterfaces>);

pub enum NeighbourNews {
    Interfaces(Answer),
    /// It has this switch, with the same ports and VRFs as before.
    Network(Arc<Network>),
}

pub struct Neighbours {
    pub absent_vrfs: AbsentVrfs,
    network: Arc<Network>,
    name: Name,
    management: Option<Vec<Name>>,
    /// This switch's own is as it was last declared, which the cluster may not have yet.
    declarations: Declarations,
    /// What the cluster had of this switch when the agent began, or when its log was restored.
    inherited: Arc<[Interface]>,
    /// What a restored log has of it, until that has been held against the router.
    restored: Arc<[Interface]>,
    /// The ids of the local prefixes whose addresses have gone since, and of those not yet taken.
    removed: BTreeSet<Name>,
    untaken: Vec<Name>,
    /// The ids that are recorded as links' subnets, until the first declaration.
    recorded_links: BTreeSet<Name>,
    /// The ids of the containers' subnets, as last declared.
    containers: BTreeSet<Name>,
    cut_off: CutOffPorts,
    /// `None` if something has changed since they were worked out.
    surroundings: Option<Surroundings>,
}

impl Neighbours {
    pub fn new(
        network: Arc<Network>,
        switch: SwitchId,
        management: Option<Vec<Name>>,
        (heading, all): Answer,
        recorded: &Tables,
    ) -> Self {
        let name = network.switch_name(switch).clone();
        let declarations =
            Declarations::from_iter(all.into_iter().map(|it| (it.switch, it.interfaces)));
        let inherited = declarations.get(&name).cloned().unwrap_or_default();
        let (restored, removed, untaken) = Default::default();
        let containers = recorded.local.keys().filter(|it| it.starts_with(CONTAINER_ID_BEGINS));
        Self {
            absent_vrfs: AbsentVrfs::recorded(&network, recorded),
            cut_off: CutOffPorts::new(&heading, &name),
            containers: containers.cloned().collect(),
            network,
            name,
            management,
            declarations,
            inherited,
            restored,
            removed,
            untaken,
            recorded_links: recorded
                .local
                .values()
                .filter(|it| it.is_link)
                .map(|it| it.id.clone())
                .collect(),
            surroundings: None,
        }
    }

    /// Says whether the router has to be lowered again.
    pub fn handle_news(&mut self, news: NeighbourNews) -> bool {
        let before = (self.network.switches().count(), self.declarations.clone());
        let is_new_log = matches!(&news, NeighbourNews::Interfaces((heading, _)) if heading.whole);
        let mut is_news = false;
        match news {
            NeighbourNews::Network(network) => self.network = network,
            NeighbourNews::Interfaces((heading, switches)) => {
                is_news |= self.cut_off.handle_answer(&heading, &self.name, Instant::now());
                self.declarations.retain(|name, _| !heading.whole || *name == self.name);
                let own = switches.iter().find(|it| heading.whole && it.switch == self.name);
                if heading.whole {
                    self.restored = own.map(|it| it.interfaces.clone()).unwrap_or_default();
                    self.inherited = self.restored.clone();
                }
                let others = switches.into_iter().filter(|it| it.switch != self.name);
                self.declarations.extend(others.map(|it| (it.switch, it.interfaces)));
            }
        }
        is_news |= self.network.switches().count() != before.0 || self.declarations != before.1;
        self.surroundings.take_if(|_| is_news);
        is_news || is_new_log
    }

    /// Takes the router's interfaces as they are now. Returns their declaration, and its surroundings.
    pub fn declare(&mut self, router: &Device) -> (Arc<[Interface]>, &Surroundings) {
        let last = self.declarations.get(&self.name).cloned().unwrap_or_default();
        let role_of = |name: &Name| {
            let known = [&last, &self.inherited].into_iter().find_map(|all| named(all, name));
            // It may have been for management only by being in that VRF.
            let known =
                known.filter(|it| it.vrf != "mgmt" || it.vrf == router.interfaces[name].vrf());
            match (self.management.as_ref().map(|it| it.contains(name)), known.map(|it| it.role)) {
                (Some(true), _) | (None, Some(Role::Management)) => Role::Management,
                (_, Some(role @ (Role::Data | Role::Outside))) => role,
                (Some(false), _) => Role::Data,
                (None, _) => Role::Port,
            }
        };
        let mut all = router.declaration(self.own_switch(), role_of);
        // A port that is shut loses its IPv6 addresses. They come back with it, sooner than neighbours would hear.
        for own in
            all.iter_mut().filter(|it| router.interfaces.get(&it.name).is_some_and(|it| it.is_down))
        {
            let earlier = named(&last, &own.name).into_iter().flat_map(|it| &it.addresses);
            let kept = earlier.filter(|it| it.ip.is_ipv6()).chain(&own.addresses).copied();
            own.addresses = BTreeSet::from_iter(kept).into_iter().collect();
        }
        // Nothing else remembers the role of a port that is gone for a while.
        let has_a_role = |it: &&Interface| {
            matches!(it.role, Role::Management | Role::Outside)
                || it.role == Role::Data && it.name == "eth0"
        };
        let gone =
            last.iter().filter(has_a_role).filter(|it| !router.interfaces.contains_key(&it.name));
        all.extend(gone.map(|it| Interface { addresses: Vec::new(), ..it.clone() }));
        all.sort_by(|a, b| a.name.cmp(&b.name));
        let all: Arc<[Interface]> = all.into();
        let earlier = [std::mem::take(&mut self.restored), last.clone()];
        let (kept, links) = (all.iter().flat_map(|it| local_ids(it, true)), self.link_ids(&all));
        let kept = BTreeSet::from_iter(kept.chain(links.iter().cloned()));
        let own = earlier.iter().flat_map(|it| it.iter()).flat_map(|it| local_ids(it, false));
        let mut ended = BTreeSet::from_iter(own.filter(|it| !kept.contains(it)));
        ended.extend(earlier.iter().flat_map(|it| &self.link_ids(it) - &links));
        // An edit may have made a link's port an edge port.
        let on_edges =
            &self.subnet_ids(&[&all[..], &last].concat(), |it| *it == Port::Edge) - &links;
        ended.extend(&std::mem::take(&mut self.recorded_links) & &on_edges);
        self.removed.extend(ended.iter().cloned());
        self.untaken.extend(ended);
        self.absent_vrfs.follow(router, &self.network);
        self.surroundings.take_if(|_| all != last);
        self.declarations.insert(self.name.clone(), all.clone());
        let work_out = || {
            let directory = Directory::new(&self.network, self.declarations.clone());
            let switch = self.network.switch_id(&self.name).expect("the network has it");
            let mut around = Surroundings::new(self.network.clone(), switch, directory.into());
            around.cut_off.clone_from(&self.cut_off.lasting);
            around
        };
        (all, self.surroundings.get_or_insert_with(work_out))
    }

    /// Declares the subnets of the router's bridges for containers, and ends those that are so no longer.
    pub fn declare_containers(&mut self, router: &Device) -> Vec<Op> {
        // Only an import sees that no switch routes to a port of the network.
        let is_declared = |it: &Local| self.containers.contains(&it.id);
        let all = router.container_subnets(&self.network, self.own_id(), is_declared);
        let ids = all.iter().map(|it| it.id.clone()).collect();
        let earlier = std::mem::replace(&mut self.containers, ids);
        self.untaken.extend(&earlier - &self.containers);
        all.into_iter().map(|it| Op::SetLocal(it.into())).collect()
    }

    /// Keeps an import's filters for the VRFs that the router still lacked at the last [`Self::declare`].
    pub fn close_absent_vrfs(&mut self, tables: &mut Tables) {
        let switch = self.own_id();
        self.absent_vrfs.close((&self.network, switch), tables);
    }

    fn own_id(&self) -> SwitchId {
        self.network.switch_id(&self.name).expect("the network has it")
    }

    fn own_switch(&self) -> &Switch {
        self.network.switch(self.own_id())
    }

    /// Those of the subnets on linked ports.
    fn link_ids(&self, interfaces: &[Interface]) -> BTreeSet<Name> {
        self.subnet_ids(interfaces, |it| matches!(it, Port::Link { .. }))
    }

    fn subnet_ids(&self, interfaces: &[Interface], is_wanted: fn(&Port) -> bool) -> BTreeSet<Name> {
        let own = self.own_switch();
        let wanted = interfaces.iter().filter(|it| own.ports.get(&it.name).is_some_and(is_wanted));
        let ids = wanted.flat_map(|interface| {
            let subnets = interface.addresses.iter().map(|it| it.subnet());
            let is_a_links = |it: &Prefix| it.length() < it.family().width() && is_forwarded(*it);
            subnets.filter(is_a_links).map(|it| local_id(&interface.vrf, it))
        });
        ids.collect()
    }

    /// Ends the local prefixes of the links', loopback and management addresses that have gone.
    pub fn take_removals(&mut self) -> Vec<Op> {
        self.untaken.drain(..).map(|id| Op::DeleteLocal { id }).collect()
    }

    /// As of the last [`Self::declare`], unless there has been news since.
    pub fn surroundings(&self) -> Option<&Surroundings> {
        self.surroundings.as_ref()
    }

    /// Whether this would declare a loopback, a management subnet or an owned one that was weighed before
    /// the agent began. `import` knows which of those the network carries, and an agent doesn't.
    pub fn has_settled(&self, op: &Op) -> bool {
        if let Op::SetOwned(owned) = op {
            let mut ports =
                self.inherited.iter().filter(|it| it.vrf == *self.network.vrf_name(owned.vrf));
            return ports.any(|it| it.addresses.iter().any(|it| it.subnet() == owned.dst));
        }
        let Op::SetLocal(local) = op else { return false };
        let mut addresses = self.inherited.iter().flat_map(|it| &it.addresses);
        !local.is_link
            && !self.removed.contains(&local.id)
            && addresses.any(|it| it.subnet().covers(local.dst))
    }
}

/// Those that its addresses have as loopbacks or for management, or `in_any_role`.
fn local_ids(interface: &Interface, in_any_role: bool) -> impl Iterator<Item = Name> {
    let dsts = interface.addresses.iter().flat_map(move |address| {
        let (family, bits) = Family::split(address.ip);
        let (host, subnet) = (Prefix::host(family, bits), address.subnet());
        let is_loopback = in_any_role || interface.role == Role::Other || host == subnet;
        let is_managed = in_any_role || interface.role == Role::Management;
        is_loopback.then_some(host).into_iter().chain(is_managed.then_some(subnet))
    });
    dsts.map(|dst| local_id(&interface.vrf, dst))
}

fn named<'a>(interfaces: &'a [Interface], name: &Name) -> Option<&'a Interface> {
    interfaces.iter().find(|it| it.name == *name)
}

/// How long an agent waits before it asks the cluster for news again.
pub fn pause_in(network: &Network) -> Duration {
    LEAST_PAUSE.max(PAUSE_A_SWITCH * network.switches().count() as u32)
}

/// Asks for what is new, for ever. A `doubt` cuts a pause short. `new_log` is told when the cluster
/// doesn't know the cursor, as after a restore, and `edited` when the topology has changed.
pub async fn follow(
    client: &Client,
    (network, switch): (&Network, SwitchId),
    mut cursor: String,
    doubt: &Notify,
    [new_log, edited]: [&Notify; 2],
    inputs: &Inputs,
) {
    let (pause, name) = (pause_in(network), network.switch_name(switch));
    // The first answer may have had such a port.
    let mut was_cut_off = true;
    loop {
        sleep(LEAST_PAUSE).await;
        _ = timeout(pause - LEAST_PAUSE, doubt.notified()).await;
        match client.interfaces(&cursor).await {
            Ok((heading, switches)) => {
                if heading.whole {
                    new_log.notify_one();
                }
                if heading.edited {
                    edited.notify_one();
                }
                let is_cut_off = heading.cut_off_ports(name).next().is_some();
                let is_empty = switches.is_empty() && !(heading.whole || is_cut_off || was_cut_off);
                let next = heading.next.clone();
                if is_empty
                    || inputs
                        .offer(Input::Neighbours(NeighbourNews::Interfaces((heading, switches))))
                {
                    (cursor, was_cut_off) = (next, is_cut_off);
                }
            }
            Err(error) => {
                tracing::warn!(%error, "can't read the switches' interfaces; trying again")
            }
        }
    }
}
