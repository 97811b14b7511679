//! Intents that are set while the base is empty, and so take no position.

use std::sync::Arc;

use hopcheck_ledger::Base;
use hopcheck_model::input::Input;
use hopcheck_model::json;

use crate::world::World;
use crate::{THREE, start};

pub fn declare(world: &mut World, id: &str, attempt: u64) {
    let file = format!(r#"{{"id": "{id}", "must": "reach", "match": {{"dst": "10.0.0.0/8"}}}}"#);
    let input = Input::new("intents", std::io::Cursor::new(file)).unwrap();
    let intents: Arc<[_]> = json::read_intents(world.leader.network(), input).unwrap().into();
    assert!(world.leader.declare_before_base(intents, Some(world.ledger.head().base), attempt));
}

fn settle(world: &mut World) {
    world.run_until("it is committed", |it| it.leader.base_within(0).is_some());
}

#[test]
fn a_failover_meanwhile_leaves_the_base_and_a_late_copy_leaves_a_newer_set() {
    for seed in 0..12 {
        let (mut world, _) = start(seed, &THREE, Some(2));
        world.load_as(8, &[]);
        declare(&mut world, "old", 1);
        world.log_is_stalled = true;
        world.tick();
        world.replace_leader();
        world.log_is_stalled = false;
        assert!(matches!(world.ledger.head().base, Base::Done { .. }), "seed {seed}");
        for (id, attempt) in [("old", 1), ("new", 2), ("old", 1)] {
            declare(&mut world, id, attempt);
            settle(&mut world);
            world.replace_leader();
        }
        assert_eq!(&*world.ledger.head().setup.unwrap().intents[0].id, "new");
        world.run_until("it is ready", |it| it.leader.status().ready);
    }
}
