//! Marks of the DSCP at edge ports, laid over a finished case.

use hopcheck_model::{Action, Change, Fields, Filter, Interval, Match, Op, Rewrite, Seq, Stage};
use hopcheck_model::{Network, SwitchId};

use super::Draw;
use crate::Case;

const MARK: u8 = 46;

impl Draw {
    /// The case's own filters stop reading the DSCP. Marks, and now and then a reader, come and go.
    pub(super) fn add_marks(&mut self, case: &mut Case) {
        let steps = case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes);
        for op in case.base.iter_mut().chain(steps).flat_map(|change| &mut change.ops) {
            if let Op::SetFilter(filter) = op {
                let matching = Match { dscp: Match::ANY.dscp, ..filter.matching };
                *op = Op::SetFilter(Filter { matching, ..Filter::clone(filter) }.into());
            }
        }
        for (id, switch) in case.network.switches() {
            if switch.edge_ports().next().is_some() && self.chance(0.4) {
                case.base.push(Change::new(id, Seq(0), vec![self.mark(&case.network, id)]));
            }
        }
        let mut readers = Vec::new();
        for change in case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes) {
            match self.below(20) {
                _ if readers.contains(&change.switch) => {
                    readers.retain(|&it| it != change.switch);
                    change.ops.push(Op::DeleteFilter { id: "reader".into() });
                }
                0 if case.network.has_switch(change.switch) => {
                    change.ops.push(self.mark(&case.network, change.switch));
                }
                1 | 2 => change.ops.push(Op::DeleteFilter { id: "mark".into() }),
                3 if self.chance(0.3) => {
                    readers.push(change.switch);
                    change.ops.push(reader());
                }
                _ => {}
            }
        }
    }

    /// A few are for links too, or for every port.
    fn mark(&mut self, network: &Network, id: SwitchId) -> Op {
        let switch = network.switch(id);
        let ports = match self.below(30) {
            0 => None,
            1 => Some(switch.ports.keys().collect()),
            _ => Some(switch.edge_ports().collect()),
        };
        let to = self.one_of(&self.destinations.clone());
        let sip = Match { proto: Interval::only(17), dport: Interval::only(5060), ..Match::ANY };
        let near = Match { dst: Some(to.prefix.into()), ..Match::ANY };
        let matching = self.one_of(&[Match::ANY, sip, near]);
        let set = Fields { dscp: Some(MARK), ..Fields::default() };
        let action = Action::Rewrite(Rewrite { set, ..Rewrite::default() }.into());
        let (id, stage, priority) = ("mark".into(), Stage::In, self.one_of(&[-1, 2, i64::MAX]));
        Op::SetFilter(Filter { id, stage, priority, ports, matching, action }.into())
    }
}

fn reader() -> Op {
    let matching = Match { dscp: Interval::only(MARK.into()), ..Match::ANY };
    let (id, stage, action) = ("reader".into(), Stage::In, Action::Discard);
    Op::SetFilter(Filter { id, stage, priority: 1, ports: None, matching, action }.into())
}
