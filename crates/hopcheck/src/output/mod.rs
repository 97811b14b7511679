//! Everything that commands print, as JSON or for people, and the exit status that follows from it.

mod folder;
mod logging;
mod plain;
pub mod progress;
mod report;

pub use folder::Folder;
pub use logging::start_logging;
pub use plain::{Agentless, Escaped, Plain};
pub use report::ReportFiles;

use hopcheck_model::{Fault, Name, Notice, Outcome, Position, Reason, Seq, Verdict};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, BufWriter, Stdout, Write};
use std::process::ExitCode;

/// Ordered so that the worst of several is the one to exit with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    #[default]
    Safe,
    Unknown,
    Unsafe,
    Failure,
}

impl Exit {
    pub fn of(verdict: &Verdict) -> Exit {
        match verdict.result {
            Outcome::Refused => Exit::Failure,
            _ if verdict.undone => Exit::Failure,
            Outcome::Unsafe if !verdict.expected => Exit::Unsafe,
            Outcome::Unknown => Exit::Unknown,
            _ if verdict.unchecked => Exit::Unknown,
            Outcome::Safe | Outcome::Unsafe => Exit::Safe,
        }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> ExitCode {
        ExitCode::from(match exit {
            Exit::Safe => 0,
            Exit::Unsafe => 1,
            Exit::Failure => 2,
            Exit::Unknown => 3,
        })
    }
}

/// How many verdicts of each sort have been printed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub safe: u64,
    pub unexpected: u64,
    pub expected: u64,
    pub unknown: u64,
    pub refused: u64,
}

impl Tally {
    fn total(self) -> u64 {
        self.safe + self.unexpected + self.expected + self.unknown + self.refused
    }
}

impl Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let counts = [
            (self.safe, "safe"),
            (self.unexpected, "unsafe"),
            (self.expected, "unsafe as expected"),
            (self.unknown, "unknown"),
            (self.refused, "refused"),
        ];
        let parts: Vec<String> =
            counts.iter().filter(|(n, _)| *n > 0).map(|(n, what)| format!("{n} {what}")).collect();
        match self.total() {
            0 => f.write_str("No changes."),
            1 => write!(f, "1 change: {}.", parts.join(", ")),
            total => write!(f, "{total} changes: {}.", parts.join(", ")),
        }
    }
}

type PlacedChange = (Option<Position>, Option<Name>, Option<Seq>);

/// Standard output, buffered: call [`Printer::flush`] before waiting for anything.
pub struct Printer {
    json: bool,
    out: BufWriter<Stdout>,
    exit: Exit,
    tally: Tally,
    report: Option<report::Report>,
    /// How often each change has been printed as `owed`, and not yet settled. It counts once it is, or at the end.
    owed: BTreeMap<PlacedChange, usize>,
}

impl Printer {
    pub fn new(json: bool) -> Printer {
        let out = BufWriter::with_capacity(1 << 16, io::stdout());
        let (exit, tally, report, owed) = Default::default();
        Printer { json, out, exit, tally, report, owed }
    }

    pub fn is_json(&self) -> bool {
        self.json
    }

    pub fn exit(&self) -> Exit {
        if self.owed.is_empty() { self.exit } else { self.exit.max(Exit::Unknown) }
    }

    /// Has the verdicts from now on written to these files too, by [`Printer::summary`].
    pub fn report_to(&mut self, files: &ReportFiles) -> anyhow::Result<()> {
        self.report = files.create()?;
        Ok(())
    }

    /// For a service, whose clean stop is a success whatever it has seen.
    pub fn forgive(&mut self) {
        self.exit = Exit::Safe;
        self.owed.clear();
    }

    /// Makes the exit status at least this bad.
    pub fn raise(&mut self, exit: Exit) {
        self.exit = self.exit.max(exit);
    }

    /// A refusal is an error too, so with `--json` it is repeated on standard error.
    pub fn verdict(&mut self, verdict: &Verdict) -> io::Result<()> {
        let change = || (verdict.position, verdict.switch.clone(), verdict.seq);
        if verdict.is_owed() {
            *self.owed.entry(change()).or_default() += 1;
        } else {
            self.count(verdict);
        }
        if verdict.settles
            && let Some(more @ 2..) = self.owed.remove(&change())
        {
            self.owed.insert(change(), more - 1);
        }
        if self.json && verdict.result == Outcome::Refused {
            // In one write, since a replay's processes share standard error.
            _ = io::stderr().write_all(format!("{}\n", Plain(verdict)).as_bytes());
        }
        self.either(verdict, Plain(verdict))
    }

    /// Whether any change has been printed as `owed`, and not yet settled.
    pub fn has_debts(&self) -> bool {
        !self.owed.is_empty()
    }

    /// Whether this verdict's has.
    pub fn is_owed(&self, verdict: &Verdict) -> bool {
        self.owed.contains_key(&(verdict.position, verdict.switch.clone(), verdict.seq))
    }

    fn count(&mut self, verdict: &Verdict) {
        self.raise(Exit::of(verdict));
        *match verdict.result {
            _ if Exit::of(verdict) == Exit::Unknown => &mut self.tally.unknown,
            Outcome::Safe => &mut self.tally.safe,
            Outcome::Unsafe if verdict.expected => &mut self.tally.expected,
            Outcome::Unsafe => &mut self.tally.unexpected,
            Outcome::Unknown => &mut self.tally.unknown,
            Outcome::Refused => &mut self.tally.refused,
        } += 1;
        self.report.iter_mut().for_each(|report| report.add(verdict));
    }

    pub fn late_finding(&mut self, finding: &Notice) -> io::Result<()> {
        if finding.late && !finding.expected {
            self.raise(Exit::Unsafe);
        } else if finding.unchecked || finding.expired || finding.restored.is_some() {
            self.raise(Exit::Unknown);
        }
        self.either(finding, Plain(finding))
    }

    /// All the lines of an audit.
    pub fn faults(&mut self, faults: &[Fault]) -> io::Result<()> {
        for fault in faults {
            self.raise(Exit::Unsafe);
            self.either(fault, Plain(fault))?;
        }
        match faults.len() {
            0 if self.exit == Exit::Unknown => self.text("No fault was found, but some may stand."),
            0 => self.text("No standing faults."),
            1 => self.text("1 standing fault."),
            count => self.text(format_args!("{count} standing faults.")),
        }
    }

    /// For an audit that gave up on these destinations.
    pub fn admit_too_complex(&mut self, destinations: &[String]) {
        for each in destinations.iter().map(Escaped) {
            eprintln!("unknown: {each} is too complex to audit, and may have faults too");
            self.raise(Exit::Unknown);
        }
    }

    /// For an answer that takes the tables at their word, though some switches do more than they say.
    pub fn admit_unmodelled(&mut self, switches: usize) {
        if switches > 0 {
            eprintln!(
                "unknown: this takes no account of unmodelled rules (switches that have some: {switches})"
            );
            self.raise(Exit::Unknown);
        }
    }

    /// For an answer that rests on this many switches whose tables aren't known.
    pub fn admit_blind(&mut self, count: usize, spots: impl Iterator<Item = String>) {
        const NAMED: usize = 5;
        if count > 0 {
            eprintln!("unknown: this rests on switches whose tables aren't known ({count})");
            spots.take(NAMED).for_each(|spot| eprintln!("  {}", Escaped(spot)));
            self.raise(Exit::Unknown);
        }
    }

    /// Prints one of two forms of the same thing, and a line break.
    pub fn either(&mut self, json: &impl Serialize, plain: impl Display) -> io::Result<()> {
        if self.json {
            serde_json::to_writer(&mut self.out, json)?;
            writeln!(self.out)
        } else {
            writeln!(self.out, "{plain}")
        }
    }

    /// A line for people, which `--json` leaves out.
    pub fn text(&mut self, line: impl Display) -> io::Result<()> {
        if self.json { Ok(()) } else { writeln!(self.out, "{line}") }
    }

    /// Ends a list of verdicts: counts them, if there were several, and writes the reports.
    pub fn summary(&mut self) -> io::Result<()> {
        for ((position, switch, seq), times) in std::mem::take(&mut self.owed) {
            let reason = Some(Reason::Owed.to_string());
            let unsettled = Verdict { position, switch, seq, reason, ..Verdict::default() };
            (0..times).for_each(|_| self.count(&unsettled));
        }
        let tally = self.tally;
        self.report.take().map_or(Ok(()), |report| report.write(tally))?;
        if tally.total() == 1 { Ok(()) } else { self.text(tally) }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
