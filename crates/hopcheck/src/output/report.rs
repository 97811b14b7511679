//! JUnit and Markdown reports of verdicts, for pipelines.

use super::{Escaped, Exit, Plain, Tally};
use anyhow::Context;
use hopcheck_model::Verdict;
use quick_junit::{NonSuccessKind, TestCase, TestCaseStatus, TestSuite};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

/// Keeps a report within what a comment on a pull request may hold.
const MARKDOWN_VERDICTS: usize = 50;

#[derive(clap::Args)]
pub struct ReportFiles {
    /// Also write the verdicts as JUnit XML, a test case for each change
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// Also write a summary in Markdown, with the witnesses
    #[arg(long, value_name = "FILE")]
    markdown: Option<PathBuf>,
}

impl ReportFiles {
    /// Creates the files at once, so that a bad path fails before anything is recorded.
    pub(super) fn create(&self) -> anyhow::Result<Option<Report>> {
        let create = |path: &PathBuf| {
            File::create(path).with_context(|| format!("can't write {}", path.display()))
        };
        let junit = self.junit.as_ref().map(create).transpose()?.map(|file| (file, Vec::new()));
        let markdown =
            self.markdown.as_ref().map(create).transpose()?.map(|file| (file, Vec::new()));
        Ok((junit.is_some() || markdown.is_some()).then_some(Report { junit, markdown }))
    }
}

pub(super) struct Report {
    junit: Option<(File, Vec<TestCase>)>,
    /// The verdicts that aren't safe.
    markdown: Option<(File, Vec<(Exit, String)>)>,
}

impl Report {
    pub fn add(&mut self, verdict: &Verdict) {
        if let Some((_, cases)) = &mut self.junit {
            cases.push(test_case(verdict));
        }
        if let Some((_, shown)) = &mut self.markdown
            && (verdict.result != hopcheck_model::Outcome::Safe || Exit::of(verdict) != Exit::Safe)
        {
            shown.push((Exit::of(verdict), Plain(verdict).to_string()));
        }
    }

    pub fn write(self, tally: Tally) -> io::Result<()> {
        if let Some((file, cases)) = self.junit {
            let mut suite = TestSuite::new("changes");
            suite.add_test_cases(cases);
            let (mut report, mut out) =
                (quick_junit::Report::new("hopcheck"), BufWriter::new(file));
            report.add_test_suite(suite).serialize(&mut out).map_err(io::Error::other)?;
            out.flush()?;
        }
        let Some((file, mut shown)) = self.markdown else { return Ok(()) };
        shown.sort_by_key(|(exit, _)| std::cmp::Reverse(*exit));
        let passed = shown.first().is_none_or(|(exit, _)| *exit == Exit::Safe);
        let mut out = BufWriter::new(file);
        writeln!(out, "## hopcheck: {}\n\n{tally}", if passed { "passed" } else { "failed" })?;
        for (_, text) in shown.iter().take(MARKDOWN_VERDICTS) {
            // No name can end an indented code block, as one could a fenced block.
            writeln!(out, "\n    {}", text.replace('\n', "\n    "))?;
        }
        if shown.len() > MARKDOWN_VERDICTS {
            writeln!(out, "\n{} more are not shown.", shown.len() - MARKDOWN_VERDICTS)?;
        }
        out.flush()
    }
}

fn test_case(verdict: &Verdict) -> TestCase {
    let mut status = match Exit::of(verdict) {
        Exit::Safe => TestCaseStatus::success(),
        Exit::Unsafe => TestCaseStatus::non_success(NonSuccessKind::Failure),
        Exit::Unknown | Exit::Failure => TestCaseStatus::non_success(NonSuccessKind::Error),
    };
    let is_unchecked = verdict.unchecked && Exit::of(verdict) == Exit::Unknown;
    let kinds: Vec<String> = verdict.kinds().iter().map(ToString::to_string).collect();
    status
        .set_type(if is_unchecked { "unchecked".into() } else { verdict.result.to_string() })
        .set_message(Escaped(verdict.reason.clone().unwrap_or(kinds.join(", "))).to_string())
        .set_description(Plain(verdict).to_string());
    let switch = Escaped(verdict.switch.as_deref().unwrap_or("network")).to_string();
    let mut case =
        TestCase::new(verdict.seq.map_or(switch.clone(), |seq| format!("{switch} #{seq}")), status);
    case.set_classname(switch);
    case
}
