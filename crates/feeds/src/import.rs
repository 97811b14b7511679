//! A folder of dumps, as a network and its tables.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use hopcheck_model::{Change, Edit, Name, Network, Op, Role, Seq, SwitchId, Tables};
use rayon::prelude::*;

use crate::absent_vrfs::AbsentVrfs;
use crate::cabling;
use crate::device::{DEFAULT_VRF, Declarations, Device, Devices, LinkEnd, whole_port};
use crate::files::{self, Dumps};
use crate::lower::{DECAP_LINK, Directory, Lowered, Surroundings};
use crate::lower::{claim_filters, restate_lowered};
use crate::lower::{end_premises_of_repaired_ports, restate_inner_premises, watch_far_ends};
use crate::{eos, frr, junos, linux, missing, ovs, sonic, suzieq};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Linux,
    Frr,
    Eos,
    Sonic,
    Ovs,
    Junos,
    Suzieq,
}

pub struct Import {
    pub network: Network,
    /// Each switch's tables in the first folder.
    pub base: BTreeMap<SwitchId, Tables>,
    /// A change for each switch that differs from one folder to the next.
    pub changes: Vec<Change>,
    /// How many of those lead to each later folder. Nothing shows in which order they were made.
    pub step_sizes: Vec<usize>,
    /// What the user should know: files passed over, neighbours with no dump, unmodelled rules.
    pub notes: BTreeSet<String>,
}

/// Reads dumps of one network, taken one after another. The network has every link and VRF that is
/// in any of them, since a link that is down vanishes from LLDP.
pub fn import(format: Format, dirs: &[&Path]) -> anyhow::Result<Import> {
    let (mut notes, mut links, mut dumps) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for dir in dirs {
        dumps.push(read_devices(format, dir, &mut notes)?);
    }
    share_answers(&mut dumps);
    for (dir, devices) in dirs.iter().zip(&mut dumps) {
        links.extend(cabling::links(dir, devices, &mut notes)?);
    }
    let links = cabling::agree_on_lans(&dumps, &links);
    missing::doubt(format, &mut dumps, &mut notes);
    if format == Format::Ovs {
        dumps.iter_mut().for_each(|devices| ovs::let_marks_cross(devices, &links));
    }
    watch_far_ends(&mut dumps, &links);
    let network = Arc::new(build_network(format, &dumps, &links)?);
    let linked: BTreeSet<&Name> = links.iter().flatten().map(|end| &end.switch).collect();
    let alone = dumps.iter().take(1).filter(|it| it.len() > 1).flat_map(Devices::keys);
    note_some(
        "switches have no link, so their cabling may be missing",
        alone.filter(|it| !linked.contains(it)),
        &mut notes,
    );
    let mut absent = network.switches().map(|it| (it.0, AbsentVrfs::all(&network, it.0))).collect();
    let states = dumps.iter_mut().map(|devices| lower(devices, &network, &mut absent, &mut notes));
    let mut states = Vec::from_iter(states).into_iter();
    let mut base = states.next().context("no folder was given")?;
    let unannounced = crate::local::declare(&dumps[0], &network, &mut base);
    crate::local::declare_containers(&dumps[0], &network, None, &mut base);
    crate::owners::declare(&dumps[0], &network, &mut base);
    let (mut last, mut seqs, mut changes) = (base.clone(), BTreeMap::new(), Vec::new());
    let mut step_sizes = Vec::new();
    for (mut state, devices) in states.zip(&dumps[1..]) {
        let earlier = changes.len();
        ensure!(state.keys().eq(last.keys()), "the folders must have dumps of the same switches");
        crate::local::declare_containers(devices, &network, Some(&last), &mut state);
        crate::owners::declare(devices, &network, &mut state);
        for (switch, tables) in &mut state {
            // A subnet that has gone may be an outage.
            tables.owned.extend(last[switch].owned.clone());
            tables.local.extend(last[switch].local.clone().into_iter().filter(|it| !it.1.is_link));
            // Only links: any other subnet that a later dump shows as unannounced may be an outage.
            let own = devices[network.switch_name(*switch)].local_prefixes(&network, *switch);
            let of_links = own.iter().filter(|op| matches!(op, Op::SetLocal(it) if it.is_link));
            of_links.for_each(|op| tables.apply(op));
            let mut ops = last[switch].ops_to_reach(tables);
            restate_inner_premises(tables, &mut ops);
            restate_lowered(tables, &mut ops);
            end_premises_of_repaired_ports(tables, &mut ops);
            if !ops.is_empty() {
                let seq: &mut Seq = seqs.entry(*switch).or_default();
                *seq = seq.next();
                let expect = last[switch].link_expectations(&ops);
                changes.push(Change { expect, ..Change::new(*switch, *seq, ops) });
            }
        }
        step_sizes.push(changes.len() - earlier);
        last = state;
    }
    note_some(
        "prefixes are announced to no other switch, so audits ask for no route to them",
        unannounced,
        &mut notes,
    );
    Ok(Import { network: Arc::unwrap_or_clone(network), base, changes, step_sizes, notes })
}

/// Neighbour entries expire, and a host that any folder has heard shows that its segment is no link.
fn share_answers(dumps: &mut [Devices]) {
    let mut all = BTreeMap::<Name, BTreeMap<Name, BTreeMap<_, _>>>::new();
    for device in dumps.iter_mut().flat_map(Devices::values_mut) {
        for (port, answers) in std::mem::take(&mut device.answers) {
            all.entry(device.name.clone()).or_default().entry(port).or_default().extend(answers);
        }
    }
    for device in dumps.iter_mut().flat_map(Devices::values_mut) {
        device.answers = all.get(&device.name).cloned().unwrap_or_default();
    }
}

/// A device's dumps are in a folder with its name, or are files whose names begin with it.
fn read_devices(
    format: Format,
    dir: &Path,
    notes: &mut BTreeSet<String>,
) -> anyhow::Result<Devices> {
    let read = match format {
        Format::Linux => linux::read,
        Format::Frr => frr::read,
        Format::Eos => eos::read,
        Format::Sonic => sonic::read,
        Format::Ovs => ovs::read,
        Format::Junos => junos::read,
        Format::Suzieq => return suzieq::read(dir, notes),
    };
    let (folders, loose): (Vec<PathBuf>, Vec<PathBuf>) =
        files::list(dir)?.into_iter().partition(|it| it.is_dir());
    let mut dumps: BTreeMap<Name, Vec<PathBuf>> = BTreeMap::new();
    for folder in &folders {
        dumps.insert(files::name(folder).into(), files::list(folder)?);
    }
    for path in loose.into_iter().filter(|path| !cabling::is_cabling_file(path)) {
        match files::name(&path).split_once('.') {
            Some((_, "md")) | None => {}
            Some(_) if let Some(device) = owner(format, &path).filter(|_| folders.is_empty()) => {
                dumps.entry(device).or_default().push(path)
            }
            Some(_) => {
                _ = notes
                    .insert(format!("{} is no switch's dump, and was passed over", path.display()))
            }
        }
    }
    let foreign = dumps.extract_if(.., |_, it| format == Format::Junos && !junos::has_dumps(it));
    note_some(
        "folders have no dumps of Junos, and were passed over",
        foreign.map(|it| it.0),
        notes,
    );
    ensure!(
        !dumps.is_empty(),
        "{} has no dumps; put each switch's in a folder with its name",
        dir.display()
    );
    let read = |(name, paths): (Name, Vec<PathBuf>)| {
        let (mut device, dumps) = (Device::named(name.clone()), Dumps::of_files(paths));
        read(&mut device, &dumps)
            .and_then(|()| cabling::read_lldp(&mut device, &dumps))
            .with_context(|| format!("can't import the switch {name:?} from {}", dir.display()))?;
        Ok((device, dumps))
    };
    let read: Vec<_> = dumps.into_par_iter().map(read).collect::<anyhow::Result<_>>()?;
    let (mut devices, mut unused) = (Devices::new(), BTreeSet::new());
    for (mut device, Dumps { paths, used, .. }) in read {
        device.dumps = used.into_inner();
        let names = paths.iter().map(|it| files::name(it).to_owned());
        unused.extend(names.filter(|it| !device.dumps.contains(it)));
        devices.insert(device.name.clone(), device);
    }
    note_some("files were passed over", unused, notes);
    Ok(devices)
}

pub(crate) fn note_some(
    what: &str,
    names: impl IntoIterator<Item = impl ToString>,
    notes: &mut BTreeSet<String>,
) {
    const NAMED: usize = 5;
    let names: Vec<String> = names.into_iter().map(|it| it.to_string()).collect();
    let more = if names.len() > NAMED {
        format!(" and {} more", names.len() - NAMED)
    } else {
        String::new()
    };
    if !names.is_empty() {
        notes.insert(format!("these {what}: {}{more}", names[..names.len().min(NAMED)].join(", ")));
    }
}

/// The device of a file that lies beside other devices', if it can be one of this format. Its name
/// may have dots, and a word for the kind of dump may follow it.
fn owner(format: Format, path: &Path) -> Option<Name> {
    let stem = match format {
        Format::Ovs => files::name(path).strip_suffix(".txt")?,
        Format::Sonic => files::name(path).strip_suffix(".json")?,
        Format::Linux | Format::Frr | Format::Eos | Format::Junos | Format::Suzieq => return None,
    };
    let is_a_kind = |word: &str| {
        let kinds = ["db", "appl", "config", "state", "route", "routes", "routes6", "lldp"];
        format == Format::Ovs || word.to_lowercase().split(['_', '-']).any(|it| kinds.contains(&it))
    };
    Some(stem.rsplit_once('.').filter(|it| is_a_kind(it.1)).map_or(stem, |it| it.0).into())
}

fn build_network(
    format: Format,
    dumps: &[Devices],
    links: &BTreeSet<[LinkEnd; 2]>,
) -> anyhow::Result<Network> {
    let mut network = Network::default();
    let devices = || dumps.iter().flat_map(BTreeMap::values);
    let other_vrfs: BTreeSet<Name> =
        devices().flat_map(Device::vrfs).filter(|it| *it != DEFAULT_VRF).collect();
    for vrf in [DEFAULT_VRF].iter().chain(&other_vrfs) {
        network.add_vrf(vrf)?;
    }
    let used = crate::local::used_ports(devices());
    let cores = crate::local::cores(devices(), &used, links);
    for Device { name, is_openflow, .. } in devices() {
        let id = network.id_for_switch(name);
        if !network.has_switch(id) {
            network.apply(&Edit::AddSwitch {
                id,
                name: name.clone(),
                transit: *is_openflow || cores.contains(name),
                u_turns: !is_openflow,
            })?;
        }
    }
    for link in links {
        let ends = link.clone().map(|end| (network.id_for_switch(&end.switch), end.port));
        network.apply(&Edit::AddLink(ends)).context("the dumps disagree on the cabling")?;
    }
    for device in devices() {
        let id = network.id_for_switch(&device.name);
        for (port, _) in device.ports() {
            // An edge port is a source of traffic even on a transit switch, and even when down.
            let is_spare = cores.contains(&device.name) && !used.contains(&(&device.name, port));
            if !is_spare && !network.switch(id).ports.contains_key(port) {
                network.add_edge_port(id, port)?;
            }
        }
        let is_linux = matches!(format, Format::Linux | Format::Frr);
        let has_link = network.switch(id).ports.contains_key(&DECAP_LINK[0]);
        if is_linux && !has_link && !device.tunnels.is_empty() {
            network.apply(&Edit::AddLink(DECAP_LINK.map(|port| (id, port))))?;
        }
    }
    Ok(network)
}

fn lower(
    devices: &mut Devices,
    network: &Arc<Network>,
    absent: &mut BTreeMap<SwitchId, AbsentVrfs>,
    notes: &mut BTreeSet<String>,
) -> BTreeMap<SwitchId, Tables> {
    let declare = |it: &Device| {
        let switch = network.switch(network.id_for_switch(&it.name));
        (it.name.clone(), it.declaration(switch, |_| Role::Data).into())
    };
    let declarations: Declarations = devices.values().map(declare).collect();
    let directory = Arc::new(Directory::new(network, declarations.clone()));
    let mut cut_off = BTreeMap::<Name, BTreeSet<Name>>::new();
    for ((near, near_port), (far, far_port)) in network.links().flat_map(|[a, b]| [(a, b), (b, a)])
    {
        let far_end = devices.get(network.switch_name(far));
        if far_end.is_some_and(|it| !it.is_up(&whole_port(far_port))) {
            cut_off.entry(network.switch_name(near).clone()).or_default().insert(near_port.clone());
        }
    }
    let lower = |device: &mut Device| {
        let switch = network.id_for_switch(&device.name);
        let mut around = Surroundings::new(network.clone(), switch, directory.clone());
        around.cut_off = cut_off.get(&device.name).cloned().unwrap_or_default();
        around.place(device);
        let mut lowered = device.tables(&around);
        lowered.tables.interfaces = declarations[&device.name].clone();
        let (has_rules, mut absent) = (device.has_rules(&lowered.tables), absent[&switch].clone());
        absent.follow(device, network);
        absent.close((network, switch), &mut lowered.tables);
        if device.is_linux && device.has_mended_routes {
            let dumped = BTreeSet::from_iter(device.routes.iter().map(|it| it.dst));
            let is_the_daemons =
                |dst| dumped.contains(&dst) && !device.static_prefixes.contains(&dst);
            lowered.tables.claim_daemon_routes(is_the_daemons, |it| network.vrf_name(it).clone());
        }
        crate::lower::claim_unshut_ports(device, &mut lowered.tables);
        if has_rules {
            claim_filters(&mut lowered.tables);
        }
        ((switch, lowered), (switch, absent))
    };
    let (all, still_absent): (BTreeMap<SwitchId, Lowered>, Vec<_>) =
        devices.par_iter_mut().map(|(_, device)| lower(device)).unzip();
    absent.extend(still_absent);
    let following =
        all.iter().filter(|it| it.1.filters_follow_routes && !it.1.tables.filters.is_empty());
    note_some(
        "switches' filters were worked out from their routes, so import again when those change",
        following.map(|(&switch, _)| network.switch_name(switch)),
        notes,
    );
    let all = BTreeMap::from_iter(all.into_iter().map(|(switch, it)| (switch, it.tables)));
    for (switch, tables) in &all {
        let name = network.switch_name(*switch);
        // One real rule may have become several, which are numbered.
        let rule = |id: &str| {
            id.trim_end_matches(|c: char| id.ends_with(')') && (c == ')' || c.is_ascii_digit()))
                .trim_end_matches(" (")
                .to_owned()
        };
        notes.extend(
            tables
                .unmodelled
                .values()
                .map(|it| format!("{name}: {} is unmodelled: {}", rule(&it.id), it.why)),
        );
    }
    all
}
