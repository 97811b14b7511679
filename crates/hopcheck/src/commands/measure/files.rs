//! A workload in a folder of files, as `hopcheck gen` writes them.

use anyhow::{Context, anyhow, bail, ensure};
use foldhash::{HashMap, HashSet};
use hopcheck_model::input::Input;
use hopcheck_model::{Change, Intent, Kind, Match, Network, Op, Outcome, Seq, json};
use hopcheck_workload::{Event, Kinds, Scenario, Upset};
use parking_lot::Mutex;
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const ANY_KIND: Kinds = &[Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent];

pub struct Files {
    pub folder: PathBuf,
    pub network: Arc<Network>,
    pub intents: Vec<Intent>,
    base: PathBuf,
    /// Sorted by `at_us`, in an order that keeps to `seq` and `after`. There is at least one.
    events: Vec<Event>,
    /// What the base's unmodelled rules match, once it has been read.
    unmodelled: Mutex<Option<Vec<Match>>>,
}

/// Other fields, such as an example packet, are for people.
#[derive(Deserialize)]
struct LabelLine {
    switch: String,
    seq: Seq,
    result: Option<Outcome>,
    kinds: Vec<Kind>,
    #[serde(default)]
    open: Vec<Kind>,
    broad: Option<bool>,
    #[serde(default)]
    incident: bool,
    upset: Option<u64>,
    #[serde(default)]
    tag: String,
}

impl Files {
    pub fn read(folder: &Path) -> anyhow::Result<Files> {
        let find = |names: &[&str]| {
            let spellings = names.iter().flat_map(|name| [(*name).into(), format!("{name}.gz")]);
            spellings.map(|name| folder.join(name)).find(|path| path.exists())
        };
        let require = |names: &[&str]| {
            find(names).ok_or_else(|| anyhow!("{} has no {}", folder.display(), names.join(" or ")))
        };
        let (network, base) = (require(&["network.json"])?, require(&["base.jsonl"])?);
        let trace = require(&["trace.jsonl", "wave.jsonl"])?;
        let network = Arc::new(json::read_network(network)?);
        let read_intents = |path| json::read_intents(&network, Input::open(path)?);
        let intents = find(&["intents.jsonl"]).map(read_intents).transpose()?.unwrap_or_default();
        let mut events = read_trace(&network, &trace)?;
        if let Some(labels) = find(&["labels.jsonl"]) {
            add_labels(&network, &labels, &mut events)?;
        }
        let (folder, unmodelled) = (folder.into(), Mutex::default());
        Ok(Files { folder, network, intents, base, events, unmodelled })
    }

    /// The trace's own rate, until just after its last change or until `most_seconds`.
    pub fn scenario(&self, most_seconds: Option<f64>) -> Scenario {
        let whole = self.events.last().map_or(0, |event| event.installed_us + 1) as f64 / 1e6;
        let seconds = whole.min(most_seconds.unwrap_or(whole));
        let rate = (self.events_within(seconds).len() as f64 / seconds).round();
        Scenario { rate, ..Scenario::wave(seconds) }
    }

    pub fn events_within(&self, seconds: f64) -> &[Event] {
        let is_within = |event: &Event| event.installed_us as f64 / 1e6 < seconds;
        &self.events[..self.events.partition_point(is_within)]
    }

    pub fn base_text(&self) -> anyhow::Result<Input> {
        Ok(Input::open(&self.base)?)
    }

    /// Parses on all cores, and hands over the lines in order.
    pub fn read_base(&self, mut take: impl FnMut(&Change)) -> anyhow::Result<()> {
        let mut unmodelled = Vec::new();
        crate::commands::offline::read_base(&self.network, &self.base, |line| {
            unmodelled.extend(line.ops.iter().filter_map(unmodelled_match));
            take(line);
        })?;
        *self.unmodelled.lock() = Some(unmodelled);
        Ok(())
    }

    pub fn unmodelled_matches(&self) -> anyhow::Result<Vec<Match>> {
        if self.unmodelled.lock().is_none() {
            self.read_base(|_| {})?;
        }
        Ok(self.unmodelled.lock().clone().unwrap_or_default())
    }
}

pub fn unmodelled_match(op: &Op) -> Option<Match> {
    if let Op::SetUnmodelled(rule) = op { Some(rule.matching) } else { None }
}

/// Parses on all cores, and hands over the lines in order. An error names its line.
fn read_lines<T: Send + 'static>(
    path: &Path,
    parse: impl Fn(&[u8]) -> anyhow::Result<T> + Send + Sync + 'static,
    mut take: impl FnMut(T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let batches = Input::open(path)?.map_batches(move |lines| {
        lines.iter().map(|line| (line.number, parse(&line.bytes))).collect::<Vec<_>>()
    });
    for batch in batches {
        for (number, parsed) in batch? {
            let place = || json::place(&path.display().to_string(), number);
            parsed.and_then(&mut take).with_context(place)?;
        }
    }
    Ok(())
}

/// Every label is left open.
fn read_trace(network: &Arc<Network>, path: &Path) -> anyhow::Result<Vec<Event>> {
    let (mut events, mut cut) = (Vec::<Event>::new(), vec![Seq(0); network.switch_slots()]);
    let names = network.clone();
    let parse = move |line: &[u8]| {
        json::parse_change(&names, line).map_err(|refusal| anyhow!("{}", refusal.error))
    };
    read_lines(path, parse, |change: Change| {
        let Some(at_us) = change.at_us else { bail!("a trace's lines need `at_us`") };
        ensure!(
            events.last().is_none_or(|last| last.installed_us <= at_us),
            "a trace must be sorted by `at_us`"
        );
        ensure!(
            change.time_us.is_none(),
            "the true order of timed changes isn't known, so they can't be checked; leave out `time_us`"
        );
        let latest = cut[change.switch.index()];
        let is_next = change.seq == latest.next() || change.may_skip() && change.seq > latest;
        ensure!(is_next, "this switch's next `seq` is {}", latest.next());
        ensure!(
            change.after.iter().all(|(switch, seq)| cut[switch.index()] >= *seq),
            "`after` must name changes that are on earlier lines"
        );
        cut[change.switch.index()] = change.seq;
        events.push(Event { change, open: ANY_KIND, installed_us: at_us, ..Event::default() });
        Ok(())
    })?;
    ensure!(!events.is_empty(), "{} has no changes", path.display());
    Ok(events)
}

fn add_labels(network: &Network, path: &Path, events: &mut [Event]) -> anyhow::Result<()> {
    let ids = events.iter().map(|event| (event.change.switch, event.change.seq));
    let mut unlabelled: HashMap<_, usize> = ids.zip(0..).collect();
    let (mut sets, mut tags) = (HashSet::<Kinds>::default(), HashSet::<&str>::default());
    let mut keep = |mut kinds: Vec<Kind>| {
        kinds.sort_unstable();
        let kept = sets.get(&kinds[..]).copied().unwrap_or_else(|| kinds.leak());
        sets.insert(kept);
        kept
    };
    let parse = |line: &[u8]| Ok(serde_json::from_slice::<LabelLine>(line)?);
    read_lines(path, parse, |label| {
        let id = network.switch_id(&label.switch).map(|switch| (switch, label.seq));
        let index = id.and_then(|id| unlabelled.remove(&id));
        let event =
            &mut events[index.context("the trace has no such change, or it has two labels")?];
        let result = if label.kinds.is_empty() { Outcome::Safe } else { Outcome::Unsafe };
        ensure!(label.result.is_none_or(|it| it == result), "`result` doesn't go with `kinds`");
        (event.kinds, event.open) = (keep(label.kinds), keep(label.open));
        event.tag = tags.get(&label.tag[..]).copied().unwrap_or_else(|| label.tag.leak());
        tags.insert(event.tag);
        event.broad = label.broad.unwrap_or(event.tag == "broad");
        (event.incident, event.upset) = (label.incident, label.upset.map(Upset));
        Ok(())
    })
}
