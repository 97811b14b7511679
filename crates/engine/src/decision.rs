//! How a step was decided, in the few words and sizes that an operator is shown.

use hopcheck_model::{Judgement, Kinds, Prefix, Reason, SwitchId, VrfId};

use crate::store::Plane;
use crate::walk::Walker;
use crate::{Engine, Hits};

/// The costliest way of deciding that a step needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Nothing was searched: the proof cleared it, or it altered no forwarding in the scope.
    Proof,
    /// The exact core searched classes, or single headers of them.
    Exact,
    /// Classes were searched for declared intents.
    Intents,
    TooComplex,
}

impl Method {
    /// In the order of their numbers.
    pub const ALL: [Method; 4] = [Self::Proof, Self::Exact, Self::Intents, Self::TooComplex];

    pub fn name(self) -> &'static str {
        match self {
            Self::Proof => "proof",
            Self::Exact => "exact",
            Self::Intents => "intents",
            Self::TooComplex => "too_complex",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    pub method: Method,
    /// Those that were looked at one by one.
    pub classes: u64,
}

/// All that the judging of a step says.
#[derive(Clone, Debug)]
pub struct Decided {
    pub judgement: Judgement,
    pub decision: Decision,
    /// As from [`Engine::judge_and_meet`].
    pub met: Option<SwitchId>,
    /// True only if the step is [idle](Engine::stirs), whatever intents it bears on.
    pub is_idle: bool,
    /// If not, a few prefixes outside which it is.
    pub stirred: Option<Vec<(VrfId, Prefix)>>,
    /// For a step that only writes routes: true only if every packet has the same paths as before.
    pub keeps_paths: bool,
    /// The judgement is whole only once it is merged with those of the shards that have
    /// [shown](crate::Witnesses) these kinds.
    pub spared: Kinds,
}

impl Decided {
    /// For a step that can't be judged, because of a panic.
    pub fn given_up() -> Self {
        Self {
            judgement: Judgement::too_complex(),
            decision: Decision { method: Method::TooComplex, classes: 0 },
            met: None,
            is_idle: false,
            stirred: None,
            keeps_paths: false,
            spared: Kinds::empty(),
        }
    }
}

/// The few counters that a [`Decision`] is made from, as they stood before a step.
#[derive(Clone, Copy)]
pub struct Odometer {
    exact_classes: u64,
    intent_classes: u64,
    stirred: u64,
}

impl Odometer {
    pub(crate) fn of(&Walker { ref hits, stirred, .. }: &Walker) -> Self {
        let &Hits { exact_classes, intent_classes, .. } = hits;
        Self { exact_classes, intent_classes, stirred }
    }

    /// For the one step that the walker has judged since.
    pub(crate) fn decided(self, plane: &Plane, walker: &Walker, judgement: Judgement) -> Decided {
        let now = Self::of(walker);
        let is_plain = judgement.is_safe()
            && !plane.unmodelled.have_changed()
            && !plane.intents.owned.may_matter(plane);
        let stirred = plane.suspects().stirred.as_ref().filter(|_| is_plain);
        Decided {
            stirred: stirred.map(|all| all.iter().map(|it| (it.vrf, it.prefix)).collect()),
            keeps_paths: plane.proof.as_ref().is_some_and(|it| it.keeps_next_hops()),
            decision: self.decision(now, &judgement),
            judgement,
            met: None,
            is_idle: now.stirred == self.stirred,
            spared: Kinds::empty(),
        }
    }

    fn decision(self, now: Self, judgement: &Judgement) -> Decision {
        let exact = now.exact_classes - self.exact_classes;
        let intents = now.intent_classes - self.intent_classes;
        let method = match () {
            () if judgement.doubt == Some(Reason::TooComplex) => Method::TooComplex,
            () if intents > exact => Method::Intents,
            () if exact > 0 => Method::Exact,
            () => Method::Proof,
        };
        Decision { method, classes: exact + intents }
    }
}

impl Engine {
    /// Read it just before a step is judged.
    pub fn odometer(&self) -> Odometer {
        Odometer::of(&self.walker)
    }

    /// The work of its steps and audits so far, in the units of [`Settings::step_work`](crate::Settings::step_work).
    pub fn work(&self) -> u64 {
        self.walker.work
    }

    /// How the one step that was judged since `before` came to its judgement.
    pub fn decision(&self, before: Odometer, judgement: &Judgement) -> Decision {
        before.decision(self.odometer(), judgement)
    }
}
