//! A switch's P4Info joined with the mapping: what each id in a table entry means.

use std::collections::{BTreeMap, BTreeSet};

use crate::mapping::{Effect, HeaderField, Mapping, Reference, TableKind};
use crate::p4::{self, FieldInfo, FieldMatch, Preamble, TableEntry, trimmed};
use crate::profiles;

const NO_ACTION: &str = "NoAction";

#[derive(Default)]
pub struct Pipeline {
    pub tables: BTreeMap<u32, Table>,
    /// The ids of its action profiles.
    pub profiles: BTreeSet<u32>,
    actions: BTreeMap<u32, ActionType>,
    /// By name and by alias.
    table_ids: BTreeMap<String, u32>,
    pub header_fields: BTreeMap<String, HeaderField>,
}

pub struct Table {
    pub name: String,
    /// `None` if the mapping doesn't have it.
    pub kind: Option<TableKind>,
    /// In the order of their ids.
    pub fields: Vec<FieldInfo>,
    fixed_default: Option<p4::Action>,
}

struct ActionType {
    name: String,
    full_name: String,
    effect: Option<Effect>,
    params: Vec<FieldInfo>,
}

/// What tells a table entry from the others. Two spellings of one entry have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryKey {
    pub table: u32,
    pub is_default: bool,
    pub priority: i32,
    pub matches: Vec<FieldMatch>,
}

/// Why something is unmodelled, for people.
pub type Unknown = String;

impl Pipeline {
    pub fn new(info: p4::P4Info, mapping: &Mapping) -> Self {
        fn meaning<T: Clone>(all: &BTreeMap<String, T>, of: &Preamble) -> Option<T> {
            all.get(&of.name).or_else(|| all.get(&of.alias)).cloned()
        }
        let short_name = |it: Preamble| if it.alias.is_empty() { it.name } else { it.alias };
        let mut pipeline = Self { header_fields: mapping.fields.clone(), ..Self::default() };
        for table in info.tables {
            let (preamble, mut fields) = (table.preamble.unwrap_or_default(), table.match_fields);
            fields.sort_by_key(|it| it.id);
            let (id, kind) = (preamble.id, meaning(&mapping.tables, &preamble));
            pipeline.table_ids.extend([(preamble.name.clone(), id), (preamble.alias.clone(), id)]);
            pipeline.profiles.extend(Some(table.implementation_id).filter(|&it| it != 0));
            let action_id = table.const_default_action_id;
            let fixed_default = (action_id != 0).then(|| p4::Action {
                action_id,
                ..table.initial_default_action.unwrap_or_default()
            });
            let table = Table { name: short_name(preamble), kind, fields, fixed_default };
            pipeline.tables.insert(id, table);
        }
        for p4::ActionInfo { preamble, params } in info.actions {
            let preamble = preamble.unwrap_or_default();
            let built_in = (preamble.name == NO_ACTION).then_some(Effect::Permit);
            let (id, effect) = (preamble.id, meaning(&mapping.actions, &preamble).or(built_in));
            let (full_name, name) = (preamble.name.clone(), short_name(preamble));
            pipeline.actions.insert(id, ActionType { name, full_name, effect, params });
        }
        pipeline
    }

    pub fn kind_of(&self, key: &EntryKey) -> Option<&TableKind> {
        match self.tables.get(&key.table) {
            Some(table) => table.kind.as_ref(),
            None => self.profiles.contains(&key.table).then_some(&TableKind::NextHops),
        }
    }

    /// The default actions that the program fixes, where the mapping doesn't say what a miss does.
    pub fn fixed_defaults(&self) -> impl Iterator<Item = (EntryKey, p4::Action)> {
        self.tables.iter().filter(|(_, table)| table.decides_paths()).filter_map(|(&id, table)| {
            let action = table.fixed_default.clone()?;
            let acts =
                self.actions.get(&action.action_id).is_none_or(|it| it.full_name != NO_ACTION);
            acts.then(|| (EntryKey::default_of(id), action))
        })
    }

    /// The tables whose default action the mapping can't vouch for.
    pub fn with_open_defaults(&self) -> impl Iterator<Item = u32> {
        let is_open = |table: &Table| {
            table.kind.is_none() || table.decides_paths() && table.fixed_default.is_none()
        };
        self.tables.iter().filter(move |(_, table)| is_open(table)).map(|(&id, _)| id)
    }

    pub fn effect_of(&self, action: &p4::Action) -> Option<&Effect> {
        self.actions.get(&action.action_id)?.effect.as_ref()
    }

    /// A table of filters may list actions that are a `deny` there.
    pub fn effect_in(&self, table: u32, action: &p4::Action) -> Option<&Effect> {
        let ActionType { name, full_name, effect, .. } = self.actions.get(&action.action_id)?;
        match &self.tables.get(&table)?.kind {
            Some(TableKind::Filters { denies, .. })
                if denies.contains(name) || denies.contains(full_name) =>
            {
                Some(&Effect::Deny)
            }
            _ => effect.as_ref(),
        }
    }

    pub fn unknown_action(&self, action: &p4::Action) -> Unknown {
        match self.actions.get(&action.action_id) {
            Some(known) => format!("the action {}", known.name),
            None => format!("the action with the id {}", action.action_id),
        }
    }

    /// The name of a port or a VRF that a parameter has.
    pub fn text_of(&self, action: &p4::Action, param: &str) -> Result<String, Unknown> {
        let (info, value) = self.param(action, param).ok_or_else(|| self.unknown_action(action))?;
        Ok(text(value, info))
    }

    pub fn param<'a>(&self, action: &'a p4::Action, name: &str) -> Option<(&FieldInfo, &'a [u8])> {
        let info = self.actions.get(&action.action_id)?.params.iter().find(|it| it.name == name)?;
        Some((info, trimmed(&action.params.iter().find(|it| it.param_id == info.id)?.value)))
    }

    /// `None` if the reference doesn't fit this program.
    pub fn referent(&self, action: &p4::Action, reference: &Reference) -> Option<EntryKey> {
        let table = *self.table_ids.get(&reference.table)?;
        let exact = |(field, param): (&FieldInfo, &String)| {
            let value = self.param(action, param)?.1.to_vec();
            Some(FieldMatch {
                field_id: field.id,
                exact: Some(p4::Exact { value }),
                ..Default::default()
            })
        };
        let matches = self.tables[&table].fields.iter().zip(&reference.key).map(exact);
        Some(EntryKey { table, matches: matches.collect::<Option<_>>()?, ..EntryKey::default() })
    }

    /// Every entry that this action may refer to itself. One that the mapping lacks is taken to refer
    /// to each that has one of its parameters for a key.
    pub fn referents(&self, action: &p4::TableAction) -> Vec<EntryKey> {
        let mut keys = Vec::new();
        for action in action.actions() {
            match self.effect_of(action) {
                Some(Effect::Via(references)) => {
                    keys.extend(references.iter().filter_map(|it| self.referent(action, it)));
                }
                Some(_) => {}
                None => keys.extend(action.params.iter().flat_map(|it| self.keyed(&it.value))),
            }
        }
        keys.extend(profiles::named_by(action).iter().flat_map(|it| self.keyed(it)));
        keys
    }

    /// The entries with this key, in the tables that act only by way of others' entries.
    fn keyed(&self, value: &[u8]) -> impl Iterator<Item = EntryKey> {
        let tables = self.tables.iter().filter_map(|(&id, it)| match (&it.kind, &it.fields[..]) {
            (Some(TableKind::NextHops | TableKind::Groups | TableKind::Harmless), [field]) => {
                Some((id, field.id))
            }
            _ => None,
        });
        (tables.chain(self.profiles.iter().map(|&id| (id, 0))))
            .map(move |(table, field)| EntryKey::exact(table, field, trimmed(value).into()))
    }

    /// For people, and as the id of the entry's rules. No two entries of a table have the same.
    pub fn describe(&self, key: &EntryKey) -> String {
        let Some(table) = self.tables.get(&key.table) else { return format!("{key:?}") };
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let field = |it: &FieldMatch| {
            let Some(info) = table.field(it.field_id) else { return format!(" {it:?}") };
            let value = match it {
                FieldMatch { exact: Some(it), .. } | FieldMatch { optional: Some(it), .. } => {
                    text(&it.value, info)
                }
                FieldMatch { lpm: Some(it), .. } => {
                    format!("0x{}/{}", hex(&it.value), it.prefix_len)
                }
                FieldMatch { ternary: Some(it), .. } => {
                    format!("0x{}&0x{}", hex(&it.value), hex(&it.mask))
                }
                FieldMatch { range: Some(it), .. } => {
                    format!("0x{}..0x{}", hex(&it.low), hex(&it.high))
                }
                FieldMatch { other, .. } => format!("?{}", hex(other)),
            };
            format!(" {}={value}", info.name)
        };
        let priority = (key.priority != 0).then(|| format!(" priority {}", key.priority));
        let default = key.is_default.then(|| " default".into());
        table.name.clone()
            + &String::from_iter(key.matches.iter().map(field).chain(priority).chain(default))
    }
}

/// A number in decimal, or a string as it is.
pub fn text(value: &[u8], info: &FieldInfo) -> String {
    match p4::number(value, 128).filter(|_| info.bitwidth > 0) {
        Some(number) => number.to_string(),
        None => {
            String::from_utf8(value.into()).unwrap_or_else(|_| value.escape_ascii().to_string())
        }
    }
}

impl Table {
    fn decides_paths(&self) -> bool {
        use TableKind::*;
        matches!(self.kind, Some(Routes { .. } | Filters { .. } | Vrfs { .. } | Unmodelled))
    }

    pub fn field(&self, id: u32) -> Option<&FieldInfo> {
        self.fields.iter().find(|it| it.id == id)
    }
}

impl EntryKey {
    pub fn default_of(table: u32) -> Self {
        Self { table, is_default: true, ..Self::default() }
    }

    pub fn exact(table: u32, field_id: u32, value: Vec<u8>) -> Self {
        let field = FieldMatch { field_id, exact: Some(p4::Exact { value }), ..Default::default() };
        Self { table, matches: vec![field], ..Self::default() }
    }

    pub fn of(entry: &TableEntry) -> Self {
        let mut matches = entry.matches.clone();
        matches.sort_by_key(|it| it.field_id);
        for FieldMatch { exact, ternary, lpm, range, optional, .. } in &mut matches {
            (exact.iter_mut().chain(optional).map(|it| &mut it.value))
                .chain(lpm.iter_mut().map(|it| &mut it.value))
                .chain(ternary.iter_mut().flat_map(|it| [&mut it.value, &mut it.mask]))
                .chain(range.iter_mut().flat_map(|it| [&mut it.low, &mut it.high]))
                .for_each(|value| *value = trimmed(value).to_vec());
        }
        Self {
            table: entry.table_id,
            is_default: entry.is_default_action,
            priority: entry.priority,
            matches,
        }
    }
}
