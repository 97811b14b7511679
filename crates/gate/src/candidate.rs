//! A step that waits to be judged.

use std::sync::Arc;

use hopcheck_model::{Change, Position, Seq, Step, SwitchId, UnknownPorts};

use crate::edit::Edit;
use crate::numbering::Turn;
use crate::{Asker, KeyedLine, Moment, View};

pub struct Candidate<T> {
    pub step: Arc<Step>,
    pub asker: Asker<T>,
    /// The client's key, which is the same in each copy.
    pub attempt: u64,
    /// Set if that is a user's.
    pub keyed: Option<KeyedLine>,
    /// Its ports that neither the network nor the tables know, once those have been read.
    pub unknown_ports: Option<Box<UnknownPorts>>,
    /// Counts the candidates in the order that they came.
    pub arrival: u64,
    /// The last position that had been given out when it came.
    pub came_at: Position,
    pub asked: Moment,
    pub edit: Option<Box<Edit>>,
    /// Set if the gate gives its changes their `seq`s.
    pub turn: Option<Turn>,
    /// It is judged in full in the line, and not just screened for one unexpected finding.
    pub is_thorough: bool,
    /// If it is slow, it leaves the line. Only once, so that it can't starve.
    pub may_be_left: bool,
    /// It joined the line while a stalled switch stood in its way.
    pub is_walked: bool,
}

impl<T> Candidate<T> {
    pub fn changes(&self) -> &[Change] {
        &self.step.changes
    }

    pub fn seqs(&self) -> impl Iterator<Item = (SwitchId, Seq)> + use<'_, T> {
        self.changes().iter().map(|change| (change.switch, change.seq))
    }

    /// False if a waiver that concerns it has come or gone since it joined the line.
    pub fn has_current_waivers(&self, view: &View<T>) -> bool {
        let waived = self.edit.as_ref().map_or(&self.step.expect, |edit| &edit.waived);
        view.waived_for(&self.step) == *waived
    }

    /// The blind switches that it would make known. An unnumbered change is no missing report, though
    /// it takes that report's `seq`.
    pub fn revealed(&self, view: &View<T>) -> Vec<SwitchId> {
        view.blind
            .revealed_by(self.changes().iter().filter(|it| self.turn.is_none() || it.may_skip()))
    }

    /// For its last try, which nothing overtakes.
    pub fn made_thorough(self) -> Self {
        Self { is_thorough: true, may_be_left: false, ..self }
    }
}
