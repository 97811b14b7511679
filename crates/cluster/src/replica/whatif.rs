//! A shard's part of a what-if.

use std::sync::Arc;

use hopcheck_engine::{Engine, Harms, WhatIf};
use hopcheck_model::{Failures, SwitchId};

use super::questions::Turns;
use crate::message::Response;

/// They take about a tenth of a second in a large network.
const PIECES_PER_TURN: usize = 16;

pub fn turns(mut engine: Engine, asked: Arc<(Failures, Vec<SwitchId>)>) -> Turns {
    let (mut what_if, mut done, mut harms) = (None::<WhatIf>, 0, Harms::default());
    Box::new(move || {
        let what_if = what_if.get_or_insert_with(|| engine.what_if(&asked.0, &asked.1));
        let last = what_if.pieces().min(done + PIECES_PER_TURN);
        (done..last).for_each(|it| what_if.work_on(it, &mut engine, &mut harms));
        done = last;
        (done == what_if.pieces()).then(|| Response::Harms(std::mem::take(&mut harms)))
    })
}
