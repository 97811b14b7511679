//! The options that choose a workload and its wave.

use hopcheck_workload::{Incident, SCALES, Scenario, Shape, Spec, Storm, Timing, Workload};

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// The size, as a share of the full number of rules, up to 2
    #[arg(long, default_value_t = 1.0, value_parser = scale)]
    pub scale: f64,
    /// The same seed gives the same workload
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Also declare this many intents
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub intents: usize,
    /// With a drawn shape, split, merge, reorder and shadow the ACLs' entries. Forwarding stays the same
    #[arg(long)]
    pub respell: bool,
}

impl WorkloadOptions {
    pub fn spec(&self, shape: Shape) -> Spec {
        Spec { shape, scale: self.scale, seed: self.seed }
    }

    pub fn make(&self, shape: Shape, wave: &WaveOptions) -> anyhow::Result<Workload> {
        let is_draw = self.spec(shape).is_drawn();
        anyhow::ensure!(
            is_draw || !self.respell,
            "--respell needs a shape that is drawn, such as `family`"
        );
        anyhow::ensure!(
            !is_draw && !shape.has_control_plane() || self.intents == 0,
            "this shape has no intents; leave out --intents"
        );
        anyhow::ensure!(
            !shape.has_control_plane() || wave.incident.is_none(),
            "this shape's wave has failures of its own; leave out --incident"
        );
        let make = if self.respell { Workload::respelled } else { Workload::new };
        let workload = make(self.spec(shape));
        anyhow::ensure!(
            wave.incident.is_none_or(|it| workload.can_have(it)),
            "this network has no second VRF to leak; choose another shape or seed"
        );
        Ok(workload)
    }
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Wave")]
pub struct WaveOptions {
    /// How long the wave lasts [default: 120, or what suits the benchmark]
    #[arg(long, value_parser = positive)]
    pub seconds: Option<f64>,
    /// Changes a second [default: 20000, or what suits the benchmark]
    #[arg(long, value_parser = positive)]
    pub rate: Option<f64>,
    /// The share of changes that are broad [default: 0.001]
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub broad: Option<f64>,
    /// The share of changes that plant a narrow fault. With 0, none is planted [default: 0.0012, or what
    /// the family's seed draws]
    #[arg(long, value_parser = share, value_name = "SHARE")]
    pub faults: Option<f64>,
    /// The share of changes that wait for a recent one of another switch [default: 0, or what the
    /// family's seed draws]
    #[arg(long, value_parser = any_share, value_name = "SHARE", conflicts_with = "timed")]
    pub after: Option<f64>,
    /// Add a storm, one second in. Several follow each other
    #[arg(long, value_enum)]
    pub storm: Vec<Storm>,
    /// Lay an incident over the wave, which then lasts 14 s: 3 before, 4 to break, 4 to mend, 3 after
    #[arg(long, value_enum)]
    pub incident: Option<Incident>,
    /// Give changes install times, delay their reports by up to 30 ms, and stall some switches
    #[arg(long)]
    pub timed: bool,
    /// With --timed, how far each switch's clock may be off
    #[arg(long, default_value_t = 1000, value_name = "US", value_parser = clap::value_parser!(u64).range(..=10_000_000))]
    pub clock_error_us: u64,
}

/// Keeps a wave within what a large machine's memory holds.
const MOST_CHANGES: f64 = 100e6;

impl WaveOptions {
    /// Whether any option but the length is given.
    pub fn shapes_the_wave(&self) -> bool {
        [self.rate, self.broad, self.faults, self.after].iter().any(Option::is_some)
            || !self.storm.is_empty()
            || self.incident.is_some()
            || self.timed
    }

    pub fn scenario(&self, spec: Spec, default_seconds: f64) -> anyhow::Result<Scenario> {
        anyhow::ensure!(
            !spec.is_drawn() && !spec.shape.has_control_plane() || self.storm.is_empty(),
            "this shape has no storms; leave out --storm"
        );
        let wave = Scenario::wave(
            self.seconds.or(self.incident.map(|_| Incident::SECONDS)).unwrap_or(default_seconds),
        );
        let rate = self.rate.unwrap_or(wave.rate);
        anyhow::ensure!(
            rate * wave.seconds <= MOST_CHANGES,
            "that is over 100 million changes; lower --rate or --seconds"
        );
        let starts = self.storm.iter().scan(1.0, |start_s, &storm| {
            Some((storm, std::mem::replace(start_s, *start_s + storm.seconds() + 3.0)))
        });
        let timing = Timing { clock_error_us: self.clock_error_us, ..Timing::default() };
        Ok(Scenario {
            rate,
            broad: self.broad.unwrap_or(wave.broad),
            faults: self.faults.unwrap_or_else(|| spec.usual_faults()),
            storms: starts.collect(),
            after: self.after,
            incident: self.incident,
            timing: self.timed.then_some(timing),
            ..wave
        })
    }
}

pub fn name_of(value: &impl clap::ValueEnum) -> String {
    value.to_possible_value().map(|it| it.get_name().to_owned()).unwrap_or_default()
}

fn number(text: &str, fits: impl Fn(f64) -> bool, wanted: &str) -> Result<f64, String> {
    text.parse().ok().filter(|&number| fits(number)).ok_or_else(|| format!("write {wanted}"))
}

pub fn scale(text: &str) -> Result<f64, String> {
    number(text, |scale| SCALES.contains(&scale), "a number from 0 to 2, such as 0.01")
}

fn share(text: &str) -> Result<f64, String> {
    number(text, |share| (0.0..=0.25).contains(&share), "a number from 0 to 0.25, such as 0.001")
}

fn any_share(text: &str) -> Result<f64, String> {
    number(text, |share| (0.0..=1.0).contains(&share), "a number from 0 to 1, such as 0.7")
}

pub fn positive(text: &str) -> Result<f64, String> {
    number(text, |number| number > 0.0 && number <= 1e9, "a number above 0")
}
