//! As much of gNMI as it takes to follow interfaces' `oper-status`, by the fields' numbers.

use std::collections::BTreeMap;

use prost::Message;

const ON_CHANGE: i32 = 1;
/// With it each update is a single leaf.
const PROTO_ENCODING: i32 = 2;
const OPER_STATUS: [&str; 4] = ["interfaces", "interface", "state", "oper-status"];

/// What one subscription has told so far.
#[derive(Default)]
pub struct Interfaces {
    /// Whether each is up. One whose state isn't known is left out.
    states: BTreeMap<String, bool>,
    is_synced: bool,
}

impl Interfaces {
    pub fn request() -> SubscribeRequest {
        let subscriptions = vec![Subscription { path: Some(oper_status("*")), mode: ON_CHANGE }];
        SubscribeRequest {
            subscribe: Some(SubscriptionList { subscriptions, encoding: PROTO_ENCODING }),
        }
    }

    /// None, until the switch has sent them all.
    pub fn states(&self) -> impl Iterator<Item = (&str, bool)> {
        self.states.iter().filter(|_| self.is_synced).map(|(name, &is_up)| (name.as_str(), is_up))
    }

    pub fn handle(&mut self, response: SubscribeResponse) {
        self.is_synced |= response.sync_response;
        let Some(Notification { prefix, updates, deletes, atomic }) = response.update else {
            return;
        };
        let prefix = prefix.unwrap_or_default();
        // An atomic notification replaces all that is under its prefix.
        for path in deletes.into_iter().chain(atomic.then(Path::default)) {
            self.set(&prefix, &path, None);
        }
        for Update { path, value } in updates {
            self.set(&prefix, &path.unwrap_or_default(), value.and_then(|it| it.is_up()));
        }
    }

    /// A path that stops short of the leaf names a subtree, whose states are then no longer known.
    fn set(&mut self, prefix: &Path, path: &Path, is_up: Option<bool>) {
        let elems = Vec::from_iter(prefix.elems.iter().chain(&path.elems));
        let names = Vec::from_iter(elems.iter().map(|it| without_module(&it.name)));
        let interface = elems.get(1).and_then(|it| it.keys.get("name")).filter(|it| *it != "*");
        match (interface, is_up) {
            _ if !OPER_STATUS.starts_with(&names) => {}
            (Some(name), Some(is_up)) if names == OPER_STATUS => {
                _ = self.states.insert(name.clone(), is_up)
            }
            (Some(name), _) => _ = self.states.remove(name),
            (None, _) => self.states.clear(),
        }
    }
}

fn oper_status(interface: &str) -> Path {
    let mut elems = OPER_STATUS.map(|name| PathElem { name: name.into(), keys: BTreeMap::new() });
    elems[1].keys.insert("name".into(), interface.into());
    Path { elems: elems.into() }
}

impl SubscribeResponse {
    pub const SYNCED: Self = Self { update: None, sync_response: true };

    pub fn of_port(interface: &str, is_up: bool) -> Self {
        let string = if is_up { "UP" } else { "DOWN" }.into();
        let value = Some(TypedValue { string, ..TypedValue::default() });
        let updates = vec![Update { path: Some(oper_status(interface)), value }];
        Self { update: Some(Notification { updates, ..Default::default() }), sync_response: false }
    }
}

fn without_module(name: &str) -> &str {
    name.split_once(':').map_or(name, |(_, rest)| rest)
}

impl TypedValue {
    fn is_up(&self) -> Option<bool> {
        let json = [&self.json, &self.json_ietf]
            .into_iter()
            .find_map(|it| serde_json::from_slice(it).ok());
        match without_module(json.unwrap_or(self.string.as_str())) {
            "UP" => Some(true),
            "DOWN" | "LOWER_LAYER_DOWN" | "NOT_PRESENT" | "TESTING" | "DORMANT" => Some(false),
            _ => None,
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct SubscribeRequest {
    #[prost(message, optional, tag = "1")]
    subscribe: Option<SubscriptionList>,
}

#[derive(Clone, PartialEq, Message)]
struct SubscriptionList {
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
pub struct SubscribeResponse {
    #[prost(message, optional, tag = "1")]
    update: Option<Notification>,
    #[prost(bool, tag = "3")]
    sync_response: bool,
}

#[derive(Clone, PartialEq, Message)]
struct Notification {
    #[prost(message, optional, tag = "2")]
    prefix: Option<Path>,
    #[prost(message, repeated, tag = "4")]
    updates: Vec<Update>,
    #[prost(message, repeated, tag = "5")]
    deletes: Vec<Path>,
    #[prost(bool, tag = "6")]
    atomic: bool,
}

#[derive(Clone, PartialEq, Message)]
struct Update {
    #[prost(message, optional, tag = "1")]
    path: Option<Path>,
    #[prost(message, optional, tag = "3")]
    value: Option<TypedValue>,
}

#[derive(Clone, PartialEq, Message)]
struct TypedValue {
    #[prost(string, tag = "1")]
    string: String,
    #[prost(bytes = "vec", tag = "10")]
    json: Vec<u8>,
    #[prost(bytes = "vec", tag = "11")]
    json_ietf: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
struct Path {
    #[prost(message, repeated, tag = "3")]
    elems: Vec<PathElem>,
}

#[derive(Clone, PartialEq, Message)]
struct PathElem {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(btree_map = "string, string", tag = "2")]
    keys: BTreeMap<String, String>,
}
