//! `hopcheck plan`.

use crate::commands::block_on;
use crate::commands::inquire::Source;
use crate::commands::remote::Server;
use crate::output::{Escaped, Exit, Plain, Printer, progress};
use hopcheck_client::Proposal;
use hopcheck_engine::Engine;
use hopcheck_model::input::Input;
use hopcheck_model::json::{self, FileError, Json};
use hopcheck_model::{
    Change, Judgement, Meta, Network, Outcome, Position, Reason, Scope, Seq, SwitchId, Verdict,
};
use hopcheck_plan::{Plan, Round, Stuck};
use serde_json::json;
use std::path::PathBuf;

/// Order a set of changes so that every step is safe, in as few rounds as can be found
///
/// Within a round, any order is safe. The output is a change file with `seq` and `after` filled in.
/// Exit status 1 means that the end state is unsafe or no order exists, and 3 that the search gave up.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Give up on a set of changes that affect each other after judging this many steps
    #[arg(long, value_name = "STEPS", default_value_t = 200_000)]
    effort: u64,
    /// The changes. They need no `seq`
    changes: PathBuf,
}

/// The input's changes, and the line that each is on.
struct Wanted {
    changes: Vec<Change>,
    lines: Vec<u64>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let network = self.source.network()?;
        let wanted = Wanted::read(&network, Input::open(&self.changes)?)?;
        if let Some(server) = self.source.server()
            && let Some(verdict) = block_on(wanted.blind_spot(&network, &server))?
        {
            printer.raise(Exit::Unknown);
            let plain = format!(
                "There is no plan, since it would rest on a blind spot:\n{}",
                Plain(&verdict)
            );
            return Ok(printer.either(&json!({"plan": "unknown", "verdict": verdict}), plain)?);
        }
        let empty = || Engine::new(network.clone(), Scope::everything());
        let (mut engine, cut) = self.source.load(&network, wanted.destinations(&network), empty)?;
        let last_seqs = match self.source.server() {
            Some(_) => Default::default(),
            None => wanted.seqs_before(),
        };
        let last_seq = |switch| {
            let known = cut.get(network.switch_name(switch)).or(last_seqs.get(&switch));
            known.copied().unwrap_or_default()
        };
        let spinner = progress::spinner("planning");
        let plan = hopcheck_plan::plan(&mut engine, &wanted.changes, self.effort);
        drop(spinner);
        match plan {
            Plan::Found { rounds, fewest } => {
                wanted.print(&engine, &rounds, fewest, last_seq, printer)
            }
            Plan::BadEnd(judgement) => {
                let verdict = unplaced(judgement);
                printer.raise(Exit::of(&verdict));
                let plain = format!(
                    "There is no plan, since the end state isn't safe:\n{}",
                    Plain(&verdict)
                );
                Ok(printer.either(&json!({"plan": "unsafe_end", "verdict": verdict}), plain)?)
            }
            Plan::Circular(changes) => anyhow::bail!(
                "the changes on lines {} wait for each other; remove one of their `after` entries",
                wanted.list(&changes)
            ),
            Plan::Stuck(parts) => {
                parts.into_iter().try_for_each(|it| wanted.explain(&network, it, printer))
            }
        }
    }
}

fn unplaced(judgement: Judgement) -> Verdict {
    Verdict { position: None, ..Verdict::of_step(Position(0), judgement) }
}

impl Wanted {
    fn read(network: &Network, input: Input) -> Result<Wanted, FileError> {
        let (file, mut read) = (input.name().to_owned(), Vec::new());
        for line in input {
            let line = line?;
            let malformed =
                |error| FileError::Malformed { place: json::place(&file, line.number), error };
            read.push((
                json::parse_proposal(network, &line.bytes).map_err(malformed)?,
                line.number,
            ));
        }
        // Where `seq` is given, it says in which order a switch's changes are meant.
        read.sort_by_key(|(change, _)| change.seq);
        let (changes, lines) = read.into_iter().unzip();
        Ok(Wanted { changes, lines })
    }

    /// The verdict of all the changes as one step, if it rests on a blind switch. In any order, they
    /// lead packets only where they go before that step or after it.
    async fn blind_spot(
        &self,
        network: &Network,
        server: &Server,
    ) -> anyhow::Result<Option<Verdict>> {
        let line = |change| Json(network, change).to_string().into();
        let lines: Vec<_> = self.lines.iter().copied().zip(self.changes.iter().map(line)).collect();
        let proposal = Proposal { dry_run: true, atomic: true, ..Proposal::default() };
        let Some((_, verdict)) = server.connect()?.propose(proposal, &lines).await?.pop() else {
            return Ok(None);
        };
        anyhow::ensure!(verdict.result != Outcome::Refused, verdict.reason.unwrap_or_default());
        let is_blind = verdict.unknown_reason() == Some(Reason::BlindSpot);
        Ok(is_blind.then_some(Verdict { switch: None, seq: None, meta: None, ..verdict }))
    }

    /// The prefixes whose routes the plan depends on. None, which means all, if it has other rules.
    fn destinations(&self, network: &Network) -> Vec<hopcheck_api::Destination> {
        let routes = self
            .changes
            .iter()
            .flat_map(|change| &change.ops)
            .map(|op| op.route().filter(|_| op.rewrite().is_none()));
        let routes: Option<std::collections::BTreeSet<_>> = routes.collect();
        let named = routes.into_iter().flatten().map(|(vrf, dst)| hopcheck_api::Destination {
            vrf: network.vrf_name(vrf).to_string(),
            prefix: dst.to_string(),
        });
        named.collect()
    }

    /// Where each switch must stand, going by the lowest `seq` that it is given.
    fn seqs_before(&self) -> foldhash::HashMap<SwitchId, Seq> {
        let numbered = self.changes.iter().rev().filter(|change| change.seq > Seq(0));
        numbered.map(|change| (change.switch, Seq(change.seq.0 - 1))).collect()
    }

    fn print(
        &self,
        engine: &Engine,
        rounds: &[Round],
        fewest: bool,
        last_seq: impl Fn(SwitchId) -> Seq,
        printer: &mut Printer,
    ) -> anyhow::Result<()> {
        let network = engine.network();
        for (round, number) in
            hopcheck_plan::number(engine, &self.changes, rounds, last_seq).into_iter().zip(1..)
        {
            let meta = Meta::parse(&json!({ "round": number }).to_string())?;
            for mut change in round {
                change.meta.get_or_insert_with(|| meta.clone());
                printer.either(&Json(network, &change), Json(network, &change))?;
            }
        }
        for (round, number) in rounds.iter().zip(1..) {
            eprintln!("round {number}: lines {}", self.list(round));
        }
        eprintln!(
            "{}",
            if fewest {
                "No plan has fewer rounds."
            } else {
                "A plan with fewer rounds may exist."
            }
        );
        Ok(())
    }

    fn explain(&self, network: &Network, part: Stuck, printer: &mut Printer) -> anyhow::Result<()> {
        let (exit, word, mut plain) = match part.none_exists {
            true => (Exit::Unsafe, "none_exists", "No safe order exists.".to_owned()),
            false => (
                Exit::Unknown,
                "gave_up",
                "Gave up: a safe order may exist. Try a higher --effort.".to_owned(),
            ),
        };
        printer.raise(exit);
        plain += &match part.done.len() {
            0 => " None of these can go first:".to_owned(),
            _ => format!(" After lines {}, none of these can go next:", self.list(&part.done)),
        };
        let mut blocked = Vec::new();
        for (index, judgement) in part.blocked {
            let (switch, line) =
                (network.switch_name(self.changes[index].switch), self.lines[index]);
            let verdict = Verdict { switch: Some(switch.clone()), ..unplaced(judgement) };
            plain += &format!("\nline {line}, for {}:\n{}", Escaped(switch), Plain(&verdict));
            blocked.push(json!({"line": line, "verdict": verdict}));
        }
        let done: Vec<u64> = part.done.iter().map(|&index| self.lines[index]).collect();
        Ok(printer.either(&json!({"plan": word, "done": done, "blocked": blocked}), plain)?)
    }

    fn list(&self, changes: &[usize]) -> String {
        const SHOWN: usize = 20;
        let lines: Vec<String> =
            changes.iter().take(SHOWN).map(|&it| self.lines[it].to_string()).collect();
        match changes.len() - lines.len() {
            0 => lines.join(", "),
            more => format!("{} and {more} more", lines.join(", ")),
        }
    }
}
