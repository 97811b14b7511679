//! Reads real switches' and routers' tables into the model.
//!
//! Each format's reader gives a [`Device`], which keeps the vendor's names. `cabling` joins devices
//! into a network, and [`Device::tables`] lowers one to the model's rules. What the model can't
//! express becomes an unmodelled rule or an error: nothing is dropped in silence.

mod absent_vrfs;
mod cabling;
mod device;
mod eos;
mod files;
mod forwarding;
mod frr;
mod import;
mod junos;
pub mod linux;
mod listed;
mod local;
mod lower;
mod missing;
mod ovs;
mod owners;
mod policy;
mod sonic;
mod special_addresses;
mod suzieq;

pub use absent_vrfs::AbsentVrfs;
pub use device::{Declarations, Device, Interface, InterfaceKind, Resolution};
pub use forwarding::{BridgeEntry, ForwardingEntries, ForwardingEntry, OuterHeaders};
pub use import::{Format, Import, import};
pub use listed::ListedRules;
pub use local::local_id;
pub use lower::{DamagedBridges, Directory, Lowered, Surroundings};
pub use lower::{claim_filters, is_of_a_backup, keep_used_ids};
pub use special_addresses::is_forwarded;
