//! A link's subnet may be lost with no page, however soon its declaration ends.

use hopcheck_ledger::Settings;
use serde_json::json;

use super::cases::Scene;
use super::world::{LINK_SUBNETS, route};

#[test]
fn a_subnet_is_a_links_if_it_was_declared_so_when_it_was_lost() {
    let lose = || route(LINK_SUBNETS[1], "discard".into());
    let end = || json!({"op": "delete_local", "id": "l"});
    for (steps, pages) in [
        (vec![vec![lose()], vec![end()]], 0),
        (vec![vec![lose(), end()]], 0),
        (vec![vec![end()], vec![lose()]], 1),
    ] {
        let mut scene = Scene::new(Settings::default());
        // So that the tables are read from before the declaration's end.
        scene.lead("spine1", "10.0.0.3", &[]);
        steps.into_iter().for_each(|ops| _ = scene.world.submit("tor2", ops));
        assert_eq!(scene.settle(), 1 + pages);
    }
}

#[test]
fn a_change_that_loses_a_retired_link_and_a_host_pages_for_the_host() {
    let mut scene = Scene::new(Settings::default());
    let ops = [LINK_SUBNETS[1], "10.0.0.7"].map(|it| route(it, "discard".into()));
    scene.world.submit("tor2", ops.into());
    scene.world.submit("tor2", vec![json!({"op": "delete_local", "id": "l"})]);
    assert_eq!(scene.settle(), 1);
    scene.lead("tor2", "10.0.0.7", &["h"]);
    assert_eq!(scene.settle(), 0);
}
