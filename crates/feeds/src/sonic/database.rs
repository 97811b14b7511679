//! SONiC's Redis databases, from any of their forms in JSON.

use std::collections::BTreeMap;

use serde_json::Value;

/// By table, and then by key.
#[derive(Default)]
pub struct Database(pub BTreeMap<String, BTreeMap<String, DatabaseRow>>);

/// Its fields' names are in lower case, since the ACL tables take either.
#[derive(Default)]
pub struct DatabaseRow(pub BTreeMap<String, String>);

impl DatabaseRow {
    /// `sonic-db-dump` wraps a row's fields in `value`, and ends the name of a list with `@`.
    fn new(row: &Value) -> DatabaseRow {
        let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        let field = |(name, value): (&String, &Value)| {
            let list = value.as_array().map(|all| Vec::from_iter(all.iter().map(text)).join(","));
            (name.trim_end_matches('@').to_lowercase(), list.unwrap_or_else(|| text(value)))
        };
        let fields = row.get("value").filter(|it| it.is_object()).unwrap_or(row).as_object();
        DatabaseRow(fields.into_iter().flatten().map(field).collect())
    }

    pub fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or("", |it| it.trim())
    }

    /// Lists run in parallel, so an empty item keeps its place.
    pub fn list(&self, name: &str) -> Vec<&str> {
        self.get(name).split(',').map(str::trim).filter(|_| !self.get(name).is_empty()).collect()
    }
}

fn is_table(name: &str) -> bool {
    name.contains(|c: char| c.is_ascii_uppercase())
        && name.chars().all(|c| c.is_ascii_uppercase() || c.is_ascii_digit() || c == '_')
        && name.len() > 2
        && !name.chars().all(|c| c.is_ascii_hexdigit())
}

/// APPL_DB's keys are `TABLE:key`. CONFIG_DB's are `TABLE|key`, or in `config_db.json` are nested in
/// their table. Returns whether the dump was of either.
pub fn add(
    applied: &mut Database,
    configured: &mut Database,
    dump: &BTreeMap<String, Value>,
) -> bool {
    let split = |key: &'_ str| key.find([':', '|']).unwrap_or(key.len());
    if !dump.iter().any(|(key, value)| is_table(&key[..split(key)]) && value.is_object()) {
        return false;
    }
    for (key, value) in dump {
        let (table, rest) = key.split_at(split(key));
        match rest.split_at(rest.len().min(1)) {
            (":", key) => {
                _ = applied
                    .0
                    .entry(table.into())
                    .or_default()
                    .insert(key.into(), DatabaseRow::new(value))
            }
            ("|", key) => {
                _ = configured
                    .0
                    .entry(table.into())
                    .or_default()
                    .insert(key.into(), DatabaseRow::new(value))
            }
            _ => {
                let rows = value.as_object().into_iter().flatten().filter(|it| it.1.is_object());
                for (key, row) in rows {
                    configured
                        .0
                        .entry(table.into())
                        .or_default()
                        .insert(key.clone(), DatabaseRow::new(row));
                }
            }
        }
    }
    true
}

impl Database {
    pub fn rows(&self, table: &str) -> impl Iterator<Item = (&str, &DatabaseRow)> + use<'_> {
        self.0.get(table).into_iter().flatten().map(|(key, row)| (key.as_str(), row))
    }

    pub fn row(&self, table: &str, key: &str) -> Option<&DatabaseRow> {
        self.0.get(table)?.get(key)
    }
}
