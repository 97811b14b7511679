//! The classes that the open step may have made some state deliver otherwise: on all of its paths, on
//! some, or on none. Where they are delivered may have changed in any class that it touches.

use hopcheck_model::SwitchId;
use hopcheck_tables::Cube;

use crate::area::Area;
use crate::store::{Dest, Plane};
use crate::walk::Class;

pub(crate) struct Moved<'a> {
    plane: &'a Plane,
    /// `None` if the proof can't tell.
    known: Option<hopcheck_proof::Moved<'a>>,
}

impl<'a> Moved<'a> {
    pub fn new(plane: &'a Plane) -> Self {
        let is_plain = plane.settings.shortcuts && plane.rewrites.is_empty();
        let proof = plane.proof.as_ref().filter(|_| is_plain);
        Self { plane, known: proof.and_then(|it| it.moved(&plane.tables)) }
    }

    /// Those of an area, in address order. Only the `headers` count, and only the states whose paths keep
    /// to the switches that are `is_near` on both sides.
    pub fn classes(
        &self,
        area: Area,
        headers: Cube,
        is_near: impl Fn(SwitchId) -> bool + Copy,
    ) -> impl Iterator<Item = Class<'a>> {
        let within = move |dest: Dest| {
            let Some(known) = &self.known else { return vec![dest] };
            let mut dests = Vec::new();
            if let Some(cube) = headers.and(&dest.into()) {
                known.visit(&cube, is_near, |it| dests.push(it));
            }
            dests.sort_unstable();
            dests.dedup_by(|inside, around| around.contains(*inside));
            dests
        };
        let parts = within(area.dest).into_iter().map(move |dest| Area { dest, ..area });
        // A longer route may hide a class from what made its prefix suspect.
        parts.flat_map(|it| it.classes(self.plane)).filter(move |it| !within(it.dest).is_empty())
    }
}
