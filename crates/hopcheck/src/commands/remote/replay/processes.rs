//! A replay in several processes.
//!
//! Each child reads the whole trace and keeps its share. Once its switches are connected, it prints
//! the soonest start that suits it, and the parent answers with the latest of those. After that the
//! child prints verdicts as JSON. It stops when its standard input closes, so none outlives the parent.
//!
//! A child that has only held lines left prints an empty line. It keeps them until the parent sends
//! one back, once every child has got that far or ended, since a slow one may yet release them.

use super::{Args, Waits};
use crate::output::{Exit, Printer};
use anyhow::{Context, bail};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc;
use tempfile::NamedTempFile;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

const READ_BYTES: usize = 1 << 16;

/// A child's view of its parent.
pub struct Parent(UnboundedReceiver<String>);

impl Parent {
    pub fn follow() -> Self {
        let (tell, words) = unbounded_channel();
        std::thread::spawn(move || {
            io::stdin().lines().map_while(Result::ok).for_each(|line| drop(tell.send(line)));
            std::process::exit(2);
        });
        Self(words)
    }

    pub async fn agree_on_start(&mut self, soonest_us: i64) -> anyhow::Result<i64> {
        writeln!(io::stdout(), "{soonest_us}")?;
        Ok(self.next_word().await.parse()?)
    }

    pub async fn next_word(&mut self) -> String {
        // Without one, the parent has gone, and this process is about to.
        let Some(word) = self.0.recv().await else { return std::future::pending().await };
        word
    }
}

pub fn say_all_is_sent() -> io::Result<()> {
    writeln!(io::stdout())
}

pub fn run(
    args: &Args,
    count: usize,
    printer: &mut Printer,
    waits: &mut Waits,
) -> anyhow::Result<()> {
    let copy = copy_unless_a_file(&args.trace)?;
    let path = copy.as_ref().map_or(&*args.trace, NamedTempFile::path);
    let spawned = (0..count).map(|index| spawn(args, path, index, count));
    let (mut children, mut outputs): (Vec<_>, Vec<_>) = spawned.collect::<io::Result<_>>()?;
    if args.start_at_us.is_none() {
        let mut start_us = 0;
        for output in &mut outputs {
            let mut line = String::new();
            output.read_line(&mut line)?;
            let Ok(soonest_us) = line.trim().parse::<i64>() else {
                // The child has said why.
                bail!("the replay didn't start");
            };
            start_us = start_us.max(soonest_us);
        }
        for child in &mut children {
            writeln!(child.stdin.as_ref().expect("it is piped"), "{start_us}")?;
        }
    }
    relay(&children, outputs, printer, waits)?;
    for mut child in children {
        let _keep_open = child.stdin.take();
        printer.raise(match child.wait()?.code() {
            Some(0) => Exit::Safe,
            Some(1) => Exit::Unsafe,
            Some(2) => Exit::Failure,
            Some(3) => Exit::Unknown,
            _ => bail!("a process of the replay was killed, so verdicts are missing"),
        });
    }
    Ok(())
}

/// A pipe can be read only once.
fn copy_unless_a_file(trace: &Path) -> anyhow::Result<Option<NamedTempFile>> {
    let mut source: Box<dyn Read> = if trace == Path::new("-") {
        Box::new(io::stdin())
    } else {
        let file = std::fs::File::open(trace)
            .with_context(|| format!("can't read {}", trace.display()))?;
        if file.metadata()?.is_file() && !trace.starts_with("/dev") {
            return Ok(None);
        }
        Box::new(file)
    };
    let mut copy = NamedTempFile::new()?;
    io::copy(&mut source, &mut copy).context("can't copy the trace to a temporary file")?;
    Ok(Some(copy))
}

fn spawn(
    args: &Args,
    path: &Path,
    index: usize,
    count: usize,
) -> io::Result<(Child, BufReader<ChildStdout>)> {
    let name = args.trace.to_str().filter(|it| *it != "-").unwrap_or("standard input");
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(["replay", "--json", "--processes=1", "--server", &args.server.server])
        .arg(format!("--child-of={name}"))
        .arg(format!("--share={}", args.share.part(index, count)))
        .arg(format!("--report-every-ms={}", args.report_every_ms))
        .arg(format!("--most-lone-reports={}", args.most_lone_reports(count)))
        .args(args.deadline_ms.map(|ms| format!("--deadline-ms={ms}")))
        .args(args.release_ms.map(|ms| format!("--release-ms={ms}")))
        .args(args.start_at_us.map(|us| format!("--start-at-us={us}")))
        .args(args.if_safe.then_some("--if-safe"));
    if let Some(credential) = &args.server.credential {
        command.arg("--credential").arg(credential);
    }
    let mut child =
        command.arg("--").arg(path).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let output = BufReader::with_capacity(READ_BYTES, child.stdout.take().expect("it is piped"));
    Ok((child, output))
}

/// Prints the children's lines as they come, never mixing two.
fn relay(
    children: &[Child],
    outputs: Vec<BufReader<ChildStdout>>,
    printer: &mut Printer,
    waits: &mut Waits,
) -> anyhow::Result<()> {
    // `None` says that one more child has sent all its lines.
    let (tell, blocks) = mpsc::sync_channel::<Option<Vec<u8>>>(64);
    for mut output in outputs {
        let tell = tell.clone();
        std::thread::spawn(move || {
            let mut is_sending = true;
            while let Ok(Some(mut block)) = whole_lines(&mut output) {
                if take_empty_line(&mut block) {
                    is_sending = false;
                    drop(tell.send(None));
                }
                if tell.send(Some(block)).is_err() {
                    return;
                }
            }
            drop(is_sending.then(|| tell.send(None)));
        });
    }
    drop(tell);
    let mut sending = children.len();
    for block in blocks {
        let Some(block) = block else {
            sending -= 1;
            for child in children.iter().filter(|_| sending == 0) {
                // It may have ended.
                drop(writeln!(child.stdin.as_ref().expect("it is piped")));
            }
            continue;
        };
        if printer.is_json() {
            io::stdout().write_all(&block)?;
            continue;
        }
        for verdict in serde_json::Deserializer::from_slice(&block).into_iter() {
            let verdict = verdict?;
            waits.add(&verdict);
            printer.verdict(&verdict)?;
        }
        printer.flush()?;
    }
    Ok(())
}

fn whole_lines(output: &mut BufReader<ChildStdout>) -> io::Result<Option<Vec<u8>>> {
    let mut block = output.fill_buf()?.to_vec();
    output.consume(block.len());
    if !block.ends_with(b"\n") {
        output.read_until(b'\n', &mut block)?;
    }
    Ok(block.ends_with(b"\n").then_some(block))
}

fn take_empty_line(lines: &mut Vec<u8>) -> bool {
    let is_empty = |at: &usize| lines[*at] == b'\n' && (*at == 0 || lines[at - 1] == b'\n');
    (0..lines.len()).find(is_empty).map(|at| lines.remove(at)).is_some()
}
