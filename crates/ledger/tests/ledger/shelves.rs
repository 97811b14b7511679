//! Shelved values last as long as their segments, and the filters never lack one.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use hopcheck_ledger::{Entry, Settings};
use hopcheck_model::Shelf;

use crate::generate::Generator;
use crate::node::{Node, tiny};

fn value(id: u64) -> Bytes {
    id.to_string().into()
}

fn started(settings: Settings) -> Node {
    let mut node = Node::new(settings);
    node.apply(&Generator::new(0).start());
    node
}

/// The ids are spread, as attempts are.
fn ids(numbers: Range<u64>) -> impl Iterator<Item = u64> {
    numbers.map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn shelve(node: &mut Node, shelf: Shelf, numbers: Range<u64>) {
    let unix_us = (1 << 50) + numbers.start * 1000;
    let values = ids(numbers).map(|id| (id, value(id))).collect();
    node.apply(&Entry::Shelve { unix_us, shelf, values });
}

fn count_found(node: &Node, shelf: Shelf, numbers: Range<u64>) -> usize {
    let (ledger, keys) = (node.ledger(), Vec::from_iter(ids(numbers).map(|id| (shelf, id))));
    let found = keys.iter().zip(ledger.shelved(&keys).unwrap()).filter(|(key, found)| {
        assert!(found.as_ref().is_none_or(|it| *it == value(key.1)));
        assert!(found.is_none() || ledger.shelf_filters().may_have(**key));
        found.is_some()
    });
    found.count()
}

#[test]
fn values_outlast_checkpoints_and_restarts_although_there_is_no_step() {
    let mut node = started(tiny());
    for page in 0..100 {
        let shelf = [Shelf::Refused, Shelf::Lines][page as usize % 2];
        shelve(&mut node, shelf, page / 2 * 20..page / 2 * 20 + 20);
        shelve(&mut node, Shelf::Recorded, page * 20..page * 20 + 20);
        if page == 90 {
            node.take_snapshot();
        }
    }
    for _ in 0..2 {
        let shelves = [Shelf::Refused, Shelf::Lines, Shelf::Recorded, Shelf::TurnedDown];
        assert_eq!(shelves.map(|it| count_found(&node, it, 0..2100)), [1000, 1000, 2000, 0]);
        node.wait_for_files();
        node.restart().unwrap();
    }
}

#[test]
fn a_filter_that_is_built_again_under_load_has_every_key() {
    const KEYS: u64 = 1_200_000;
    let mut node = started(Settings { segment_bytes: 4 << 20, ..Settings::default() });
    (0..KEYS).step_by(1000).for_each(|it| shelve(&mut node, Shelf::Recorded, it..it + 1000));
    node.wait_for_files();
    let filters = node.ledger().shelf_filters().clone();
    let passed = |all| ids(all).filter(|id| filters.may_have((Shelf::Recorded, *id))).count();
    assert_eq!(passed(0..KEYS), KEYS as usize);
    assert!(passed(KEYS..2 * KEYS) < 5000);
}

#[test]
fn refusals_alone_keep_to_the_size() {
    let rewind = Duration::from_secs(5);
    let mut node = started(Settings { max_bytes: 100_000, rewind, ..tiny() });
    for first in (0..30_000).step_by(100) {
        shelve(&mut node, Shelf::Refused, first..first + 100);
        node.wait_for_files();
    }
    assert!(node.ledger().usage().bytes <= 100_000);
    assert_eq!([0..500, 29_500..30_000].map(|it| count_found(&node, Shelf::Refused, it)), [0, 500]);
}
