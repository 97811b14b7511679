//! Turns edited dumps of a router's rules into the change that installing them would be.
//!
//! It reads the router once and lowers it twice, as it is and with those dumps, by the path that the
//! agent's reports take. So the change has what the agent will report, but for the ids of new rules.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use hopcheck_client::Client;
use hopcheck_model::json::Json;
use hopcheck_model::{Change, Claim, Family, Filter, Hook, Name, Op, Premise, Tables, Unmodelled};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::dumps::Dumps;
use crate::key::Key;
use crate::neighbours::Neighbours;
use crate::netlink::{self, Dump};
use crate::route::KernelRoute;
use crate::router::Router;
use crate::{Settings, bpf, gateways, owner, record};

/// The dumps that can change while the kernel's routes and interfaces stay as they are.
const EDITABLE: [&str; 7] = [
    "nft.json",
    "iptables.txt",
    "ip6tables.txt",
    "iptables-legacy.txt",
    "ip6tables-legacy.txt",
    "rule4.json",
    "rule6.json",
];

const PLACEHOLDER: Name = Name::new_static("proposed");

/// The change, as a line with the switch's next `seq`.
pub async fn propose(
    client: &Client,
    settings: &Settings,
    dir: &Path,
) -> anyhow::Result<Box<RawValue>> {
    let edited = read_edited(dir)?;
    // The `seq` comes first. If the record moves on meanwhile, the gate refuses the change.
    let (network, last_seq, interfaces, _) = crate::meet(client, &settings.switch).await?;
    let recorded = record::routeless_tables(client, &settings.switch, &network).await.whole()?;
    let switch = network.switch_id(&settings.switch).expect("the cluster knows it");

    let mut dumps = Dumps::of_announced()?;
    dumps.extend(&Dumps::of_unannounced(&mut bpf::BpfLinks::new(settings.has_no_netfilter_bpf)));
    let mut router = read_router(dumps.clone())?;
    if !settings.is_renumbered {
        let addresses = router.interfaces().interfaces.values().flat_map(|it| &it.addresses);
        let addresses = addresses.map(|it| it.ip).collect();
        owner::must_be_the_switch(&settings.switch, &addresses, &interfaces.1)?;
    }
    let has_agent = interfaces.0.reporting.contains(&settings.switch);
    let management = settings.management.clone();
    let mut neighbours =
        Neighbours::new(network.clone(), switch, management, interfaces, &recorded);
    let mut lower = |router: &Router| {
        let device = router.device()?;
        let (_, around) = neighbours.declare(&device);
        let mut tables = router.tables(device, around).0;
        neighbours.close_absent_vrfs(&mut tables);
        anyhow::Ok(tables)
    };
    let now = lower(&router)?;
    let names = dumps.table_names()?;
    let is_edited = edited.iter().any(|(name, text)| !are_alike(text, text_of(&dumps, name)));
    for (name, text) in edited {
        replace(&mut dumps, (name, text), &names)
            .with_context(|| dir.join(name).display().to_string())?;
    }
    router.reconfigure(dumps)?;
    let next = lower(&router)?;
    if let Some(rule) =
        next.unmodelled.get("policy").filter(|_| !now.unmodelled.contains_key("policy"))
    {
        bail!("{}: {}", dir.display(), rule.why);
    }
    // A proposal sets all the filters. So beside one that is yet to be installed, it would take that back
    // in the record, and be judged on rules that the router will never have.
    let mut is_one_pending = !is_as_recorded(&now, &recorded);
    if !has_agent {
        // The record may just be old, which a proposal mends. But no install will take a `seq` either.
        let own = (settings.switch.as_str(), network.clone());
        let latest = record::latest_changes(client, own, last_seq, settings.install_within).await;
        let awaited = client.changes_and_claim(&settings.switch, Some(last_seq)).await?.awaited;
        let writes_filters = |op: &Op| is_of_the_filters(op) || *op == placeholder();
        let mut writers =
            latest.iter().filter(|it| !it.resync && it.ops.iter().any(writes_filters));
        is_one_pending = writers.any(|it| is_one_pending || awaited.contains(&it.seq.0));
    }
    ensure!(
        !is_one_pending,
        "the recorded filters may not be this router's, since a change of them is pending; install or \
         undo that, and propose again from fresh dumps"
    );
    if next == now {
        tracing::warn!("these dumps would alter nothing that hopcheck models of this router");
    }
    let mut ops = difference(&recorded, &now, next);
    if is_edited && !ops.iter().any(is_of_the_filters) {
        ops.push(placeholder());
    }
    Ok(to_raw_value(&Json(&network, &Change::new(switch, last_seq.next(), ops)))?)
}

fn are_alike(a: &str, b: &str) -> bool {
    match (a.parse::<Value>(), b.parse::<Value>()) {
        (Ok(a), Ok(b)) => a == b,
        _ => tables_of(a) == tables_of(b),
    }
}

fn is_of_the_filters(op: &Op) -> bool {
    Key::of(op) >= Some(Key::FIRST_OF_FILTERS) && !op.is_of_a_premise()
}

/// Stands for new rules that alter no filter, so that they are pending like any others.
pub(crate) fn placeholder() -> Op {
    let why = "a proposed change of the rules is yet to be installed".into();
    Op::SetPremise(Premise { id: PLACEHOLDER, claim: Claim::Lowered, why }.into())
}

fn is_as_recorded(router: &Tables, recorded: &Tables) -> bool {
    let mut own = router.clone();
    hopcheck_feeds::claim_filters(&mut own);
    hopcheck_feeds::keep_used_ids(&mut own, recorded);
    // The router names a rule its own way.
    let unnamed = |tables: &Tables| {
        let all = tables.filters.values();
        HashSet::<_>::from_iter(all.map(|it| Filter { id: Name::default(), ..Filter::clone(it) }))
    };
    unnamed(&own) == unnamed(recorded) && !recorded.premises.by_id().contains_key(&PLACEHOLDER)
}

fn read_edited(dir: &Path) -> anyhow::Result<Vec<(&'static str, String)>> {
    let choice = EDITABLE.join(", ");
    let mut all = Vec::new();
    for entry in std::fs::read_dir(dir).with_context(|| format!("can't read {}", dir.display()))? {
        let path = entry?.path();
        let Some(name) = EDITABLE.into_iter().find(|it| path.ends_with(it)) else {
            bail!("{} can't be proposed; keep only some of {choice} there", path.display());
        };
        let text = std::fs::read_to_string(&path);
        all.push((name, text.with_context(|| format!("can't read {}", path.display()))?));
    }
    ensure!(!all.is_empty(), "{} is empty; put one of {choice} there", dir.display());
    // An edit of iptables then finds the new listing of nftables.
    all.sort_by_key(|it| it.0 != "nft.json");
    Ok(all)
}

fn read_router(dumps: Dumps) -> anyhow::Result<Router> {
    let mut router = Router::new(dumps, true)?;
    router.gateways = gateways::Poll::default().read()?;
    for family in Family::ALL {
        for message in Dump::of_routes(family)?.messages() {
            let Some((dst, route)) = netlink::route(&message)? else { continue };
            let route = KernelRoute::new(&route);
            if dst.family() == family && !route.has_expired() {
                router.add_dumped(dst, route);
            }
        }
    }
    Ok(router)
}

/// `names` has those by which the router's `ip rule`s know routing tables.
fn replace(
    dumps: &mut Dumps,
    (name, text): (&'static str, String),
    names: &BTreeMap<u32, String>,
) -> anyhow::Result<()> {
    match name {
        "rule4.json" | "rule6.json" => check_tables(&text, names)?,
        "iptables.txt" => hand_to_iptables(dumps, "ip", (name, &text))?,
        "ip6tables.txt" => hand_to_iptables(dumps, "ip6", (name, &text))?,
        _ => {}
    }
    set_text(dumps, name, text);
    Ok(())
}

fn text_of<'a>(dumps: &'a Dumps, name: &str) -> &'a str {
    dumps.texts.iter().find(|it| it.0 == name).map_or("", |it| &it.1)
}

fn set_text(dumps: &mut Dumps, name: &'static str, text: String) {
    dumps.texts.retain(|it| it.0 != name);
    dumps.texts.push((name, text));
}

/// A table under another name than its routes have would seem to be empty.
fn check_tables(rules: &str, names: &BTreeMap<u32, String>) -> anyhow::Result<()> {
    let mut names =
        BTreeMap::from_iter(names.iter().map(|(&number, name)| (number, name.as_str())));
    names.extend([(253, "default"), (254, "main"), (255, "local")]);
    let rules: Vec<Value> = serde_json::from_str(rules)?;
    for table in rules.iter().filter_map(|it| it["table"].as_str()) {
        match table.parse().map(|number| names.get(&number)) {
            Ok(None) => {}
            Ok(Some(name)) => bail!("call table {table} {name:?}, as `ip rule` does"),
            Err(_) if names.values().any(|it| *it == table) => {}
            Err(_) => bail!("no rule of this router names the table {table:?}; give its number"),
        }
    }
    Ok(())
}

/// nft lists iptables's tables too, and its listing counts where the two differ. So each table that
/// has been edited here is taken out of that.
fn hand_to_iptables(
    dumps: &mut Dumps,
    family: &str,
    (name, text): (&str, &str),
) -> anyhow::Result<()> {
    ensure!(
        text.contains("(nf_tables)"),
        "it lacks the heading that `{}-nft-save` prints; name a dump of legacy tables {}",
        name.trim_end_matches(".txt"),
        name.replace(".txt", "-legacy.txt")
    );
    let (old, new) = (tables_of(text_of(dumps, name)), tables_of(text));
    let is_edited = |table: &Value| table.as_str().is_some_and(|it| old.get(it) != new.get(it));
    let mut listing: Value = text_of(dumps, "nft.json").parse()?;
    let objects =
        listing["nftables"].as_array_mut().context("nft.json has no list \"nftables\"")?;
    objects.retain(|object| {
        let mut all = object.as_object().into_iter().flatten();
        !all.any(|(kind, it)| {
            it["family"] == family && is_edited(&it[if kind == "table" { "name" } else { "table" }])
        })
    });
    set_text(dumps, "nft.json", listing.to_string());
    Ok(())
}

/// The lines of each table of `iptables-save`, without remarks and counters.
fn tables_of(text: &str) -> BTreeMap<&str, Vec<&str>> {
    let (mut all, mut table) = (BTreeMap::<_, Vec<_>>::new(), "");
    for line in text.lines().filter(|it| !it.starts_with('#')) {
        table = line.strip_prefix('*').unwrap_or(table);
        let uncounted = line.rsplit_once(" [").filter(|_| line.starts_with(':'));
        all.entry(table).or_default().push(uncounted.map_or(line, |it| it.0));
    }
    all
}

/// The filters and all that goes with them become `next`'s, whatever is recorded. Of the rest, only
/// what the edit alters is written: the record may have gated routes, and the agent's own doubts.
fn difference(recorded: &Tables, now: &Tables, mut next: Tables) -> Vec<Op> {
    let mut ops = now.ops_to_reach(&next);
    ops.retain(|op| op.route().is_some());
    hopcheck_feeds::claim_filters(&mut next);
    hopcheck_feeds::keep_used_ids(&mut next, recorded);
    let is_lowered = |rule: &Unmodelled| {
        matches!(rule.hook, Some(Hook::Filter { priority: ..=0, .. }))
            || now.unmodelled.contains_key(&rule.id)
    };
    let mut unmodelled = recorded.unmodelled.clone();
    unmodelled.retain(|_, rule| !is_lowered(rule));
    unmodelled.extend(next.unmodelled);
    // An edit of the rules leaves alone what only an import claims.
    let listed = recorded.premises.by_id().values().filter(|it| it.claim.is_only_imported());
    listed.for_each(|it| _ = next.premises.put(&it.id, Some(it)));
    let target =
        Tables { filters: next.filters, premises: next.premises, unmodelled, ..recorded.clone() };
    ops.extend(recorded.ops_to_reach(&target));
    ops
}
