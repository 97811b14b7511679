//! An edit file costs what its edits do, however they are spread over its lines.

use std::time::Instant;

use hopcheck_model::{Network, json};

#[test]
fn a_file_of_many_lines_is_read_about_as_quickly_as_one_line() {
    let mut network = Network::default();
    (0..6_000).for_each(|it| _ = network.add_switch(&format!("s{it}"), true).unwrap());
    let link = |it: u64| {
        let (a, b) = (it % 6_000, (it + 1) % 6_000);
        format!(r#"{{"op": "add_link", "link": ["s{a}", "up{it}", "s{b}", "down{it}"]}}"#)
    };
    let line = |edits: String| format!(r#"{{"edits": [{edits}]}}"#);
    let one = [(1, line(Vec::from_iter((0..6_000).map(link)).join(",")))];
    let many = Vec::from_iter((0..6_000).map(|it| (it + 1, line(link(it)))));
    let read = |lines: &[(u64, String)]| {
        let began = Instant::now();
        let read = json::parse_step(&network, lines, json::parse_proposal).unwrap();
        (began.elapsed(), read)
    };
    let (usual, whole) = read(&one);
    // A copy of the network for each line takes over a hundred times as long. Other work on the
    // machine can only slow a try down, so one quick one is proof.
    let is_quick = (0..10).any(|_| {
        let (took, by_lines) = read(&many);
        assert!(by_lines == whole);
        took < usual * 20
    });
    assert!(is_quick);
}
