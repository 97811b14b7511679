//! `hopcheck history --summary`.

use crate::commands::answers::admit_incomplete;
use crate::output::{Escaped, Printer};
use hopcheck_model::Activity;
use indicatif::HumanCount;
use std::collections::BTreeMap;

#[derive(serde::Deserialize)]
struct Gap {
    owed: Option<u64>,
    retained_from: Option<u64>,
}

pub fn print(lines: Vec<String>, printer: &mut Printer) -> anyhow::Result<()> {
    let mut changes = 0;
    for line in lines {
        if !hopcheck_api::tells_of_a_gap(&line) {
            let activity: Activity = serde_json::from_str(&line)?;
            changes += activity.changes;
            printer.either(&activity, plain(&activity))?;
            continue;
        }
        let Gap { owed, retained_from } = serde_json::from_str(&line)?;
        if let Some(owed) = owed {
            admit_incomplete(printer, &format!("verdicts are owed ({owed}), and count as unknown"));
        }
        if let Some(first) = retained_from {
            eprintln!("note: older changes aren't counted; the history starts at position {first}");
        }
    }
    Ok(printer.text(format_args!("Changes found: {}.", HumanCount(changes)))?)
}

fn plain(it: &Activity) -> String {
    let who = match (&it.sender, it.senders) {
        (Some(name), _) => Escaped(name).to_string(),
        (None, 1) => "No credential".into(),
        (None, count) => format!("{} other senders", HumanCount(count)),
    };
    let mut text = format!("{who}: {}", counts(&it.results));
    text.extend(it.first.zip(it.last).map(|(first, last)| format!(", from {first} to {last}")));
    let switches = match it.switch_count - it.switches.len() as u64 {
        0 => commonest(&it.switches),
        more => format!("{} and {} more", commonest(&it.switches), HumanCount(more)),
    };
    let rows = [
        ("wrote:   ", counts(&it.ops)),
        ("switches:", switches),
        ("prefixes:", commonest(&it.prefixes)),
        ("meta:    ", commonest(&it.meta)),
    ];
    text.extend(
        rows.iter().filter(|it| !it.1.is_empty()).map(|(name, row)| format!("\n  {name} {row}")),
    );
    text
}

fn counts(all: &BTreeMap<String, u64>) -> String {
    let words = all
        .iter()
        .map(|(what, &count)| format!("{} {}", what.replace('_', " "), HumanCount(count)));
    Vec::from_iter(words).join(", ")
}

fn commonest(all: &[(String, u64)]) -> String {
    let words =
        all.iter().map(|(what, count)| format!("{} ({})", Escaped(what), HumanCount(*count)));
    Vec::from_iter(words).join(", ")
}
