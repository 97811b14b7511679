//! A report that waits for one that hasn't come is announced, and makes a blind spot, whatever else
//! it waits for.

use crate::gate_queue::{ring_world, run_with_stall};

#[test]
fn a_report_that_is_held_behind_one_that_is_about_to_be_placed_is_announced() {
    for is_timed in [true, false] {
        let mut world = ring_world();
        run_with_stall(&mut world, 10, (9, 0));
        let time = format!(r#""seq": 1, "time_us": {},"#, world.leader.now_us() + 5_000);
        // Without a time, the first line releases the one that came before it.
        let first =
            if is_timed { [&*time, r#""seq": 2,"#] } else { [r#""seq": 2,"#, r#""seq": 1,"#] };
        let later = [r#""seq": 3, "after": {"s0": 1},"#, r#""seq": 4,"#];
        first.iter().chain(&later).for_each(|more| world.submit(world.change("s1", more, &[])));
        world.submit(world.change("s2", r#""seq": 1, "after": {"s1": 2, "s3": 1},"#, &[]));
        run_with_stall(&mut world, 100, (9, 0));
        assert_eq!(world.leader.committed().0, 2);
        let told = [2, 3, 4].map(|it| world.holds.get(&it).cloned().unwrap_or_default());
        assert_eq!(told, ["waits for s0 seq 1", "waits for s1 seq 3", "waits for s3 seq 1"]);
        let blind = world.leader.status().blind_spots.into_iter();
        assert_eq!(Vec::from_iter(blind.map(|it| it.switch.to_string())), ["s1", "s2"]);
    }
}

#[test]
fn reports_that_wait_only_for_their_time_are_not_held() {
    let mut world = ring_world();
    run_with_stall(&mut world, 10, (9, 0));
    let time = format!(r#""time_us": {},"#, world.leader.now_us() + 5_000);
    for (switch, more) in
        [("s1", r#""seq": 1,"#), ("s1", r#""seq": 2,"#), ("s2", r#""seq": 1, "after": {"s1": 2},"#)]
    {
        world.submit(world.change(switch, &format!("{more}{time}"), &[]));
    }
    run_with_stall(&mut world, 100, (9, 0));
    assert_eq!((world.leader.committed().0, world.holds.len()), (3, 0));
}
