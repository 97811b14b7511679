//! Files that rot, and writes that fail.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use hopcheck_ledger::{Entry, Error, Settings};
use hopcheck_log::Machine;
use rand::Rng;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_64;

use crate::compare;
use crate::generate::Generator;
use crate::node::{Node, tiny};

fn filled(seed: u64) -> (Node, Generator) {
    let mut random = Generator::new(seed);
    let mut node = Node::new(Settings { segment_bytes: 8000, block_bytes: 100, ..tiny() });
    random.history(60).iter().for_each(|entry| node.apply(entry));
    node.apply(&Entry::Verdicts { through: random.position, exceptions: Vec::new() });
    node.wait_for_files();
    (node, random)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = dir.read_dir().unwrap().map(|it| it.unwrap().path()).collect();
    files.sort();
    files
}

fn spoil(files: &[PathBuf], random: &mut Generator) {
    let path = files.choose(&mut random.rng).unwrap();
    let mut bytes = std::fs::read(path).unwrap();
    let at = random.rng.random_range(0..bytes.len());
    match random.rng.random_range(0..10) {
        0 => return std::fs::remove_file(path).unwrap(),
        1 => bytes.truncate(at),
        2 => bytes.fill(0),
        3 => bytes = std::fs::read(files.iter().find(|other| *other != path).unwrap()).unwrap(),
        _ => bytes[at] ^= 1 << random.rng.random_range(0..8),
    }
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn damage_in_a_snapshot_is_reported_and_never_served() {
    let (mut at_restore, mut at_read) = (0, 0);
    for seed in 0..60 {
        let (mut node, mut random) = filled(seed);
        node.take_snapshot();
        node.wait_for_files();
        spoil(&files(node.snapshot.as_ref().unwrap().0.path()), &mut random);
        if let Err(error) = node.restart() {
            assert_eq!(error.kind(), ErrorKind::InvalidData, "seed {seed}: {error}");
            at_restore += 1;
        } else if let Err(error) = compare::all(&node.ledger(), &node.plain, &mut random) {
            assert!(matches!(error, Error::Damaged { .. }), "seed {seed}: {error}");
            assert!(node.ledger().progress().borrow().damaged);
            (0..30).for_each(|_| node.apply(&random.entry()));
            assert!(node.ledger().progress().borrow().damaged, "the node may look only now");
            let again = compare::all(&node.ledger(), &node.plain, &mut random);
            assert!(matches!(again, Ok(_) | Err(Error::Damaged { .. })), "seed {seed}");
            let refusal = node.machine.snapshot().err().unwrap();
            assert_eq!(refusal.kind(), ErrorKind::InvalidData);
            at_read += 1;
        }
    }
    assert!(at_restore > 5 && at_read > 5, "{at_restore} {at_read}");
}

#[test]
fn a_damaged_file_never_gets_into_a_snapshot() {
    for seed in 0..40 {
        let (mut node, mut random) = filled(seed);
        // Sealing first leaves nothing to write, and so no checkpoint to replace the spoilt file.
        drop(node.begin_snapshot());
        node.wait_for_files();
        let (write, _) = node.begin_snapshot();
        let segments = files(&node.store());
        let segments = &segments[segments.len() - 2..];
        spoil(segments, &mut random);
        let error = write(tempfile::tempdir().unwrap().path()).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData, "seed {seed}: {error}");

        node.restore().unwrap();
        assert!(!node.ledger().progress().borrow().damaged);
        compare::all(&node.ledger(), &node.plain, &mut random).unwrap();
    }
}

#[test]
fn a_newer_format_is_refused_but_not_taken_for_damage() {
    let (mut node, _) = filled(0);
    node.take_snapshot();
    let path = node.snapshot.as_ref().unwrap().0.path().join("manifest");
    let mut bytes = std::fs::read(&path).unwrap();
    let trailer = bytes.last_chunk_mut::<56>().unwrap();
    trailer[32] += 1;
    let seal = xxh3_64(&trailer[..48]);
    trailer[48..].copy_from_slice(&seal.to_le_bytes());
    std::fs::write(&path, bytes).unwrap();
    let error = node.restart().unwrap_err();
    assert_ne!(error.kind(), ErrorKind::InvalidData);
    assert!(error.to_string().contains("has format 4"), "{error}");
}

#[test]
fn while_writes_fail_everything_is_answered_and_nothing_is_lost() {
    let (mut node, mut random) = filled(3);
    let obstacle = node.store().join("unfinished.segment");
    std::fs::create_dir(&obstacle).unwrap();
    let written = node.ledger().usage().segments;
    while node.ledger().usage().backlog < 3 {
        node.apply(&random.entry());
    }
    compare::all(&node.ledger(), &node.plain, &mut random).unwrap();
    let begun = node.begin_snapshot();
    assert_eq!(node.ledger().usage().segments, written);

    std::fs::remove_dir(obstacle).unwrap();
    node.finish_snapshot(begun);
    node.restart().unwrap();
    compare::all(&node.ledger(), &node.plain, &mut random).unwrap();
}
