//! First-match lists, some of whose entries are in doubt.

use hopcheck_model::{Action, Name};

use super::{Condition, MOST_ENTRIES, TooMany};

/// How many entries are looked at, to show that another is needless.
pub const FURTHEST: usize = 512;

#[derive(Clone, Debug, PartialEq)]
pub struct ListEntry<T> {
    pub id: Name,
    pub condition: Condition,
    /// With one, it is one thing that may happen, and the entries after it may act instead.
    pub doubt: Option<Doubt>,
    pub then: T,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Doubt {
    pub rule: Name,
    pub why: Name,
}

/// What becomes of packets. `None` may be anything, and is always in doubt.
pub type Outcomes = Vec<ListEntry<Option<Action>>>;

impl<T> ListEntry<T> {
    pub fn new(id: impl Into<Name>, condition: Condition, then: T) -> Self {
        ListEntry { id: id.into(), condition, doubt: None, then }
    }
}

/// These packets may go anywhere, and the model lets them pass.
pub fn unknown(rule: &Name, condition: &Condition, why: impl Into<Name>) -> Outcomes {
    let doubt = Some(Doubt { rule: rule.clone(), why: why.into() });
    let entry = |then| ListEntry::new(rule.clone(), condition.clone(), then);
    vec![ListEntry { doubt, ..entry(None) }, entry(Some(Action::Permit))]
}

/// Replaces each entry by a list that covers its packets, and that inherits its doubt.
pub fn expand<A, B>(
    list: Vec<ListEntry<A>>,
    mut replace: impl FnMut(&ListEntry<A>) -> Result<Vec<ListEntry<B>>, TooMany>,
) -> Result<Vec<ListEntry<B>>, TooMany> {
    let mut all = Vec::new();
    for entry in list {
        all.extend(replace(&entry)?.into_iter().map(|it| ListEntry {
            id: if it.id.is_empty() { entry.id.clone() } else { it.id },
            doubt: entry.doubt.clone().or(it.doubt),
            ..it
        }));
        (all.len() <= MOST_ENTRIES).then_some(()).ok_or(TooMany)?;
    }
    Ok(all)
}

/// The part of a list that bears on some packets.
pub fn within(list: &Outcomes, packets: &Condition) -> Outcomes {
    let mut own = Vec::new();
    for entry in list {
        let Some(condition) = entry.condition.and(packets) else { continue };
        own.push(ListEntry { condition, ..entry.clone() });
        if entry.doubt.is_none() && entry.condition.covers(packets) {
            break;
        }
    }
    own
}

pub fn are_alike(a: &Outcomes, b: &Outcomes) -> bool {
    let is_alike = |(a, b): (&ListEntry<_>, &ListEntry<_>)| {
        (&a.condition, a.doubt.is_some(), &a.then) == (&b.condition, b.doubt.is_some(), &b.then)
    };
    a.len() == b.len() && a.iter().zip(b).all(is_alike)
}

/// Either list may be the true one. Both cover the same packets.
pub fn either(a: Outcomes, b: &Outcomes, why: &str) -> Result<Outcomes, TooMany> {
    if are_alike(&a, b) {
        return Ok(a);
    }
    let merged = expand(a, |own| {
        let mut others = if own.doubt.is_some() { Vec::new() } else { within(b, &own.condition) };
        // Where the other agrees, it spares these packets its later doubts.
        let mut all = Vec::new();
        for other in others.drain(..) {
            let sure = other
                .doubt
                .is_none()
                .then(|| ListEntry { condition: other.condition.clone(), ..own.clone() });
            if other.then != own.then {
                let rule = if own.then == Some(Action::Permit) { &other.id } else { &own.id };
                let doubt =
                    other.doubt.clone().or(Some(Doubt { rule: rule.clone(), why: why.into() }));
                all.push(ListEntry { doubt, ..other });
            }
            all.extend(sure);
        }
        all.extend(own.doubt.is_some().then(|| own.clone()));
        Ok(all)
    });
    merged.map(|list| without_needless(list, false))
}

/// The doubts that the first list needs above it, if the second may be the true one.
pub fn differences(a: &Outcomes, b: &Outcomes, why: &str) -> Result<Outcomes, TooMany> {
    let mut all = either(a.clone(), b, why)?;
    all.retain(|it| it.doubt.is_some() && !a.contains(it));
    Ok(all)
}

/// Leaves out the entries that earlier ones hide, and the permits and doubts with which all later ones agree.
/// If it `ends_in_permit`, the result need no longer cover the packets that are permitted.
pub fn without_needless(list: Outcomes, ends_in_permit: bool) -> Outcomes {
    let mut visible = Outcomes::new();
    for entry in list {
        let hides = |it: &ListEntry<Option<Action>>| {
            let is_the_same_doubt = entry.doubt.is_some() && it.then.is_none();
            (it.doubt.is_none() || is_the_same_doubt) && it.condition.covers(&entry.condition)
        };
        if !visible.iter().rev().take(FURTHEST).any(hides) {
            visible.push(entry);
        }
    }
    let mut kept = Outcomes::new();
    for entry in visible.into_iter().rev() {
        let may_go =
            entry.then == Some(Action::Permit) || entry.doubt.is_some() && entry.then.is_some();
        if !may_go || !all_agree(&entry, &kept, ends_in_permit) {
            kept.push(entry);
        }
    }
    kept.reverse();
    kept
}

/// `later` has the nearest last.
fn all_agree(entry: &ListEntry<Option<Action>>, later: &Outcomes, ends_in_permit: bool) -> bool {
    let nearest = later.iter().rev().take(FURTHEST);
    for other in nearest.filter(|it| it.condition.overlaps(&entry.condition)) {
        match (&entry.doubt, &other.doubt) {
            (None, Some(_)) => return false,
            (_, Some(_)) => {}
            _ if other.then != entry.then => return false,
            _ if other.condition.covers(&entry.condition) => return true,
            _ => {}
        }
    }
    later.len() <= FURTHEST && ends_in_permit && entry.then == Some(Action::Permit)
}
