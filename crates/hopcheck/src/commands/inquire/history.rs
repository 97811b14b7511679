//! `hopcheck history`.

use crate::commands::remote::Server;
use crate::output::{Escaped, Exit, Plain, Printer};
use hopcheck_api::HistoryRequest;
use hopcheck_model::{At, Notice, Prefix, Verdict};
use serde_json::value::RawValue;

const SHOWN: usize = 20;

/// Find changes by switch, prefix, result, sender and time, the latest first, with their operations
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// Only this switch's
    #[arg(long)]
    switch: Option<String>,
    /// Only those that set or delete a route, or set a filter, for destinations that overlap this
    #[arg(long)]
    prefix: Option<Prefix>,
    /// Leave out the prefixes that cover --prefix or lie inside it
    #[arg(long, requires = "prefix")]
    exact: bool,
    /// Only these results, with commas between. A change with a late finding counts as unsafe, and one that is unchecked as unknown
    #[arg(long, value_delimiter = ',', value_parser = ["safe", "unsafe", "unknown"])]
    result: Vec<String>,
    /// Only those sent with the credential of this name
    #[arg(long, value_name = "NAME")]
    sender: Option<String>,
    /// None before this position or time, such as 2027-01-05T14:05+01:00 or "2h ago". With no zone, UTC
    #[arg(long, value_name = "POSITION|TIME")]
    from: Option<At>,
    /// None after this position or time
    #[arg(long, value_name = "POSITION|TIME")]
    until: Option<At>,
    /// Search the changes that the gate turned down. Their numbers stand in for positions
    #[arg(long)]
    turned_down: bool,
    /// List no more than this many, or with 0, all
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    limit: u32,
}

/// What a line has beside its verdict.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct HistoryFields {
    time: Option<String>,
    sender: Option<String>,
    late_findings: Vec<Notice>,
    notices: Vec<Notice>,
    ops: Vec<Box<RawValue>>,
    edits: Vec<Box<RawValue>>,
    sets_intents: bool,
    left_out: usize,
    next: Option<String>,
    owed: Option<u64>,
    retained_from: Option<u64>,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let text = |at: Option<At>| at.map(|it| it.to_string()).unwrap_or_default();
        let mut request = HistoryRequest {
            switch: self.switch.unwrap_or_default(),
            prefix: self.prefix.map(|it| it.to_string()).unwrap_or_default(),
            exact: self.exact,
            result: self.result.join(","),
            sender: self.sender.unwrap_or_default(),
            from: text(self.from),
            until: text(self.until),
            turned_down: self.turned_down,
            ..HistoryRequest::default()
        };
        let most = if self.limit == 0 { u32::MAX } else { self.limit };
        let (client, mut found) = (self.server.connect()?, 0);
        loop {
            request.limit = (most - found).min(hopcheck_api::HISTORY_LINES);
            let lines = client.lines(async |mut stub| stub.history(request.clone()).await).await?;
            request.cursor.clear();
            for text in lines {
                let line: HistoryFields = serde_json::from_str(&text)?;
                if let Some(owed) = line.owed.filter(|_| printer.exit() == Exit::Safe) {
                    let why = format!("verdicts are owed ({owed}), and may have that result");
                    crate::commands::answers::admit_incomplete(printer, &why);
                }
                if let Some(next) = line.next {
                    request.cursor = next;
                    continue;
                }
                if let Some(oldest) = line.retained_from {
                    eprintln!(
                        "note: older changes can't be searched; the history starts at position {oldest}"
                    );
                    continue;
                }
                if line.owed.is_some() {
                    continue;
                }
                found += 1;
                let plain = plain(&serde_json::from_str(&text)?, &line);
                printer.either(&RawValue::from_string(text)?, plain)?;
            }
            if request.cursor.is_empty() {
                return Ok(printer.text(format_args!("Changes found: {found}."))?);
            }
            printer.flush()?;
            if found == most {
                eprintln!(
                    "note: these are the latest {found}; for more, raise --limit or give --until"
                );
                return Ok(());
            }
        }
    }
}

fn plain(verdict: &Verdict, line: &HistoryFields) -> String {
    let mut text = line.time.as_deref().unwrap_or("at an unrecorded time").to_owned();
    text.extend(line.sender.iter().map(|it| format!(", from {}", Escaped(it))));
    text += &format!(": {}", Plain(verdict));
    let late = line.late_findings.iter().map(|it| (it, true));
    for (notice, late) in late.chain(line.notices.iter().map(|it| (it, false))) {
        let (switch, seq) =
            (verdict.switch.clone().unwrap_or_default(), verdict.seq.unwrap_or_default());
        let edit = verdict.position.filter(|_| verdict.switch.is_none());
        text += &format!("\n{}", Plain(&Notice { late, switch, seq, edit, ..notice.clone() }));
    }
    let listed = line.edits.iter().chain(&line.ops);
    text.extend(listed.clone().take(SHOWN).map(|it| format!("\n  {}", Escaped(it.get()))));
    text += if line.sets_intents { "\n  new intents" } else { "" };
    match listed.skip(SHOWN).count() + line.left_out {
        0 => text,
        more => format!("{text}\n  and {more} more"),
    }
}
