//! A plan as users get it, with changes named by their lines.

use foldhash::HashMap;
use hopcheck_model::json::Json;
use hopcheck_model::{
    Change, Judgement, Meta, Network, Position, Reason, Seq, SwitchId, Targets, Verdict,
};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::{Plan, Stuck, Tables};

/// Past this many judgements, the search through one part of the changes gives up.
pub const DEFAULT_EFFORT: u64 = 200_000;

/// The input's changes, and the line that each is on.
pub struct Wanted {
    pub changes: Vec<Change>,
    pub lines: Vec<u64>,
}

/// A plan, or one reason why there is none. Its JSON is the documented format.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    pub plan: Conclusion,
    /// In order, with `seq` and `after`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<Vec<Box<RawValue>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rounds: Option<Vec<Vec<u64>>>,
    /// Whether it is proved that no plan has fewer rounds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fewest: Option<bool>,
    /// Of all the changes as one step, or of the first that rests on a blind switch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    /// The longest safe start that was found, and each change that could come next.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub done: Option<Vec<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub blocked: Option<Vec<Blocked>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    Found,
    UnsafeEnd,
    NoneExists,
    GaveUp,
    /// It would rest on a switch whose tables aren't known.
    #[default]
    Unknown,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Blocked {
    pub line: u64,
    pub verdict: Verdict,
}

impl Report {
    /// For the verdict of a dry run, if that rests on a blind switch or a pending change. The changes get one as a single
    /// step, and then one each in the plan's order, since they may make a detour that the end doesn't show.
    pub fn of_blind_spot(verdict: Verdict) -> Option<Self> {
        let is_blind =
            matches!(verdict.unknown_reason(), Some(Reason::BlindSpot | Reason::Pending));
        let verdict = Some(Verdict { switch: None, seq: None, meta: None, ..verdict });
        is_blind.then(|| Report { plan: Conclusion::Unknown, verdict, ..Report::default() })
    }
}

impl Wanted {
    pub fn new(read: Vec<(Change, u64)>) -> Self {
        // Where `seq` is given, it says in which order a switch's changes are meant. A line without
        // one follows its switch's line before it.
        let mut last = HashMap::default();
        let mut rank = |Change { switch, seq, .. }: &Change| {
            let last = last.entry(*switch).or_default();
            *last = if *seq == Seq(0) { *last } else { *seq };
            *last
        };
        let mut ranked = Vec::from_iter(read.into_iter().map(|it| (rank(&it.0), it)));
        ranked.sort_by_key(|(rank, _)| *rank);
        let (changes, lines) = ranked.into_iter().map(|(_, it)| it).unzip();
        Self { changes, lines }
    }

    /// The changes with the `seq`s that they would get in this order, and with each `after` that names
    /// some of them put in those terms. So no `after` can come to name a change by accident.
    fn renumbered(&self, last_seq: &impl Fn(SwitchId) -> Seq) -> Vec<Change> {
        let (mut changes, mut given) = (self.changes.clone(), HashMap::<_, Vec<Seq>>::default());
        for change in &mut changes {
            let (given, last) = (given.entry(change.switch).or_default(), last_seq(change.switch));
            let implied = given.last().unwrap_or(&last).next();
            given.push(if change.seq == Seq(0) { implied } else { change.seq });
            change.seq = Seq(last.0 + given.len() as u64);
        }
        given.values_mut().for_each(|all| all.sort_unstable());
        for (switch, seq) in changes.iter_mut().flat_map(|it| &mut it.after) {
            let Some(given) = given.get(switch) else { continue };
            let named = given.partition_point(|own| own <= seq);
            let own = Seq(last_seq(*switch).0 + named as u64);
            if given.last() < Some(seq) {
                *seq = own.max(*seq);
            } else if named > 0 {
                *seq = own;
            }
        }
        changes
    }

    /// Plans on tables whose rewrites have these `targets`, and numbers on from each `last_seq`. The
    /// error is for the user.
    pub fn plan(
        &self,
        tables: &mut dyn Tables,
        (network, targets): (&Network, Targets),
        effort: u64,
        last_seq: impl Fn(SwitchId) -> Seq,
    ) -> Result<Vec<Report>, String> {
        let wanted = self.renumbered(&last_seq);
        let (rounds, fewest) = match crate::plan(tables, targets.clone(), &wanted, effort) {
            Plan::Found { rounds, fewest } => (rounds, fewest),
            Plan::BadEnd(judgement) => {
                let verdict = Some(unplaced(judgement));
                return Ok(vec![Report {
                    plan: Conclusion::UnsafeEnd,
                    verdict,
                    ..Report::default()
                }]);
            }
            Plan::Circular(changes) => {
                return Err(format!(
                    "the changes on lines {} wait for each other; remove one of their `after` entries",
                    list(&self.lines_of(&changes))
                ));
            }
            Plan::Stuck(parts) => {
                return Ok(parts.into_iter().map(|it| self.explain(it, network)).collect());
            }
        };
        let mut changes = Vec::new();
        let numbered = crate::number(targets, &wanted, &rounds, last_seq);
        for (round, number) in numbered.into_iter().zip(1..) {
            let meta = Meta::parse(&format!(r#"{{"round":{number}}}"#)).expect("it is JSON");
            for mut change in round {
                change.meta.get_or_insert_with(|| meta.clone());
                changes
                    .push(to_raw_value(&Json(network, &change)).expect("a change is plain data"));
            }
        }
        Ok(vec![Report {
            plan: Conclusion::Found,
            changes: Some(changes),
            rounds: Some(rounds.iter().map(|round| self.lines_of(round)).collect()),
            fewest: Some(fewest),
            ..Report::default()
        }])
    }

    fn explain(&self, part: Stuck, network: &Network) -> Report {
        let blocked = part.blocked.into_iter().map(|(index, judgement)| {
            let switch = Some(network.switch_name(self.changes[index].switch).clone());
            Blocked { line: self.lines[index], verdict: Verdict { switch, ..unplaced(judgement) } }
        });
        Report {
            plan: if part.none_exists { Conclusion::NoneExists } else { Conclusion::GaveUp },
            done: Some(self.lines_of(&part.done)),
            blocked: Some(blocked.collect()),
            ..Report::default()
        }
    }

    fn lines_of(&self, changes: &[usize]) -> Vec<u64> {
        changes.iter().map(|&index| self.lines[index]).collect()
    }
}

/// Line numbers, for people.
pub fn list(lines: &[u64]) -> String {
    const SHOWN: usize = 20;
    let shown: Vec<String> = lines.iter().take(SHOWN).map(u64::to_string).collect();
    match lines.len() - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

fn unplaced(judgement: Judgement) -> Verdict {
    Verdict { position: None, ..Verdict::of_step(Position(0), judgement) }
}
