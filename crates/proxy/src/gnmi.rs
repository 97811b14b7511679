//! As much of gNMI 0.10 as it takes to follow leaves as they change, by the fields' numbers.

mod calls;

use std::collections::BTreeMap;

use prost::Message;

pub(crate) use self::calls::{Paths, Target};

/// What a notification does to the tree, at a path that includes the notification's prefix.
pub(crate) enum Edit {
    Delete,
    /// The deletion that an atomic notification implies at its prefix.
    Replace,
    /// The `value` is `None` unless it is a scalar.
    Set {
        value: Option<String>,
        is_atomic: bool,
        has_skipped: bool,
    },
}

impl Notification {
    /// An atomic one. With no leaves, it deletes all that is under the prefix.
    pub fn of(prefix: &str, leaves: &[(&str, &str)]) -> Self {
        let update = |&(path, value): &(&str, &str)| Update {
            path: Some(Path::parse(path)),
            value: Some(TypedValue { string: Some(value.into()), ..TypedValue::default() }),
            duplicates: 0,
        };
        Self {
            timestamp_ns: hopcheck_api::unix_us() * 1000,
            prefix: Some(Path::parse(prefix)),
            updates: leaves.iter().map(update).collect(),
            deletes: Vec::new(),
            atomic: true,
        }
    }

    /// Deletes come first, and an atomic notification replaces all that is under its prefix.
    pub(crate) fn into_edits(self) -> impl Iterator<Item = (Path, Edit)> {
        let Self { prefix, updates, deletes, atomic, .. } = self;
        // The flag has no effect on a notification that only deletes.
        let replaces = atomic && (deletes.is_empty() || !updates.is_empty());
        let replaced = replaces.then(|| (Path::default(), Edit::Replace));
        let deletes = deletes.into_iter().map(|it| (it, Edit::Delete)).chain(replaced);
        let sets = updates.into_iter().map(move |Update { path, value, duplicates }| {
            let value = value.and_then(TypedValue::into_text);
            (
                path.unwrap_or_default(),
                Edit::Set { value, is_atomic: atomic, has_skipped: duplicates > 0 },
            )
        });
        let prefix = prefix.unwrap_or_default();
        deletes.chain(sets).map(move |(mut path, edit)| {
            path.elems.splice(..0, prefix.elems.iter().cloned());
            path.elems.iter_mut().for_each(|it| it.name = without_module(&it.name).into());
            (path, edit)
        })
    }
}

impl Path {
    /// Reads `a/b[key=value]/c`, with one key at most for each list.
    pub fn parse(mut text: &str) -> Self {
        let mut elems = Vec::new();
        while !text.is_empty() {
            let (name, rest) = text.split_at(text.find(['/', '[']).unwrap_or(text.len()));
            let (key, rest) =
                rest.strip_prefix('[').and_then(|it| it.split_once(']')).unwrap_or(("", rest));
            let keys = key.split_once('=').map(|(key, value)| (key.into(), value.into()));
            elems.push(PathElem { name: name.into(), keys: keys.into_iter().collect() });
            text = rest.trim_start_matches(['/', '[']);
        }
        Self { elems, origin: String::new() }
    }

    pub(crate) fn first(&self, count: usize) -> Self {
        Self { elems: self.elems[..count].to_vec(), origin: String::new() }
    }
}

impl PathElem {
    /// `None` stands for all of a list's entries.
    pub(crate) fn key(&self) -> Option<String> {
        let is_one = !self.keys.is_empty() && self.keys.values().all(|it| it != "*");
        is_one.then(|| Vec::from_iter(self.keys.values().map(String::as_str)).join(" "))
    }
}

pub(crate) fn without_module(name: &str) -> &str {
    name.split_once(':').map_or(name, |(_, rest)| rest)
}

impl TypedValue {
    fn into_text(self) -> Option<String> {
        let of_json = |json: Vec<u8>| match serde_json::from_slice(&json).ok()? {
            serde_json::Value::String(text) => Some(text),
            other => (other.is_number() || other.is_boolean()).then(|| other.to_string()),
        };
        (self.string)
            .or(self.int.map(|it| it.to_string()))
            .or(self.uint.map(|it| it.to_string()))
            .or(self.bool.map(|it| it.to_string()))
            .or_else(|| of_json(self.json.or(self.json_ietf)?))
    }
}

impl SubscribeRequest {
    pub(crate) fn for_changes_of(paths: &[&str]) -> Self {
        const ON_CHANGE: i32 = 1;
        /// With it each update is a single leaf.
        const PROTO: i32 = 2;
        let on_change =
            |path: &&str| Subscription { path: Some(Path::parse(path)), mode: ON_CHANGE };
        // With no origin, SR Linux looks the paths up in its own model.
        let prefix = Some(Path { origin: "openconfig".into(), elems: Vec::new() });
        let subscriptions = paths.iter().map(on_change).collect();
        Self { subscribe: Some(SubscriptionList { prefix, subscriptions, encoding: PROTO }) }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct SubscribeRequest {
    #[prost(message, optional, tag = "1")]
    subscribe: Option<SubscriptionList>,
}

#[derive(Clone, PartialEq, Message)]
struct SubscriptionList {
    #[prost(message, optional, tag = "1")]
    prefix: Option<Path>,
    #[prost(message, repeated, tag = "2")]
    subscriptions: Vec<Subscription>,
    #[prost(int32, tag = "8")]
    encoding: i32,
}

#[derive(Clone, PartialEq, Message)]
struct Subscription {
    #[prost(message, optional, tag = "1")]
    path: Option<Path>,
    #[prost(int32, tag = "2")]
    mode: i32,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct SubscribeResponse {
    #[prost(message, optional, tag = "1")]
    pub update: Option<Notification>,
    /// The switch has sent all that it had when the subscription began.
    #[prost(bool, tag = "3")]
    pub sync_response: bool,
    /// Older servers say so in place of ending the call.
    #[prost(message, optional, tag = "4")]
    pub error: Option<InlineError>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct InlineError {
    #[prost(uint32, tag = "1")]
    code: u32,
    #[prost(string, tag = "2")]
    message: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Notification {
    #[prost(int64, tag = "1")]
    pub timestamp_ns: i64,
    #[prost(message, optional, tag = "2")]
    pub prefix: Option<Path>,
    #[prost(message, repeated, tag = "4")]
    pub updates: Vec<Update>,
    #[prost(message, repeated, tag = "5")]
    pub deletes: Vec<Path>,
    #[prost(bool, tag = "6")]
    pub atomic: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Update {
    #[prost(message, optional, tag = "1")]
    path: Option<Path>,
    #[prost(message, optional, tag = "3")]
    value: Option<TypedValue>,
    /// How many earlier values the switch has left out.
    #[prost(uint32, tag = "4")]
    pub duplicates: u32,
}

#[derive(Clone, PartialEq, Message)]
struct TypedValue {
    #[prost(string, optional, tag = "1")]
    string: Option<String>,
    #[prost(int64, optional, tag = "2")]
    int: Option<i64>,
    #[prost(uint64, optional, tag = "3")]
    uint: Option<u64>,
    #[prost(bool, optional, tag = "4")]
    bool: Option<bool>,
    #[prost(bytes = "vec", optional, tag = "10")]
    json: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "11")]
    json_ietf: Option<Vec<u8>>,
}

#[derive(Clone, PartialEq, Hash, Message)]
pub struct Path {
    #[prost(string, tag = "2")]
    origin: String,
    #[prost(message, repeated, tag = "3")]
    pub(crate) elems: Vec<PathElem>,
}

#[derive(Clone, PartialEq, Hash, Message)]
pub(crate) struct PathElem {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(btree_map = "string, string", tag = "2")]
    keys: BTreeMap<String, String>,
}
