//! The members and groups of action profiles, as entries of a table that has the profile's id.
//!
//! They aren't modelled. The mirror keeps them to know when an entry that names one changes.

use crate::p4::{Action, Entity, Param, TableAction};
use crate::pipeline::EntryKey;

/// What an entry's key or a parameter holds to name a member.
fn member(id: u32) -> Vec<u8> {
    format!("member {id}").into()
}

fn group(id: u32) -> Vec<u8> {
    format!("group {id}").into()
}

pub fn named_by(action: &TableAction) -> Option<Vec<u8>> {
    action.member_id.map(member).or(action.group_id.map(group))
}

/// A group's action has its members for parameters.
pub fn entry_of(entity: Entity) -> Option<(EntryKey, TableAction)> {
    if let Some(it) = entity.profile_member {
        return Some((EntryKey::exact(it.profile_id, 0, member(it.member_id)), it.action.into()));
    }
    let it = entity.profile_group?;
    let params = it.members.iter().map(|it| Param { param_id: it.id, value: member(it.id) });
    let action = Action { action_id: 0, params: params.collect() };
    Some((EntryKey::exact(it.profile_id, 0, group(it.group_id)), Some(action).into()))
}
