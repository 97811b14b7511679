//! A network with its base and steps, and the files that hold one.

use anyhow::{Context, anyhow};
use hopcheck_model::input::Input;
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Change, Intent, Key, Network, Op, Step};
use hopcheck_oracle::Oracle;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Case {
    pub network: Arc<Network>,
    pub base: Vec<Change>,
    pub intents: Vec<Intent>,
    pub turns: Vec<Turn>,
    /// Where the destinations are cut into ranges, which are dealt to shards.
    pub cuts: Vec<Key>,
    /// Each bit lowers one of the engine's thresholds, in the set-up that mixes them.
    pub low_thresholds: u64,
}

#[derive(Clone)]
pub struct Turn {
    pub way: Way,
    pub step: Step,
}

/// How the engine is given a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Judge,
    /// Applied with no verdict.
    Apply,
    /// Judged, and taken back by its inverse.
    DryRun,
    /// Judged, and followed by an audit.
    Audit,
}

/// A folder of the samples that lie beside the checkout.
pub fn shared_folder(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared").join(name)
}

impl Case {
    /// Reads `network.json`, `base.jsonl`, `intents.jsonl` and `changes.jsonl`, each with `prefix`
    /// before its name. All but the first may be gzipped or missing.
    pub fn read(folder: &Path, prefix: &str) -> anyhow::Result<Case> {
        let network = json::read_network(folder.join(format!("{prefix}network.json")))?;
        let open = |name: &str| {
            let paths = ["", ".gz"].map(|ending| folder.join(format!("{prefix}{name}{ending}")));
            paths.into_iter().find(|path| path.exists()).map(Input::open).transpose()
        };
        let mut case = Case::default();
        for line in open("base.jsonl")?.into_iter().flatten() {
            case.base.push(json::parse_base_line(&network, &line?.bytes)?);
        }
        if let Some(input) = open("intents.jsonl")? {
            case.intents = json::read_intents(&network, input)?;
        }
        for line in open("changes.jsonl")?.into_iter().flatten() {
            let change = json::parse_change(&network, &line?.bytes);
            let step = change.map_err(|refusal| anyhow!(refusal.error))?.into();
            case.turns.push(Turn { way: Way::Judge, step });
        }
        Ok(Case { network: network.into(), ..case })
    }

    /// Reads each file of a folder as a whole case, in the order of their names.
    pub fn read_all(folder: &Path) -> anyhow::Result<Vec<Case>> {
        let paths = std::fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
        let mut paths = paths.collect::<anyhow::Result<Vec<_>>>()?;
        anyhow::ensure!(!paths.is_empty(), "{} has no cases", folder.display());
        paths.sort();
        let read = |path| std::fs::read_to_string(path)?.parse();
        paths.iter().map(|it| read(it).with_context(|| it.display().to_string())).collect()
    }

    pub fn write(&self, folder: &Path) -> anyhow::Result<()> {
        std::fs::create_dir_all(folder)?;
        for (name, text) in self.files() {
            std::fs::write(folder.join(name), text).with_context(|| format!("writing {name}"))?;
        }
        Ok(())
    }

    pub fn has_owners(&self) -> bool {
        let changes = self.base.iter().chain(self.turns.iter().flat_map(|it| &it.step.changes));
        changes.flat_map(|it| &it.ops).any(|it| matches!(it, Op::SetOwned(_)))
    }

    /// The step that installs the case's intents, if it has any.
    pub fn intents_step(&self) -> Option<Step> {
        let intents = (!self.intents.is_empty()).then(|| self.intents.clone().into())?;
        Some(Step { intents: Some(intents), ..Step::default() })
    }

    /// The from-scratch checker, before the first turn.
    pub fn oracle(&self) -> Oracle {
        let mut oracle = Oracle::new(self.network.clone());
        self.base.iter().for_each(|line| oracle.load(line.switch, &line.ops));
        self.intents_step().inspect(|step| oracle.apply(step));
        oracle
    }

    /// The network after each turn's edits, or `None` if an edit or a change doesn't fit it.
    pub(crate) fn networks(&self) -> Option<Vec<Network>> {
        let mut kept = Network::clone(&self.network);
        let after = |turn: &Turn| {
            let mut network = kept.clone();
            turn.step.edits.iter().try_for_each(|edit| network.apply(edit)).ok()?;
            if turn.way != Way::DryRun {
                kept = network.clone();
            }
            let fits = turn.step.changes.iter().all(|change| network.has_switch(change.switch));
            fits.then_some(network)
        };
        self.turns.iter().map(after).collect()
    }

    /// Those that `hopcheck check` reads, and the whole case as text.
    fn files(&self) -> [(&'static str, String); 5] {
        let (network, networks) = (&*self.network, self.networks().unwrap_or_default());
        let changes = self.turns.iter().zip(&networks).flat_map(|(turn, network)| {
            turn.step.changes.iter().map(move |it| format!("{}\n", Json(network, it)))
        });
        let base = self.base.iter().map(|line| format!("{}\n", Json(network, line)));
        let intents = self.intents.iter().map(|intent| format!("{}\n", Json(network, intent)));
        [
            ("network.json", format!("{}\n", Json(network, network))),
            ("base.jsonl", base.collect()),
            ("intents.jsonl", intents.collect()),
            ("changes.jsonl", changes.collect()),
            ("case.txt", self.to_string()),
        ]
    }
}
