//! A whole case as text, which is how failures are printed and kept.
//!
//! Each line is a word and its JSON. After `network`, `base`, `intent`, `cut` and `low` come the turns.
//! Each opens with `turn` and its way, and has `edit`s, `change`s, and perhaps `intents` with new ones.

use crate::{Case, Turn, Way};
use anyhow::{Context, anyhow, bail};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Edit, Network, Step, SwitchId};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let network = &*self.network;
        // Edits name switches by number, so those that were shrunk away keep their places.
        let slots = (0..network.switch_slots() as u32).map(SwitchId);
        let (mut whole, gone) =
            (network.clone(), Vec::from_iter(slots.filter(|&id| !network.has_switch(id))));
        for &id in &gone {
            let name = network.switch_name(id).clone();
            let edit = Edit::AddSwitch { id, name, transit: true, u_turns: true };
            whole.apply(&edit).map_err(|_| fmt::Error)?;
        }
        writeln!(f, "network {}", Json(&whole, &whole))?;
        let edit = |it: &Edit| serde_json::to_string(it).map_err(|_| fmt::Error);
        gone.iter().try_for_each(|&id| writeln!(f, "edit {}", edit(&Edit::RemoveSwitch(id))?))?;
        self.base.iter().try_for_each(|line| writeln!(f, "base {}", Json(network, line)))?;
        self.intents.iter().try_for_each(|it| writeln!(f, "intent {}", Json(network, it)))?;
        for cut in &self.cuts {
            writeln!(f, "cut {}", serde_json::to_string(cut).map_err(|_| fmt::Error)?)?;
        }
        if self.low_thresholds != 0 {
            writeln!(f, "low {}", self.low_thresholds)?;
        }
        for (Turn { way, step }, network) in
            self.turns.iter().zip(&self.networks().unwrap_or_default())
        {
            writeln!(f, "turn {way:?}")?;
            step.edits.iter().try_for_each(|it| writeln!(f, "edit {}", edit(it)?))?;
            step.changes.iter().try_for_each(|it| writeln!(f, "change {}", Json(network, it)))?;
            if let Some(intents) = &step.intents {
                writeln!(f, "intents")?;
                intents.iter().try_for_each(|it| writeln!(f, "intent {}", Json(network, it)))?;
            }
        }
        Ok(())
    }
}

impl FromStr for Case {
    type Err = anyhow::Error;

    /// Lines that open with `#` are comments.
    fn from_str(text: &str) -> anyhow::Result<Case> {
        let mut reader = Reader::default();
        for (line, number) in text.lines().zip(1..).filter(|it| !it.0.starts_with('#')) {
            reader.take(line).with_context(|| format!("line {number}"))?;
        }
        Ok(reader.case)
    }
}

#[derive(Default)]
struct Reader {
    case: Case,
    /// With the edits so far.
    network: Network,
    /// The network before the last turn, if that is a dry run.
    kept: Option<Network>,
}

impl Reader {
    fn take(&mut self, line: &str) -> anyhow::Result<()> {
        let (word, rest) = line.split_once(' ').unwrap_or((line, ""));
        let (Self { case, network, kept }, text) = (self, rest.as_bytes());
        match (word, case.turns.last_mut().map(|turn| &mut turn.step)) {
            ("network", None) => {
                *network = json::parse_network(text)?;
                case.network = Arc::new(network.clone());
            }
            ("edit", step) => {
                let edit = serde_json::from_str(rest)?;
                network.apply(&edit)?;
                match step {
                    Some(step) => step.edits.push(edit),
                    None => case.network = Arc::new(network.clone()),
                }
            }
            ("base", None) => case.base.push(json::parse_base_line(network, text)?),
            ("intent", None) => case.intents.push(json::parse_held_intent(network, text)?),
            ("cut", None) => case.cuts.push(serde_json::from_str(rest)?),
            ("low", None) => case.low_thresholds = rest.parse()?,
            ("turn", _) => {
                let mut ways = [Way::Judge, Way::Apply, Way::DryRun, Way::Audit].into_iter();
                let way = ways.find(|way| format!("{way:?}") == rest).context("no such way")?;
                *network = kept.take().unwrap_or_else(|| network.clone());
                *kept = (way == Way::DryRun).then(|| network.clone());
                case.turns.push(Turn { way, step: Step::default() });
            }
            ("change", Some(step)) => step
                .changes
                .push(json::parse_change(network, text).map_err(|it| anyhow!(it.error))?),
            ("intents", Some(step)) => step.intents = Some([].into()),
            ("intent", Some(Step { intents: Some(all), .. })) => {
                *all =
                    all.iter().cloned().chain([json::parse_held_intent(network, text)?]).collect()
            }
            _ => bail!("{word:?} can't stand here"),
        }
        Ok(())
    }
}
