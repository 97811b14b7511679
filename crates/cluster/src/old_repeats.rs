//! Answers reports whose `seq`s were used before the retained history.
//!
//! With no digest, a repeat can't be told from the report of a switch that has started its numbers
//! afresh. But if the tables already are as it leaves them, the log lacks nothing either way.

use foldhash::{HashMap, HashSet};
use hopcheck_gate::FORGOTTEN;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Change, KeyRange, Op, Reason, SwitchId, Tables, Verdict};

use crate::message::Answer;

const AGREES: &str = "this seq was used up so long ago that its verdict is no longer retained, but \
                      the tables already are as this change leaves them";

/// One for each change. All share one reading of the tables.
pub fn answers(ledger: &Ledger, changes: &[&Change]) -> Result<Vec<Answer>, Error> {
    let ops = || changes.iter().flat_map(|it| it.ops.iter().map(|op| (it.switch, op)));
    let written = HashSet::from_iter(ops().map(|(switch, op)| (switch, op.written())));
    let range = |(_, op): (_, &Op)| match op {
        Op::Clear => Some(KeyRange::ALL),
        op => op.route().map(|(vrf, dst)| KeyRange::of(vrf, dst)),
    };
    let mut tables = HashMap::<SwitchId, Tables>::default();
    let position = ledger.progress().borrow().position;
    for rules in ledger.tables(&ops().filter_map(range).collect(), position)? {
        rules?.for_each(|switch, op| {
            if written.contains(&(switch, None)) || written.contains(&(switch, op.written())) {
                tables.entry(switch).or_default().apply(op);
            }
        });
    }
    let rules = Vec::from_iter(tables.iter().map(|(&switch, it)| (switch, it.to_ops())));
    let by_key: HashMap<_, _> = (rules.iter())
        .flat_map(|(switch, ops)| ops.iter().map(|op| ((*switch, op.written()), op)))
        .collect();
    let answer = |change: &&Change| {
        let before: Tables = if change.ops.contains(&Op::Clear) {
            tables.get(&change.switch).cloned().unwrap_or_default()
        } else {
            change
                .ops
                .iter()
                .filter_map(|op| by_key.get(&(change.switch, op.written())).copied())
                .collect()
        };
        let mut after = before.clone();
        change.ops.iter().for_each(|op| after.apply(op));
        if after != before {
            return Answer::Refused(FORGOTTEN.into());
        }
        let (reason, detail) = (Some(Reason::NotRetained.to_string()), Some(AGREES.into()));
        Answer::Judged(Verdict { reason, detail, ..Verdict::default() }.into())
    };
    Ok(changes.iter().map(answer).collect())
}
