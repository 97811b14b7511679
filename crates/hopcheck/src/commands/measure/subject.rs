//! What a benchmark runs on: a generated workload, or one in files.

use super::drive;
use super::files::Files;
use super::options::name_of;
use clap::ValueEnum;
use hopcheck_client::Client;
use hopcheck_model::{Change, Intent, Match, Network};
use hopcheck_oracle::Oracle;
use hopcheck_workload::{Cabling, Event, Scenario, Shape, Spec, Wave, Workload};
use serde::Serialize;
use std::fmt::{self, Display, Formatter};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

/// As it is named on the command line. A shape's name wins over a folder's.
#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Shape(Shape),
    Folder(PathBuf),
}

impl FromStr for Source {
    type Err = String;

    fn from_str(text: &str) -> Result<Source, String> {
        match <Shape as ValueEnum>::from_str(text, false) {
            Ok(shape) => Ok(Source::Shape(shape)),
            Err(_) if Path::new(text).is_dir() => Ok(Source::Folder(text.into())),
            Err(_) => {
                let shapes: Vec<_> = Shape::value_variants().iter().map(name_of).collect();
                Err(format!("it is no folder, and the shapes are {}", shapes.join(", ")))
            }
        }
    }
}

/// Where a workload came from, for a report.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Origin {
    Generated(Spec),
    Files { folder: String },
}

impl Display for Origin {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Origin::Generated(Spec { shape, scale, seed }) => {
                write!(f, "{} at scale {scale}, seed {seed}", name_of(shape))
            }
            Origin::Files { folder } => f.write_str(folder),
        }
    }
}

#[derive(Clone)]
pub enum Subject {
    Generated { workload: Workload, spec: Spec, intents: usize },
    Files(Arc<Files>),
}

impl Subject {
    pub fn origin(&self) -> Origin {
        match self {
            Subject::Generated { spec, .. } => Origin::Generated(*spec),
            Subject::Files(files) => Origin::Files { folder: files.folder.display().to_string() },
        }
    }

    pub fn generated(&self) -> Option<&Workload> {
        match self {
            Subject::Generated { workload, .. } => Some(workload),
            Subject::Files(_) => None,
        }
    }

    pub fn network(&self) -> &Network {
        match self {
            Subject::Generated { workload, .. } => workload.network(),
            Subject::Files(files) => &files.network,
        }
    }

    pub fn intents(&self) -> Vec<Intent> {
        match self {
            Subject::Generated { workload, intents, .. } => workload.intents(*intents),
            Subject::Files(files) => files.intents.clone(),
        }
    }

    /// What the base's unmodelled rules match.
    pub fn unmodelled_matches(&self) -> anyhow::Result<Vec<Match>> {
        match self {
            Subject::Generated { workload, .. } => Ok(workload.unmodelled_matches()),
            Subject::Files(files) => files.unmodelled_matches(),
        }
    }

    /// Hands over the base's lines in order, and holds few of them at a time.
    pub fn read_base(&self, mut take: impl FnMut(&Change)) -> anyhow::Result<()> {
        match self {
            Subject::Generated { workload, .. } => {
                let lines = (0..workload.base_parts()).flat_map(|part| workload.base_part(part));
                lines.for_each(|line| take(&line));
                Ok(())
            }
            Subject::Files(files) => files.read_base(take),
        }
    }

    pub fn load_oracle(&self, oracle: &mut Oracle) -> anyhow::Result<()> {
        const OPS_PER_BATCH: usize = 1 << 20;
        if let Some(workload) = self.generated() {
            workload.base_batches().for_each(|lines| oracle.load_all(lines));
            return Ok(());
        }
        let (mut batch, mut ops) = (Vec::new(), 0);
        self.read_base(|line| {
            batch.push(line.clone());
            ops += line.ops.len();
            if ops >= OPS_PER_BATCH {
                oracle.load_all(std::mem::take(&mut batch));
                ops = 0;
            }
        })?;
        oracle.load_all(batch);
        Ok(())
    }

    /// Returns the number of rules.
    pub async fn load_cluster(&self, client: &Client) -> anyhow::Result<u64> {
        match self {
            Subject::Generated { workload, .. } => drive::load(client, workload).await,
            Subject::Files(files) => drive::load_text(client, files.base_text()?).await,
        }
    }

    pub fn waves(&self) -> Waves {
        match self {
            Subject::Generated { workload, .. } => Waves::Generated(workload.wave()),
            Subject::Files(files) => Waves::Trace(files.clone()),
        }
    }
}

pub enum Waves {
    Generated(Wave),
    /// It can be run only once.
    Trace(Arc<Files>),
}

impl Waves {
    pub fn run(&mut self, scenario: &Scenario) -> (Vec<Event>, Vec<Cabling>) {
        match self {
            Waves::Generated(wave) => (wave.run(scenario), wave.cablings(scenario)),
            Waves::Trace(files) => (files.events_within(scenario.seconds).to_vec(), Vec::new()),
        }
    }
}
