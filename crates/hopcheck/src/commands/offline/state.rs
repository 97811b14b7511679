//! A network's starting state, read from files.

use super::Checker;
use crate::commands::forged;
use crate::output::progress;
use hopcheck_model::input::Input;
use hopcheck_model::json::{self, FileError};
use hopcheck_model::{Change, Name, Network, Op, Step};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct StateFiles {
    /// The network file: switches, links and VRFs
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
    /// The starting state of the tables [default: empty]
    #[arg(long, value_name = "FILE")]
    pub base: Option<PathBuf>,
    /// Intents to check as well
    #[arg(long, value_name = "FILE")]
    pub intents: Option<PathBuf>,
}

impl StateFiles {
    pub fn read_network(&self) -> anyhow::Result<Arc<Network>> {
        Ok(Arc::new(json::read_network(&self.network)?))
    }

    /// Fills a new checker of `network` with the base and the intents. Returns the ids of those that are [in doubt](forged).
    pub fn load(
        &self,
        network: &Arc<Network>,
        checker: &mut dyn Checker,
    ) -> anyhow::Result<Vec<Name>> {
        self.load_and_show(network, checker, |_| ())
    }

    /// The same, for a caller that needs the base's lines too: a pipe can't be read twice.
    pub fn load_and_show(
        &self,
        network: &Arc<Network>,
        checker: &mut dyn Checker,
        mut show: impl FnMut(&Change),
    ) -> anyhow::Result<Vec<Name>> {
        let read_intents = |path| json::read_intents(network, Input::open(path)?);
        let intents = self.intents.as_ref().map(read_intents).transpose()?;
        if let Some((path, _)) = self.intents.iter().zip(&intents).find(|it| it.1.is_empty()) {
            eprintln!("note: {} is empty, so no intents are checked", path.display());
        }
        let mut declarations = forged::Declarations::new();
        if let Some(base) = &self.base {
            let mut operations = 0;
            read_base(network, base, |line| {
                operations += line.ops.len();
                checker.load(line.switch, &line.ops);
                show(line);
                for op in line.ops.iter().take_while(|_| intents.is_some()) {
                    if let Op::SetInterfaces(all) = op {
                        declarations.insert(network.switch_name(line.switch).clone(), all.clone());
                    }
                }
            })?;
            if operations == 0 {
                eprintln!("note: {} is empty, so the switches start with no rules", base.display());
            }
        }
        let _spinner = progress::spinner("indexing the base");
        checker.finish_load();
        let doubted =
            forged::doubted(intents.as_deref().unwrap_or_default(), network, &declarations);
        if let Some(intents) = intents {
            checker.apply(&Step { intents: Some(intents.into()), ..Step::default() });
        }
        Ok(doubted)
    }
}

/// Hands over a base's lines in order. Each bad line is named, and then the whole base fails:
/// verdicts on part of a base would be verdicts on a network that doesn't exist.
pub fn read_base(
    network: &Arc<Network>,
    path: &Path,
    mut take: impl FnMut(&Change),
) -> anyhow::Result<()> {
    const NAMED: usize = 20;
    let input = Input::open(path)?;
    let _bar = progress::reading("reading the base", &input);
    let (network, file, read) = (network.clone(), input.name().to_owned(), input.progress());
    let batches = input.map_batches(move |lines| {
        let parsed = lines.iter().map(|line| {
            json::parse_base_line(&network, &line.bytes).map_err(|error| FileError::Malformed {
                place: json::place(&file, line.number),
                error,
            })
        });
        parsed.collect::<Vec<_>>()
    });
    let mut bad_lines = 0;
    for batch in batches {
        let batch = batch?;
        for line in &batch {
            match line {
                Ok(line) if bad_lines == 0 => take(line),
                Ok(_) => {}
                Err(error) => {
                    bad_lines += 1;
                    if bad_lines <= NAMED {
                        eprintln!("error: {error}");
                    }
                }
            }
        }
        // Freeing a batch costs about as much as loading it, and other cores have time for it.
        if !read.is_small() {
            rayon::spawn(move || drop(batch));
        }
    }
    anyhow::ensure!(
        bad_lines == 0,
        "the base can't be used until its malformed lines ({bad_lines}) are mended"
    );
    Ok(())
}
