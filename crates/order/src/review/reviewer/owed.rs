//! Lets reviews go on past the steps whose verdicts are owed.
//!
//! Such a step has yet to be weighed, so the shards keep their past from there on. Nothing is said of it before
//! its verdict is stored, but what a pass has found about other steps doesn't wait for that.

use hopcheck_model::Position;

use super::Reviewer;
use super::passes::{Lane, Pass};
use crate::review::{Review, Task};

impl Reviewer {
    /// The stored mark has passed a stamped step that has no verdict.
    pub fn handle_owed(&mut self, position: Position) {
        // An earlier leader lets the past of such a step go only if no report can bear on it.
        if self.memory.floor.is_none_or(|floor| floor > position) {
            self.last_unstamped = self.last_unstamped.max(position.next());
        } else {
            self.owed.insert(position);
        }
    }

    /// That step's verdict is stored.
    pub fn handle_settled(&mut self, position: Position) {
        self.owed.remove(&position);
    }

    /// Moves what the passes have found about owed steps to passes that hold no lane.
    pub(super) fn set_owed_aside(&mut self) {
        let mut aside = Vec::new();
        for pass in self.passes.iter_mut().filter(|it| it.lane != Lane::Owed) {
            let Some(found) = &mut pass.reply else { continue };
            let is_owed = |position: &Position| self.owed.contains(position);
            match &pass.review.task {
                Task::Rewind { again, is_quick, .. } if !again.iter().any(is_owed) => {
                    let own = Vec::from_iter(found.extract_if(.., |it| is_owed(&it.position)));
                    if own.is_empty() {
                        continue;
                    }
                    let (late, again, searched, fresh) = Default::default();
                    let task = Task::Rewind { late, again, searched, fresh, is_quick: *is_quick };
                    let (told, trails) = Default::default();
                    aside.push(Pass {
                        lane: Lane::Owed,
                        review: Review { task, told, trails, ..pass.review.clone() },
                        silences: pass.silences.clone(),
                        reply: Some(own),
                        ..*pass
                    });
                }
                Task::Audit { touched, .. }
                    if touched.iter().chain(found.iter().map(|it| &it.position)).any(is_owed) =>
                {
                    pass.lane = Lane::Owed;
                }
                _ => {}
            }
        }
        self.passes.append(&mut aside);
    }
}
