//! Whether `orchagent` gives an ACL table, and each of its rules, to the chip.
//!
//! What it refuses stays in CONFIG_DB. Releases, vendors' builds and chips differ in what that is, so
//! such a rule is in doubt, unless STATE_DB has its status.

use super::database::{Database, DatabaseRow};
use super::layers::Layers;

const COMMON: &str = "vlan_id ip_type l4_src_port l4_dst_port tcp_flags";
const V4: &str = "ether_type src_ip dst_ip ip_protocol icmp_type icmp_code";
const V6: &str = "src_ipv6 dst_ipv6 next_header icmpv6_type icmpv6_code";
const RANGES: &str = "l4_src_port_range l4_dst_port_range";
/// Those that only some types have, or only one that the user defines.
const OTHERS: &str = "in_ports out_port out_ports dscp tc tunnel_vni tunnel_term meta_data bth_opcode \
    aeth_syndrome inner_ether_type inner_ip_protocol inner_l4_src_port inner_l4_dst_port inner_src_mac \
    inner_dst_mac inner_src_ip inner_src_ipv6";

pub struct AclTable<'a> {
    pub kind: &'a str,
    pub is_egress: bool,
    pub ports: Vec<&'a str>,
    /// The fields that its rules may match.
    matches: Vec<String>,
    /// If there are none, its rules may have any.
    actions: Vec<String>,
    /// Why the chip may lack the whole of it.
    pub doubt: Option<String>,
}

fn words(lists: &[&str]) -> Vec<String> {
    let all = lists.iter().flat_map(|it| it.split([' ', ','])).filter(|it| !it.is_empty());
    all.map(str::to_lowercase).collect()
}

impl<'a> AclTable<'a> {
    /// `None` if the dumps lack it.
    pub fn read(
        name: &str,
        layers: &Layers,
        applied: &'a Database,
        configured: &'a Database,
    ) -> Option<AclTable<'a>> {
        let row = configured.row("ACL_TABLE", name).or(applied.row("ACL_TABLE_TABLE", name))?;
        let (kind, ports) = (row.get("type"), row.list("ports"));
        let is_egress = row.get("stage").eq_ignore_ascii_case("egress");
        let metadata = configured.row("DEVICE_METADATA", "localhost");
        let platform = metadata.map_or("", |it| it.get("platform"));
        let is_on = |names: &[&str]| names.iter().any(|it| platform.contains(it));
        // Most of Broadcom's chips have none at egress.
        let ranges = if is_egress && !is_on(&["mlnx", "nvidia", "kvm"]) { "" } else { RANGES };
        let own =
            configured.row("ACL_TABLE_TYPE", kind).or(applied.row("ACL_TABLE_TYPE_TABLE", kind));
        let matches = match kind {
            "L3" => words(&[COMMON, V4, ranges]),
            "L3V6" => words(&[COMMON, V6, "ip_protocol", ranges]),
            "L3V4V6" => words(&[COMMON, V4, V6]),
            "MCLAG" => words(&[COMMON, V4, RANGES, "out_ports"]),
            "DROP" | "PFCWD" => words(&["tc in_ports"]),
            _ => words(&[own.map_or("", |it| it.get("matches"))]),
        };
        let actions = words(&[own.map_or("", |it| it.get("actions"))]);
        let known = words(&[COMMON, V4, V6, RANGES, OTHERS]);
        let unknown_field = |row: &'a DatabaseRow, fields: &[&str]| {
            row.0.keys().find(|it| !fields.contains(&it.as_str()))
        };
        let unknown = unknown_field(row, &["policy_desc", "type", "ports", "stage", "services"])
            .or(own.and_then(|it| unknown_field(it, &["matches", "actions", "bind_points"])))
            .or(matches.iter().find(|it| !known.contains(it)));
        let points = own.map(|it| words(&[it.get("bind_points")]));
        let is_unfit = |port: &&&str| {
            let point = if port.starts_with("PortChannel") { "portchannel" } else { "port" };
            layers.is_in_lag(port)
                || port.contains('.')
                || points.as_ref().is_some_and(|it| !it.iter().any(|it| it == point))
        };
        let stage = row.0.get("stage").map_or("ingress", String::as_str);
        let doubt = match (unknown, ports.iter().find(is_unfit)) {
            (Some(word), _) => Some(format!("its table has {word:?}, which SONiC doesn't know")),
            (_, Some(port)) => Some(format!("its table can't be bound to {port}")),
            _ if matches.is_empty() || kind == "L3V4V6" && !is_on(&["kvm", "marvell"]) => {
                Some(format!("the chip may not filter by a table of the type {kind:?}"))
            }
            _ if !["ingress", "egress"].iter().any(|it| stage.eq_ignore_ascii_case(it)) => {
                Some(format!("its table's stage is {stage:?}"))
            }
            _ if row.0.get("ports").is_some_and(|it| it.contains(' ')) => {
                Some("its table's list of ports has spaces".into())
            }
            _ => None,
        };
        Some(AclTable { kind, is_egress, ports, matches, actions, doubt })
    }

    /// Why a rule with this field may be refused.
    pub fn doubt_of(&self, field: &str) -> Option<String> {
        let is_action = field.ends_with("_action");
        let allowed = if is_action { &self.actions } else { &self.matches };
        let has_it = allowed.iter().any(|it| it == field) || is_action && allowed.is_empty();
        (!has_it).then(|| format!("a table of the type {:?} may lack {field}", self.kind))
    }
}
