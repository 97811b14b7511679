//! A switch's ports, groups and tables, by the numbers or names that flows have for them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Match, Name, Stage};

use crate::device::{Device, Interface, dead_port};

/// What follows a port's number and name.
const PORT_LINE: &str = "): addr:";
/// The port to the switch's own host.
const LOCAL: Name = Name::new_static("LOCAL");
/// The list of a spanning tree's ports cuts their names to this.
const ROW_NAME_BYTES: usize = 10;
/// And OpenFlow's list to this.
const PORT_NAME_BYTES: usize = 15;
const NUMBERED_TABLES: usize = 256;

#[derive(Default)]
pub struct OpenFlowSwitch {
    /// That of its `LOCAL` port, which is the bridge's own.
    bridge: Option<String>,
    /// By number.
    names: BTreeMap<String, Name>,
    down: BTreeSet<Name>,
    /// Fit for a group's bucket. One that BFD has failed is up, and not live. OpenFlow 1.0 shows none.
    live: BTreeSet<Name>,
    /// Whether the dump is of a later version, which shows it in all but old releases.
    may_show_live: bool,
    /// They are up, and drop what is sent to them.
    mute: BTreeSet<Name>,
    /// They drop what arrives.
    pub deaf: BTreeSet<Name>,
    pub groups: BTreeMap<String, OpenFlowGroup>,
    /// Those whose going down or up would alter a group in a way that the model doesn't follow.
    pub watched: RefCell<BTreeSet<Name>>,
    table_names: Vec<String>,
}

pub struct OpenFlowGroup {
    pub kind: String,
    pub buckets: Vec<GroupBucket>,
}

pub struct GroupBucket {
    pub has_weight: bool,
    /// `None` if it watches another group, or the dump doesn't tell.
    pub is_live: Option<bool>,
    pub watch_port: Option<Name>,
    pub actions: String,
}

impl OpenFlowSwitch {
    pub fn read_ports(&mut self, device: &mut Device, text: &str) -> anyhow::Result<()> {
        let mut current: Option<Name> = None;
        for line in text.lines().map(str::trim) {
            if let Some((port, _)) = line.split_once(PORT_LINE)
                && let Some((number, name)) = port.split_once('(')
            {
                if number == LOCAL {
                    self.bridge = Some(name.into());
                }
                // Names are cut, so two may look alike.
                let numbered = Name::from(format!("{name} ({number})"));
                let name: Name = match device.interfaces.contains_key(name) {
                    _ if number == LOCAL => LOCAL,
                    true => numbered.clone(),
                    false => name.into(),
                };
                self.names.insert(number.into(), name.clone());
                let port = Interface { aliases: vec![numbered], ..Interface::default() };
                device.interfaces.extend((name != LOCAL).then(|| (name.clone(), port)));
                current = Some(name);
            } else if let Some(name) = &current {
                let has = |flags: &[&str]| {
                    line.split_whitespace().any(|it| flags.contains(&it)).then(|| name.clone())
                };
                self.down.extend(has(&["PORT_DOWN", "LINK_DOWN"]));
                self.live.extend(has(&["LIVE"]));
                self.mute.extend(has(&["NO_FWD", "STP_BLOCK", "BLOCKED"]));
                self.deaf.extend(has(&["NO_RECV", "STP_BLOCK", "BLOCKED"]));
            }
        }
        device.interfaces.iter_mut().for_each(|(name, it)| it.is_down = self.down.contains(name));
        device.lists_interfaces = true;
        self.may_show_live = text.contains("(OF1.");
        anyhow::ensure!(text.contains(PORT_LINE), "it lists no port; run its command again");
        Ok(())
    }

    /// From `ovs-appctl rstp/show` or `stp/show`. OpenFlow 1.3 lists a blocked port as live.
    pub fn read_spanning_tree(&mut self, device: &mut Device, text: &str) {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for line in self.own_tree(&device.name, text) {
            if let [name, role, state, _cost, _number] = Vec::from_iter(line.split_whitespace())[..]
            {
                rows.entry(name).or_default().push((role, state));
            }
        }
        for (name, rows) in rows {
            let fits = |it: &&Name| is_cut_from(name, it, ROW_NAME_BYTES);
            let (down, up): (Vec<_>, Vec<_>) =
                self.names.values().filter(fits).partition(|it| self.down.contains(*it));
            let disabled = rows.iter().filter(|it| it.0.eq_ignore_ascii_case("disabled")).count();
            let forwarding =
                rows.iter().filter(|it| it.1.eq_ignore_ascii_case("forwarding")).count();
            let blocked = (rows.len() - forwarding).saturating_sub(disabled.min(down.len()));
            for &port in up.iter().filter(|_| blocked > 0) {
                if forwarding == 0 && blocked >= up.len() {
                    self.mute.insert(port.clone());
                    self.deaf.insert(port.clone());
                    continue;
                }
                let why = format!(
                    "it blocks some port whose name begins with {name}, and lists no more of that"
                );
                for stage in [Stage::In, Stage::Out] {
                    device.doubt_port(
                        port,
                        stage,
                        Match::ANY,
                        format!("spanning tree on {port}"),
                        &why,
                    );
                }
            }
        }
    }

    /// The dump has a heading for each of the host's bridges that runs a spanning tree. If nothing
    /// tells which is this one, any may be.
    fn own_tree<'a>(&self, switch: &str, text: &'a str) -> Vec<&'a str> {
        let heading = |line: &'a str| line.trim().strip_prefix("---- ")?.strip_suffix(" ----");
        let named = text.lines().filter_map(heading).find(|it| *it == switch);
        let (bridge, mut is_own) = (self.bridge.as_deref().or(named), true);
        Vec::from_iter(text.lines().filter(|line| {
            if let Some((bridge, heading)) = bridge.zip(heading(line)) {
                is_own = is_cut_from(bridge, heading, PORT_NAME_BYTES);
            }
            is_own
        }))
    }

    pub fn read_groups(&mut self, text: &str) -> anyhow::Result<()> {
        for line in text.lines().filter_map(|line| line.trim().strip_prefix("group_id=")) {
            let mut parts = line.split(",bucket=");
            let mut head = parts.next().unwrap_or_default().split(',');
            let id = head.next().unwrap_or_default().to_owned();
            let kind = head.find_map(|it| it.strip_prefix("type=")).unwrap_or_default().to_owned();
            let buckets = parts.map(|it| self.bucket(it)).collect();
            self.groups.insert(id, OpenFlowGroup { kind, buckets });
        }
        let is_whole = |line: &str| {
            line.trim().is_empty()
                || line.contains("group_id=")
                || line.contains("GROUP_DESC reply")
        };
        anyhow::ensure!(
            !self.groups.is_empty() || text.lines().all(is_whole),
            "it lists no group; run its command again"
        );
        Ok(())
    }

    fn bucket(&self, text: &str) -> GroupBucket {
        let (head, actions) = text.split_once("actions=").unwrap_or((text, ""));
        let property = |name: &str| head.split(',').find_map(|it| it.strip_prefix(name));
        let is_live = |port: Name| {
            let is_up = self.names.values().any(|it| *it == port) && !self.down.contains(&port);
            match self.live.is_empty() {
                true => Some(is_up).filter(|_| !is_up || !self.may_show_live),
                false => Some(self.live.contains(&port)),
            }
        };
        GroupBucket {
            has_weight: property("weight:") != Some("0"),
            is_live: property("watch_port:")
                .map_or(Some(true), |it| is_live(self.port(it)))
                .filter(|_| property("watch_group:").is_none()),
            watch_port: property("watch_port:").map(|it| self.port(it)),
            actions: actions.into(),
        }
    }

    pub fn port(&self, number_or_name: &str) -> Name {
        self.names.get(number_or_name).cloned().unwrap_or(number_or_name.trim_matches('"').into())
    }

    /// Where a packet that is sent to a port goes. A port that is down still draws its share of a group's.
    pub fn output(&self, number_or_name: &str, is_shared: bool) -> Name {
        let port = self.port(number_or_name);
        if self.mute.contains(&port) || is_shared && self.down.contains(&port) {
            dead_port(&port)
        } else {
            port
        }
    }

    /// What becomes of a packet for the switch's own host.
    pub fn local(&self) -> Action {
        if self.down.contains(&LOCAL) { Action::Discard } else { Action::Deliver }
    }

    /// With `--names`, a table that has a name is shown by that alone.
    pub fn table(&mut self, number_or_name: &str) -> usize {
        number_or_name.parse::<u8>().map(Into::into).unwrap_or_else(|_| {
            let known = self.table_names.iter().position(|it| it == number_or_name);
            self.table_names.extend(known.is_none().then(|| number_or_name.to_owned()));
            NUMBERED_TABLES + known.unwrap_or(self.table_names.len() - 1)
        })
    }

    pub fn table_count(&self) -> usize {
        NUMBERED_TABLES + self.table_names.len()
    }

    pub fn has_named_tables(&self) -> bool {
        !self.table_names.is_empty()
    }
}

impl Device {
    /// The ports that this may be the whole name of, if it is too long for OpenFlow's list.
    pub(crate) fn ports_cut_from(&self, name: &str) -> Vec<&Name> {
        let is_cut = self.is_openflow && name.len() > PORT_NAME_BYTES;
        let fits = |port: &&Name| {
            let listed = port.rsplit_once(" (").map_or(port.as_str(), |it| it.0);
            is_cut && is_cut_from(listed, name, PORT_NAME_BYTES)
        };
        self.interfaces.keys().filter(fits).collect()
    }
}

fn is_cut_from(listed: &str, name: &str, bytes: usize) -> bool {
    listed == name || listed.len() == bytes && name.starts_with(listed)
}
