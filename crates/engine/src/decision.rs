//! How a step was decided, in the few words and sizes that an operator is shown.

use hopcheck_model::{Judgement, Reason};

use crate::Engine;
use crate::walk::Walker;

/// The costliest way of deciding that a step needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Nothing was walked: the charts cleared it, or it altered no forwarding in the scope.
    Chart,
    /// Sketches ruled out what the charts left open.
    Sketch,
    /// The exact core searched classes, or single headers of them.
    Exact,
    /// Classes were searched for declared intents.
    Intents,
    /// Classes were followed through tunnels or other rewrites.
    Rewrites,
    TooComplex,
}

impl Method {
    /// In the order of their numbers.
    pub const ALL: [Method; 6] =
        [Self::Chart, Self::Sketch, Self::Exact, Self::Intents, Self::Rewrites, Self::TooComplex];

    pub fn name(self) -> &'static str {
        match self {
            Self::Chart => "chart",
            Self::Sketch => "sketch",
            Self::Exact => "exact",
            Self::Intents => "intents",
            Self::Rewrites => "rewrites",
            Self::TooComplex => "too_complex",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    pub method: Method,
    pub charts_drawn: u64,
    pub sketches: u64,
    /// Those that were looked at one by one.
    pub classes: u64,
}

/// The few counters that a [`Decision`] is made from, as they stood before a step.
#[derive(Clone, Copy)]
pub struct Odometer {
    charts_drawn: u64,
    sketches: u64,
    exact_classes: u64,
    intent_classes: u64,
    rewritten_classes: u64,
    close_calls: u64,
}

impl Odometer {
    fn of(&Walker { ref hits, close_calls, .. }: &Walker) -> Self {
        Self {
            close_calls,
            charts_drawn: hits.chart_redrawn,
            sketches: hits.sketches,
            exact_classes: hits.exact_classes,
            intent_classes: hits.intent_classes,
            rewritten_classes: hits.overlay_class + hits.rider_class,
        }
    }
}

impl Engine {
    /// Read it just before a step is judged.
    pub fn odometer(&self) -> Odometer {
        Odometer::of(&self.walker)
    }

    /// Whether any work since `before` came so near a limit that it might pass it with other caches.
    pub fn came_near_a_limit(&self, before: Odometer) -> bool {
        self.walker.close_calls > before.close_calls
    }

    /// How the one step that was judged since `before` came to its judgement.
    pub fn decision(&self, before: Odometer, judgement: &Judgement) -> Decision {
        let now = self.odometer();
        let sketches = now.sketches - before.sketches;
        let exact = now.exact_classes - before.exact_classes;
        let intents = now.intent_classes - before.intent_classes;
        let rewritten = now.rewritten_classes - before.rewritten_classes;
        // Rewritten classes may go on to the exact core, and then count there too.
        let faults = exact.max(rewritten);
        let method = match () {
            () if judgement.doubt == Some(Reason::TooComplex) => Method::TooComplex,
            () if intents > faults => Method::Intents,
            () if rewritten > 0 => Method::Rewrites,
            () if exact > 0 => Method::Exact,
            () if sketches > 0 => Method::Sketch,
            () => Method::Chart,
        };
        let charts_drawn = now.charts_drawn - before.charts_drawn;
        Decision { method, charts_drawn, sketches, classes: faults + intents }
    }
}
