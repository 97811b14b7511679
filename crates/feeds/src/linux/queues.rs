//! `tc`'s qdiscs and filters. Only a queue that is known to pass packets while it is idle is firm.

use std::collections::BTreeSet;

use hopcheck_model::{Name, Stage};

/// These have no filters of their own.
const PLAIN: [&str; 15] = [
    "noqueue",
    "noop",
    "pfifo_fast",
    "pfifo",
    "bfifo",
    "pfifo_head_drop",
    "mq",
    "mqprio",
    "fq",
    "codel",
    "pie",
    "red",
    "gred",
    "tbf",
    "netem",
];
/// These may have, and a filter's action may do anything.
const SORTING: [&str; 8] = ["prio", "multiq", "ets", "htb", "fq_codel", "fq_pie", "cake", "sfq"];
/// All else that netem does loses or alters packets.
const HARMLESS_TO_NETEM: [&str; 15] = [
    "root",
    "parent",
    "refcnt",
    "limit",
    "seed",
    "delay",
    "duplicate",
    "reorder",
    "gap",
    "rate",
    "packetoverhead",
    "cellsize",
    "celloverhead",
    "ecn",
    "offloaded",
];
const FULL_PACKET_BYTES: f64 = 1500.0;
/// The hook that `tc filter show` lists if it is given none.
const ROOT: &str = "";

/// An interface, and `ingress`, `egress` or a handle.
type Hook = (Name, Name);

/// What the listings of `tc filter show` say.
#[derive(Default)]
pub(super) struct Filters {
    is_dumped: bool,
    listed: BTreeSet<Hook>,
    /// The classes that filters hand packets to.
    classes: BTreeSet<Hook>,
    pub acting: Vec<(Name, Stage)>,
}

impl Filters {
    /// Each listing follows a line with its arguments, such as `dev eth1 ingress`.
    pub fn read(&mut self, text: &str) -> anyhow::Result<()> {
        self.is_dumped = true;
        let mut place = None;
        for line in text.lines().filter(|it| !it.trim().is_empty()) {
            let words = Vec::from_iter(line.split_whitespace());
            if let Some(hook) = listed_hook(&words) {
                let stage = if hook.1 == "ingress" { Stage::In } else { Stage::Out };
                place = Some((hook.0.clone(), stage));
                self.listed.insert(hook);
                continue;
            }
            let Some(place) = &place else {
                anyhow::bail!("it must begin with a line like `dev eth1 ingress`")
            };
            self.acting.extend(
                (line.contains("action") || line.contains("police")).then(|| place.clone()),
            );
            let named =
                words.windows(2).filter(|it| matches!(it[0], "flowid" | "*flowid" | "classid"));
            self.classes.extend(named.map(|it| (place.0.clone(), it[1].into())));
        }
        Ok(())
    }

    /// Whether the dump has all the filters that a packet can meet in this qdisc.
    fn are_listed_for(&self, kind: &str, (name, handle): (&str, &str), is_root: bool) -> bool {
        let has = |hook: &str| self.listed.contains(&(name.into(), hook.into()));
        let mut classes = self.classes.iter().filter(|it| it.0 == name && it.1.starts_with(handle));
        match handle {
            // The kernel's default. Only a root with no handle can be given filters.
            "0:" if !is_root || !self.is_dumped => true,
            _ => {
                (has(handle) || is_root && has(ROOT))
                    && (kind != "htb" || classes.all(|it| has(&it.1)))
            }
        }
    }
}

/// From `tc qdisc`.
pub(super) fn acting_qdiscs(text: &str, filters: &Filters) -> anyhow::Result<Vec<(Name, Stage)>> {
    let mut acting = Vec::new();
    for line in text.lines().filter(|it| !it.trim().is_empty() && !it.starts_with([' ', '\t'])) {
        let words = Vec::from_iter(line.split_whitespace());
        let ["qdisc", kind, handle, "dev", name, ref settings @ ..] = words[..] else {
            anyhow::bail!("{line:?} is not a qdisc; run `tc qdisc` again");
        };
        let lacks = |hook: &str| !filters.listed.contains(&(name.into(), hook.into()));
        let acts_on_leaving = match kind {
            "ingress" => false,
            "clsact" => lacks("egress"),
            _ if !passes_packets(kind, settings) => true,
            _ if SORTING.contains(&kind) => {
                !filters.are_listed_for(kind, (name, handle), settings.first() == Some(&"root"))
            }
            _ => !PLAIN.contains(&kind),
        };
        let acts_on_arrival = matches!(kind, "ingress" | "clsact") && lacks("ingress");
        acting.extend(acts_on_arrival.then(|| (name.into(), Stage::In)));
        acting.extend(acts_on_leaving.then(|| (name.into(), Stage::Out)));
    }
    Ok(acting)
}

/// Whether it has room for a full packet, and lets one through within a second.
fn passes_packets(kind: &str, settings: &[&str]) -> bool {
    let is_a_word = |it: &&&str| it.starts_with(|first: char| first.is_ascii_alphabetic());
    let is_ample = |setting: &[&str]| match (setting[0], quantity(setting[1])) {
        ("limit" | "flow_limit" | "depth" | "direct_qlen", Some((count, "" | "p"))) => count >= 1.0,
        ("limit" | "burst" | "minburst" | "mtu", Some((bytes, "b"))) => bytes >= FULL_PACKET_BYTES,
        // These count the packet's whole buffer.
        ("memory_limit" | "memlimit", Some((bytes, "b" | ""))) => bytes >= 4.0 * FULL_PACKET_BYTES,
        ("rate" | "peakrate" | "maxrate" | "bandwidth", Some((bits, "bit"))) => {
            bits >= 8.0 * FULL_PACKET_BYTES
        }
        ("delay", Some((_, "us" | "ms" | "ns"))) => true,
        ("bandwidth", None) => setting[1] == "unlimited",
        (
            "limit" | "flow_limit" | "direct_qlen" | "burst" | "minburst" | "rate" | "delay"
            | "qevent",
            _,
        ) => false,
        _ => true,
    };
    settings.windows(2).all(is_ample)
        && (kind != "netem"
            || settings.iter().filter(is_a_word).all(|it| HARMLESS_TO_NETEM.contains(it)))
}

/// As in `32Kb`, `1Gbit`, `10240p` or `1600b/1`. A size's kilo is 1,024, which makes no difference here.
fn quantity(text: &str) -> Option<(f64, &str)> {
    let text = text.split('/').next()?;
    let (number, unit) =
        text.split_at(text.find(|it: char| it.is_ascii_alphabetic()).unwrap_or(text.len()));
    let power = ["K", "M", "G", "T"].iter().position(|it| unit.starts_with(it));
    let unit = power.map_or(unit, |_| unit[1..].trim_start_matches('i'));
    Some((number.parse::<f64>().ok()? * 1000f64.powi(power.map_or(0, |it| it as i32 + 1)), unit))
}

fn listed_hook(words: &[&str]) -> Option<Hook> {
    let ["dev", name, ref hook @ ..] = *words else { return None };
    let hook = match hook {
        [] => ROOT,
        ["parent", "ffff:" | "ffff:fff2", ..] => "ingress",
        ["parent", "ffff:fff3", ..] => "egress",
        ["parent", handle, ..] => {
            handle.strip_suffix('0').filter(|it| it.ends_with(':')).unwrap_or(handle)
        }
        [other, ..] => other,
    };
    Some((name.into(), hook.into()))
}
