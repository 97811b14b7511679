//! What gated shuts expected to lose.
//!
//! Linux takes a shut port's subnets and IPv6 addresses away by itself. That is part of the install, so its
//! report is excused as the shut was.

use std::collections::BTreeSet;

use hopcheck_model::{Change, Expect, Kind, Match, Name, Op, Prefix, Tables};

/// The kernel's messages for one shut may be read this far apart.
const AFTERMATH_US: i64 = 1_000_000;

#[derive(Default)]
pub struct ExpectedShuts(Vec<Shut>);

struct Shut {
    port: Name,
    expect: Vec<Expect>,
    /// All that the port has had since.
    subnets: BTreeSet<Prefix>,
    /// When it was first seen not to be pending.
    ended_us: Option<i64>,
}

impl ExpectedShuts {
    pub fn handle_pending(&mut self, op: &Op, change: &Change) {
        if let Op::SetPort { port, up: false } = op {
            let expect =
                change.expect.iter().filter(|it| it.kind == Kind::BlackHole).cloned().collect();
            self.0.push(Shut {
                port: port.clone(),
                expect,
                subnets: BTreeSet::new(),
                ended_us: None,
            });
        }
    }

    /// Call this before the router's tables take what it has done by this time.
    pub fn follow(&mut self, router: &Tables, is_pending: impl Fn(&Name) -> bool, time_us: i64) {
        self.0.retain_mut(|shut| {
            let own = router.interfaces.iter().filter(|it| it.name == shut.port);
            shut.subnets.extend(own.flat_map(|it| &it.addresses).map(|it| it.subnet()));
            shut.ended_us = shut.ended_us.or((!is_pending(&shut.port)).then_some(time_us));
            shut.ended_us.is_none_or(|it| time_us < it + AFTERMATH_US)
        });
    }

    /// Each is for just one deleted route, since an agent's credential may not allow a broad one.
    pub fn expectations(&self, ops: &[Op]) -> Vec<Expect> {
        let mut all = Vec::new();
        for (shut, op) in self.0.iter().flat_map(|shut| ops.iter().map(move |op| (shut, op))) {
            if let Op::DeleteRoute { vrf, dst } = *op
                && shut.subnets.iter().any(|it| it.covers(dst))
            {
                let narrowed = |it: &Expect| {
                    Some(Expect {
                        matching: it.matching.and(&Match::route(vrf, dst))?,
                        ..it.clone()
                    })
                };
                all.extend(shut.expect.iter().filter_map(narrowed));
            }
        }
        if Expect::is_blanket(&all) { Vec::new() } else { all }
    }
}
