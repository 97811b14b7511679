//! Reads a cluster's answer of several lines, whose last may say that it is incomplete.

use crate::output::{Exit, Printer};
use hopcheck_cluster::message::BlindSpot;
use serde::de::DeserializeOwned;

/// One of the lines that end an incomplete answer.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct IncompleteLine {
    too_complex: Vec<String>,
    unmodelled_switches: usize,
    blind_spots: Vec<BlindSpot>,
    blind_count: usize,
    unaudited: bool,
    audited_at: Option<u64>,
    verdicts_owed: bool,
}

/// Parses an answer, and admits what its last lines say that it lacks. Returns false with it if it was
/// cut short for no reason given, as a diff may be.
pub fn parse_lines<T: DeserializeOwned>(
    mut lines: Vec<String>,
    printer: &mut Printer,
) -> anyhow::Result<(Vec<T>, bool)> {
    let mut is_complete = true;
    while let Some(line) = lines.pop_if(|line| hopcheck_api::tells_of_a_gap(line)) {
        let IncompleteLine {
            too_complex,
            unmodelled_switches,
            blind_spots,
            blind_count,
            unaudited,
            audited_at,
            verdicts_owed,
        } = serde_json::from_str(&line)?;
        printer.admit_too_complex(&too_complex);
        printer.admit_unmodelled(unmodelled_switches);
        let blind_spots = blind_spots.iter().map(|it| format!("{}: {}", it.switch, it.why));
        printer.admit_blind(blind_count, blind_spots);
        if unaudited {
            let lack = match audited_at {
                Some(position) => format!("the last audit was at position {position}"),
                None => "the base hasn't been audited yet".into(),
            };
            admit_incomplete(printer, &format!("{lack}; leave out --quick to wait for one"));
        }
        if verdicts_owed {
            let why = "verdicts are owed, so histories and faults beyond the audit may be old";
            admit_incomplete(printer, why);
        }
        is_complete &= unaudited
            || verdicts_owed
            || !too_complex.is_empty()
            || unmodelled_switches > 0
            || blind_count > 0;
    }
    let parsed = lines.iter().map(|line| serde_json::from_str(line));
    Ok((parsed.collect::<Result<_, _>>()?, is_complete))
}

/// Likewise, for the lines of an audit.
pub fn parse_faults<T: DeserializeOwned>(
    lines: Vec<String>,
    printer: &mut Printer,
) -> anyhow::Result<Vec<T>> {
    let (faults, is_complete) = parse_lines(lines, printer)?;
    if !is_complete {
        admit_incomplete(printer, "some destinations weren't audited");
    }
    Ok(faults)
}

pub fn admit_incomplete(printer: &mut Printer, why: &str) {
    eprintln!("unknown: the list is incomplete: {why}");
    printer.raise(Exit::Unknown);
}
