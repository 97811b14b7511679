//! What the gate is shown, and what it asks for. `T` names whoever is to be told of one change.

use std::sync::Arc;

use hopcheck_messages::Answer;
use hopcheck_model::{
    Expect, Judgement, Network, Position, Scope, Seq, Step, SwitchId, Targets, Verdict, Waiver,
};
use hopcheck_order::Sequencer;
use smallvec::SmallVec;

use crate::{BlindSpots, Blob, Lookup, Shelving, Spots, Trial, Tried};

/// The log's order as it stands. All but `committed` is as of the last step placed.
pub struct View<'a, T> {
    /// Unix time, which never steps back.
    pub now_us: u64,
    /// Whether there are shards to judge a new step.
    pub can_place: bool,
    pub committed: Position,
    pub sequencer: &'a Sequencer<T>,
    pub network: &'a Arc<Network>,
    pub targets: &'a Targets,
    /// Those in force that may concern a step.
    pub waivers_of: &'a dyn Fn(&Step) -> Vec<&'a Waiver>,
    /// With those that have ended.
    pub waivers: &'a [Waiver],
    pub blind: &'a BlindSpots,
    /// The step at a position after `committed`.
    pub step_at: &'a dyn Fn(Position) -> Arc<Step>,
}

/// Who is told what became of a step.
#[derive(Clone, Debug)]
pub enum Asker<T> {
    /// One for each change.
    Changes(SmallVec<[T; 1]>),
    /// An edit, a set of intents or an undo.
    Edit(EditId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EditId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TrialId(pub(crate) u64);

/// How long a trial may take, and who waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Other gated changes wait for it. It is to be put on the committed cut of the view.
    Quick,
    /// Any later cut will do. The answer must have the cut's `seq`s.
    DryRun,
}

/// To be carried out in order. A list of verdicts has one for each change, or one for all.
#[derive(Debug)]
pub enum Action<T> {
    /// The step that is placed next is no report, whichever `seq`s it has.
    Number(Arc<Step>),
    /// Give the step the next position. With a `judgement`, made on the very cut that it now
    /// follows, no shard has to judge it again. `network` is the one after its edits.
    Place {
        step: Arc<Step>,
        asker: Asker<T>,
        judgement: Option<Judgement>,
        network: Option<Arc<Network>>,
    },
    /// Until the next of these, give no position to a report that may touch these destinations.
    Reserve(Scope),
    /// Have the shards judge this, and pass their answer to `handle_answered`.
    Try(TrialId, Trial, Pace),
    Forget(TrialId),
    /// Log these after every step placed so far.
    Log(Vec<Blob>),
    /// Log the values and delete their page, as one entry, and then call `Memory::handle_shelved`.
    Shelve(Shelving),
    /// Give these answers once all that is logged so far, and one entry more, is committed. That
    /// shows that this node led when they were decided, so that no acknowledged change can be missing
    /// from their cut.
    AnswerOnceLogged(Vec<(Asker<T>, Vec<Verdict>)>),
    Answer(Asker<T>, Verdict),
    /// Add these steps, which weren't recorded, to the history of such steps. It numbers them in turn.
    TurnedDown(Vec<(Arc<Step>, Verdict)>),
    /// Read the ledger once it has all that is logged so far, and pass the result to `handle_looked_up`.
    LookUp(Lookup),
    /// An answer that isn't final.
    Tell(T, Answer),
    /// The `seq`s of these changes are used up. Answer each as a repeat.
    Repeat(SmallVec<[T; 1]>, Arc<Step>),
    /// An earlier copy of the edit has this position.
    EditRepeats(EditId, Position),
}

/// The shards' answers to a trial.
pub struct Answered {
    /// The cut that it was put on top of.
    pub position: Position,
    /// For a dry run, each switch's `seq` there.
    pub seqs: Vec<Seq>,
    /// A failure's text is for the user.
    pub parts: Result<Vec<Tried>, String>,
}

impl<T> Asker<T> {
    pub fn tags(&self) -> &[T] {
        match self {
            Asker::Changes(tags) => tags,
            Asker::Edit(_) => &[],
        }
    }
}

impl<T> View<'_, T> {
    /// The last position given out.
    pub(crate) fn last(&self) -> Position {
        self.sequencer.position()
    }

    pub(crate) fn placed_seq(&self, switch: SwitchId) -> Seq {
        self.sequencer.placed_seq(switch)
    }

    pub(crate) fn spots(&self) -> Spots {
        self.blind.spots(self.sequencer, self.network)
    }

    /// For a step that leaves this network, those that it adds too.
    pub(crate) fn spots_with(&self, edited: &Network) -> Spots {
        let mut spots = self.spots();
        if !std::ptr::eq(edited, &**self.network) {
            spots.0.append(&mut self.blind.spots(self.sequencer, edited).0);
        }
        spots
    }

    /// What the waivers in force add to the step's `expect`.
    pub(crate) fn waived_for(&self, step: &Step) -> Vec<Expect> {
        (self.waivers_of)(step).into_iter().map(|waiver| waiver.expect.clone()).collect()
    }
}
