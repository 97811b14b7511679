//! Gives a history the past of tables that its shard has only now begun to mirror.
//!
//! A rewrite may turn out to have been installed before earlier steps. To take those back, the history
//! needs the ones that wrote to its target, each with the target's rules that it replaced.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopcheck_engine::{Engine, Spread};
use hopcheck_model::{
    Change, Filter, Name, Op, Position, Prefix, Seq, Step, SwitchId, Tables, Target, Targets,
    VrfId, Written,
};
use hopcheck_order::Stamp;

use crate::gather::group_used_by;
use crate::history::{Addition, History};

/// The steps since a history begins that may bear on some targets, and the rules that those write.
#[derive(Default)]
pub struct Backfill {
    steps: Vec<(Position, Arc<Step>, Option<Stamp>)>,
    switches: HashMap<SwitchId, Switch>,
}

#[derive(Default)]
struct Switch {
    is_cleared: bool,
    written_routes: HashSet<(VrfId, Prefix)>,
    /// Its rules for the targets, at least those that a step writes.
    tables: Tables,
    /// Those that any of its rules for the targets has used so far.
    used_groups: HashSet<Name>,
}

impl Backfill {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// In position order.
    pub fn push(&mut self, position: Position, step: Arc<Step>, stamp: Option<Stamp>) {
        for (switch, op) in step.ops() {
            let own = self.switches.entry(switch).or_default();
            own.is_cleared |= *op == Op::Clear;
            own.written_routes.extend(op.route());
        }
        self.steps.push((position, step, stamp));
    }

    /// Once it has the steps, give it the targets' rules from before the first.
    pub fn load(&mut self, switch: SwitchId, op: &Op) {
        let Some(own) = self.switches.get_mut(&switch) else { return };
        own.used_groups.extend(group_used_by(op).cloned());
        if own.is_cleared || op.route().is_none_or(|it| own.written_routes.contains(&it)) {
            own.tables.apply(op);
        }
    }
}

impl Switch {
    /// The rules for the targets that stand where an operation writes.
    fn restoring(&self, op: &Op, targets: &Targets) -> Vec<Op> {
        let Tables { routes, filters, .. } = &self.tables;
        match op.written() {
            None => self.tables.to_ops(),
            Some(Written::Route(vrf, dst)) if targets.touches(Target { vrf: Some(vrf), dst }) => {
                let set = |action| Op::SetRoute { vrf, dst, action };
                vec![routes.get(&(vrf, dst)).cloned().map_or(Op::DeleteRoute { vrf, dst }, set)]
            }
            Some(Written::Filter(id)) => {
                Vec::from_iter(filters.get(id).cloned().map(Op::SetFilter))
            }
            Some(_) => Vec::new(),
        }
    }

    fn apply(&mut self, op: &Op, targets: &Targets) {
        let delete = |filter: &Filter| Op::DeleteFilter { id: filter.id.clone() };
        match op {
            _ if targets.has_rule(op) => {
                self.used_groups.extend(group_used_by(op).cloned());
                self.tables.apply(op);
            }
            Op::SetFilter(filter) => self.tables.apply(&delete(filter)),
            Op::Clear | Op::DeleteRoute { .. } | Op::DeleteFilter { .. } => self.tables.apply(op),
            _ => {}
        }
    }
}

impl History {
    /// The engine has the present tables of the targets. Returns the further ones that it lacks for their
    /// past rewrites.
    pub fn backfill(&mut self, engine: &Engine, targets: &Targets, backfill: Backfill) -> Targets {
        let Backfill { steps, mut switches } = backfill;
        let (mut additions, mut lacking) = (Vec::new(), Targets::default());
        for (position, step, stamp) in steps {
            let undone = step.changes.iter().map(|change| {
                let ops = change.ops.iter();
                let ops = ops.flat_map(|op| switches[&change.switch].restoring(op, targets));
                Change::new(change.switch, Seq(0), ops.collect())
            });
            let undo = Step { changes: undone.collect(), ..Step::default() };
            let (mut matters, mut spread) = (undo.ops().next().is_some(), Spread::Rules);
            for (switch, op) in step.ops() {
                let own = switches.get_mut(&switch).expect("it came with its step");
                own.apply(op, targets);
                match op.written() {
                    Some(Written::Group(id)) if own.used_groups.contains(id) => {
                        (matters, spread) = (true, Spread::Switches);
                    }
                    Some(Written::Route(..) | Written::Group(_)) => {}
                    // It may have been idle only for lack of those tables.
                    _ => matters = true,
                }
            }
            if matters || !step.edits.is_empty() {
                lacking
                    .extend(engine.lacks_for(&step).iter().chain(engine.lacks_for(&undo).iter()));
                additions.push(Addition { position, stamp, step, undo, spread });
            }
        }
        self.add(additions);
        lacking
    }
}
