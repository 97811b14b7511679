//! The unmodelled rules that stand, kept up with a ledger, each with when it was first seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_ledger::{Base, Error, Ledger};
use hopcheck_model::{Name, Op, Position, Scope, Step, SwitchId, Unmodelled};

use crate::Proposed;
use crate::following::{can_follow, follow};

type Rules = BTreeMap<SwitchId, BTreeMap<Name, Arc<Unmodelled>>>;

#[derive(Clone)]
pub struct UnmodelledIndex {
    base: Base,
    position: Position,
    rules: Rules,
    /// Those for broken premises, as they were when the routes were last read.
    outdated: Rules,
    routes_read: Position,
    /// By the names of the switches, in the order of the rules' ids.
    pub standing: BTreeMap<Name, Vec<Standing>>,
}

#[derive(Clone)]
pub struct Standing {
    pub rule: Arc<Unmodelled>,
    pub since_ms: u64,
    /// It was there at the first reading, so it may be older.
    pub is_inherited: bool,
}

impl UnmodelledIndex {
    /// Where the tables were read.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether the routes are worth reading, if the shards know of so many switches with such rules.
    /// They don't say whether a switch's are declared, or stand for broken premises.
    pub fn may_lack_outdated(&self, switches: u64) -> bool {
        self.routes_read != self.position && (switches > 0 || !self.outdated.is_empty())
    }

    /// It blocks on files. Without `reads_routes`, the broken premises are taken to be as they were.
    pub fn of(
        ledger: &Ledger,
        (old, reads_routes): (Option<&Self>, bool),
        now_ms: u64,
    ) -> Result<Self, Error> {
        let head = ledger.head();
        if head.is_loading() {
            return Err(Error::Loading);
        }
        let mut rules = Rules::new();
        if let Some(old) = old.filter(|it| can_follow(ledger, &head, it.base, it.position)) {
            rules.clone_from(&old.rules);
            follow(ledger, (old.position, head.position), |_, step| {
                step.ops().for_each(|(switch, op)| apply(&mut rules, switch, op));
            })?;
        } else {
            for part in ledger.tables(&Scope::default(), head.position)? {
                part?.for_each(|switch, op| apply(&mut rules, switch, op));
            }
        }
        let network = head.setup.ok_or(Error::NoNetwork)?.network;
        rules.retain(|_, own| !own.is_empty());
        let by_id = |it: Unmodelled| (it.id.clone(), Arc::new(it));
        let kept = old.filter(|it| !reads_routes && it.base == head.base);
        let routes_read = kept.map_or(head.position, |it| it.routes_read);
        let outdated = match kept {
            Some(old) => old.outdated.clone(),
            None => (crate::outdated(
                &Proposed::new(ledger, head.position, &Step::default()),
                &Scope::everything(),
            )?
            .into_iter())
            .map(|(switch, own)| (switch, own.into_iter().map(by_id).collect()))
            .collect(),
        };
        let mut all = rules.clone();
        outdated
            .iter()
            .for_each(|(&switch, own)| all.entry(switch).or_default().extend(own.clone()));
        // A removed switch keeps its tables, and has them again if it is added back.
        let standing = all.iter().filter(|it| network.has_switch(*it.0)).map(|(&switch, own)| {
            let name = network.switch_name(switch);
            let earlier = old.and_then(|it| it.standing.get(name)).map_or(&[][..], |it| it);
            let dated = own.values().map(|rule| {
                let at = earlier.binary_search_by_key(&&rule.id, |it| &it.rule.id);
                let (since_ms, is_inherited) = at.map_or((now_ms, old.is_none()), |at| {
                    (earlier[at].since_ms.min(now_ms), earlier[at].is_inherited)
                });
                Standing { rule: rule.clone(), since_ms, is_inherited }
            });
            (name.clone(), dated.collect())
        });
        let standing = standing.collect();
        Ok(Self {
            base: head.base,
            position: head.position,
            rules,
            outdated,
            routes_read,
            standing,
        })
    }
}

fn apply(rules: &mut Rules, switch: SwitchId, op: &Op) {
    match op {
        Op::SetUnmodelled(rule) => {
            rules.entry(switch).or_default().insert(rule.id.clone(), rule.clone());
        }
        Op::DeleteUnmodelled { id } => _ = rules.get_mut(&switch).map(|own| own.remove(id)),
        Op::Clear => _ = rules.remove(&switch),
        _ => {}
    }
}
