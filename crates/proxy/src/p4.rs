//! The fields of P4Runtime's messages that the proxy reads, by their numbers in version 1.
//!
//! Decoding drops all others, so whatever is passed on is kept as bytes.

use bytes::Bytes;
use prost::{Enumeration, Message};
use tonic::{Code, Status};

/// The `response_type` that leaves out the device's binary.
pub const P4INFO_AND_COOKIE: i32 = 2;

/// Each update is an encoded [`Update`].
#[derive(Clone, PartialEq, Message)]
pub struct WriteRequest {
    #[prost(uint64, tag = "1")]
    pub device_id: u64,
    #[prost(uint64, tag = "2")]
    pub role_id: u64,
    #[prost(message, optional, tag = "3")]
    pub election_id: Option<Uint128>,
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub updates: Vec<Bytes>,
    #[prost(enumeration = "Atomicity", tag = "5")]
    pub atomicity: i32,
    #[prost(string, tag = "6")]
    pub role: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Update {
    #[prost(enumeration = "UpdateKind", tag = "1")]
    pub kind: i32,
    #[prost(message, optional, tag = "2")]
    pub entity: Option<Entity>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Entity {
    #[prost(message, optional, tag = "2")]
    pub table_entry: Option<TableEntry>,
    #[prost(message, optional, tag = "3")]
    pub profile_member: Option<ProfileMember>,
    #[prost(message, optional, tag = "4")]
    pub profile_group: Option<ProfileGroup>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ProfileMember {
    #[prost(uint32, tag = "1")]
    pub profile_id: u32,
    #[prost(uint32, tag = "2")]
    pub member_id: u32,
    #[prost(message, optional, tag = "3")]
    pub action: Option<Action>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ProfileGroup {
    #[prost(uint32, tag = "1")]
    pub profile_id: u32,
    #[prost(uint32, tag = "2")]
    pub group_id: u32,
    #[prost(message, repeated, tag = "3")]
    pub members: Vec<MemberId>,
}

#[derive(Clone, PartialEq, Message)]
pub struct MemberId {
    #[prost(uint32, tag = "1")]
    pub id: u32,
}

#[derive(Clone, PartialEq, Message)]
pub struct TableEntry {
    #[prost(uint32, tag = "1")]
    pub table_id: u32,
    #[prost(message, repeated, tag = "2")]
    pub matches: Vec<FieldMatch>,
    #[prost(message, optional, tag = "3")]
    pub action: Option<TableAction>,
    #[prost(int32, tag = "4")]
    pub priority: i32,
    #[prost(bool, tag = "8")]
    pub is_default_action: bool,
}

/// At most one kind of match is set.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct FieldMatch {
    #[prost(uint32, tag = "1")]
    pub field_id: u32,
    #[prost(message, optional, tag = "2")]
    pub exact: Option<Exact>,
    #[prost(message, optional, tag = "3")]
    pub ternary: Option<Ternary>,
    #[prost(message, optional, tag = "4")]
    pub lpm: Option<Lpm>,
    #[prost(message, optional, tag = "6")]
    pub range: Option<Range>,
    #[prost(message, optional, tag = "7")]
    pub optional: Option<Exact>,
    /// A kind that the switch's architecture adds.
    #[prost(bytes = "vec", tag = "100")]
    pub other: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Exact {
    #[prost(bytes = "vec", tag = "1")]
    pub value: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Ternary {
    #[prost(bytes = "vec", tag = "1")]
    pub value: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub mask: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Lpm {
    #[prost(bytes = "vec", tag = "1")]
    pub value: Vec<u8>,
    #[prost(int32, tag = "2")]
    pub prefix_len: i32,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Range {
    #[prost(bytes = "vec", tag = "1")]
    pub low: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub high: Vec<u8>,
}

/// At most one is set.
#[derive(Clone, PartialEq, Message)]
pub struct TableAction {
    #[prost(message, optional, tag = "1")]
    pub action: Option<Action>,
    #[prost(uint32, optional, tag = "2")]
    pub member_id: Option<u32>,
    #[prost(uint32, optional, tag = "3")]
    pub group_id: Option<u32>,
    #[prost(message, optional, tag = "4")]
    pub action_set: Option<ActionSet>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Action {
    #[prost(uint32, tag = "1")]
    pub action_id: u32,
    #[prost(message, repeated, tag = "4")]
    pub params: Vec<Param>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Param {
    #[prost(uint32, tag = "2")]
    pub param_id: u32,
    #[prost(bytes = "vec", tag = "3")]
    pub value: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ActionSet {
    #[prost(message, repeated, tag = "1")]
    pub members: Vec<Member>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Member {
    #[prost(message, optional, tag = "1")]
    pub action: Option<Action>,
    #[prost(bytes = "vec", tag = "4")]
    pub watch_port: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ReadRequest {
    #[prost(uint64, tag = "1")]
    pub device_id: u64,
    #[prost(message, repeated, tag = "2")]
    pub entities: Vec<Entity>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ReadResponse {
    #[prost(message, repeated, tag = "1")]
    pub entities: Vec<Entity>,
}

/// How every request begins, but those of a stream.
#[derive(Clone, PartialEq, Message)]
pub struct AnyRequest {
    #[prost(uint64, tag = "1")]
    pub device_id: u64,
}

/// In either direction.
#[derive(Clone, PartialEq, Message)]
pub struct StreamMessage {
    #[prost(message, optional, tag = "1")]
    pub arbitration: Option<Arbitration>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Arbitration {
    #[prost(uint64, tag = "1")]
    pub device_id: u64,
    #[prost(message, optional, tag = "2")]
    pub role: Option<Role>,
    #[prost(message, optional, tag = "3")]
    pub election_id: Option<Uint128>,
    #[prost(message, optional, tag = "4")]
    pub status: Option<RpcStatus>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Role {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "3")]
    pub name: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Uint128 {
    #[prost(uint64, tag = "1")]
    pub high: u64,
    #[prost(uint64, tag = "2")]
    pub low: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct SetPipelineRequest {
    #[prost(uint64, tag = "1")]
    pub device_id: u64,
    #[prost(uint64, tag = "2")]
    pub role_id: u64,
    #[prost(message, optional, tag = "3")]
    pub election_id: Option<Uint128>,
    #[prost(enumeration = "PipelineAction", tag = "4")]
    pub action: i32,
    #[prost(message, optional, tag = "5")]
    pub config: Option<PipelineConfig>,
    #[prost(string, tag = "6")]
    pub role: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct GetPipelineRequest {
    #[prost(uint64, tag = "1")]
    pub device_id: u64,
    #[prost(int32, tag = "2")]
    pub response_type: i32,
}

#[derive(Clone, PartialEq, Message)]
pub struct GetPipelineResponse {
    #[prost(message, optional, tag = "1")]
    pub config: Option<PipelineConfig>,
}

/// `p4info` is an encoded [`P4Info`].
#[derive(Clone, PartialEq, Message)]
pub struct PipelineConfig {
    #[prost(bytes = "bytes", tag = "1")]
    pub p4info: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    pub cookie: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub struct CapabilitiesResponse {
    #[prost(string, tag = "1")]
    pub api_version: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct P4Info {
    #[prost(message, repeated, tag = "2")]
    pub tables: Vec<TableInfo>,
    #[prost(message, repeated, tag = "3")]
    pub actions: Vec<ActionInfo>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TableInfo {
    #[prost(message, optional, tag = "1")]
    pub preamble: Option<Preamble>,
    #[prost(message, repeated, tag = "2")]
    pub match_fields: Vec<FieldInfo>,
    #[prost(uint32, tag = "4")]
    pub const_default_action_id: u32,
    /// Older compilers leave it out.
    #[prost(message, optional, tag = "5")]
    pub initial_default_action: Option<Action>,
    /// Its action profile, or 0.
    #[prost(uint32, tag = "6")]
    pub implementation_id: u32,
}

#[derive(Clone, PartialEq, Message)]
pub struct ActionInfo {
    #[prost(message, optional, tag = "1")]
    pub preamble: Option<Preamble>,
    #[prost(message, repeated, tag = "2")]
    pub params: Vec<FieldInfo>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Preamble {
    #[prost(uint32, tag = "1")]
    pub id: u32,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, tag = "3")]
    pub alias: String,
}

/// A match field or a parameter. One with no width is a string.
#[derive(Clone, PartialEq, Message)]
pub struct FieldInfo {
    #[prost(uint32, tag = "1")]
    pub id: u32,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(int32, tag = "4")]
    pub bitwidth: i32,
}

#[derive(Clone, PartialEq, Message)]
pub struct RpcStatus {
    #[prost(int32, tag = "1")]
    pub code: i32,
    #[prost(string, tag = "2")]
    pub message: String,
    #[prost(message, repeated, tag = "3")]
    pub details: Vec<Any>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Any {
    #[prost(string, tag = "1")]
    pub type_url: String,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
}

/// The specification's `Error`, which is also sent for an update that has succeeded.
#[derive(Clone, PartialEq, Message)]
pub struct UpdateStatus {
    #[prost(int32, tag = "1")]
    pub canonical_code: i32,
    #[prost(string, tag = "2")]
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum Atomicity {
    ContinueOnError = 0,
    RollbackOnError = 1,
    DataplaneAtomic = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum UpdateKind {
    Unspecified = 0,
    Insert = 1,
    Modify = 2,
    Delete = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum PipelineAction {
    Unspecified = 0,
    Verify = 1,
    VerifyAndSave = 2,
    VerifyAndCommit = 3,
    Commit = 4,
    ReconcileAndCommit = 5,
}

impl From<TableEntry> for Entity {
    fn from(entry: TableEntry) -> Self {
        Self { table_entry: Some(entry), ..Self::default() }
    }
}

impl From<Option<Action>> for TableAction {
    fn from(action: Option<Action>) -> Self {
        Self { action, ..Self::default() }
    }
}

impl TableAction {
    /// Its own, or those of its set.
    pub fn actions(&self) -> impl Iterator<Item = &Action> {
        let members = self.action_set.iter().flat_map(|it| &it.members).flat_map(|it| &it.action);
        self.action.iter().chain(members)
    }
}

impl UpdateStatus {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { canonical_code: code.into(), message: message.into() }
    }

    pub fn is_ok(&self) -> bool {
        self.canonical_code == 0
    }

    /// How a `Write` ends whose updates have ended so.
    pub fn pack(all: &[Self]) -> Result<Bytes, Status> {
        let failed = all.iter().filter(|it| !it.is_ok()).count();
        if failed == 0 {
            return Ok(Bytes::new());
        }
        let detail = |it: &Self| Any {
            type_url: "type.googleapis.com/p4.v1.Error".into(),
            value: it.encode_to_vec(),
        };
        let status = RpcStatus {
            code: Code::Unknown.into(),
            message: format!("{failed} of {} updates failed", all.len()),
            details: all.iter().map(detail).collect(),
        };
        Err(Status::with_details(Code::Unknown, &status.message, status.encode_to_vec().into()))
    }

    /// `None` unless the failure has one for each of so many updates.
    pub fn unpack(failure: &Status, updates: usize) -> Option<Vec<Self>> {
        let details = RpcStatus::decode(failure.details()).ok()?.details;
        let is_whole = failure.code() == Code::Unknown && details.len() == updates;
        is_whole.then(|| details.iter().map(|it| Self::decode(&*it.value).ok()).collect())?
    }
}

/// A number may come with leading zeros or without.
pub fn trimmed(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|&&it| it == 0).count()..]
}

/// `None` if it has more bits than `width`.
pub(crate) fn number(bytes: &[u8], width: u32) -> Option<u128> {
    let value =
        bytes.iter().try_fold(0_u128, |sum, &it| Some(sum.checked_mul(256)? | u128::from(it)))?;
    (128 - value.leading_zeros() <= width).then_some(value)
}
