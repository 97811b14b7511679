//! Bad days in the fabric. Each switch plays its part with its next change, so an incident rolls
//! over the fabric, and back, among all the other changes.

use crate::world::{LEAVES, SPINES, Switch};
use rand::prelude::*;
use serde_json::{Value, json};
use std::cell::Cell;
use std::rc::Rc;

pub type UnderWay = Rc<Cell<Option<Incident>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incident {
    DeadSpine(usize),
    /// It denies all UDP, on half of the switches.
    BadAcl,
    /// Leaves send it up, and spines down again.
    BadDefault,
}

impl Incident {
    pub fn draw(rng: &mut impl Rng) -> Incident {
        match rng.random_range(0..3) {
            0 => Incident::DeadSpine(rng.random_range(0..SPINES)),
            1 => Incident::BadAcl,
            _ => Incident::BadDefault,
        }
    }

    /// What it does to a switch, or what mends that.
    pub fn ops(self, switch: Switch, mends: bool) -> Vec<Value> {
        let set_port = |port: String| json!({"op": "set_port", "port": port, "up": mends});
        let default = |action| json!({"op": "set_route", "dst": "0.0.0.0/0", "action": action});
        match (self, switch) {
            (Incident::DeadSpine(dead), Switch::Leaf(_)) => vec![set_port(format!("up{dead}"))],
            (Incident::DeadSpine(dead), Switch::Spine(own)) if own == dead => {
                (0..LEAVES).map(|leaf| set_port(format!("l{leaf}"))).collect()
            }
            (Incident::BadAcl, _) if mends => vec![json!({"op": "delete_filter", "id": "bad"})],
            (Incident::BadAcl, Switch::Leaf(n) | Switch::Spine(n)) if n % 2 == 0 => {
                vec![json!({"op": "set_filter", "id": "bad", "priority": 9, "action": "deny",
                    "match": {"vrf": "default", "proto": 17}})]
            }
            (Incident::BadDefault, _) if mends => {
                vec![json!({"op": "delete_route", "dst": "0.0.0.0/0"})]
            }
            (Incident::BadDefault, Switch::Leaf(_)) => vec![default(json!({"group": "up"}))],
            (Incident::BadDefault, _) => vec![default(json!({"ports": ["l0"]}))],
            _ => Vec::new(),
        }
    }
}
