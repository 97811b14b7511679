use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hopcheck_net::{Config, Node, Role, Transport};
use openraft::StorageError;
use openraft::alias::LeaderIdOf;
use openraft::testing::log::{StoreBuilder, Suite};
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;
use crate::applier::Applier;
use crate::host::RealHost;
use crate::raft::{Entry, Member, Members, Payload};
use crate::{Index, Machine, SnapshotWriter};

fn folder(data_dir: &Path) -> Folder {
    let node = Node { data_dir: Some(data_dir.into()), ..Node::new("a", Role::Log, "localhost:1") };
    let mut config = Config::new("test", "network.json", vec![node]);
    config.log.snapshot_after_kib = 4;
    let host = RealHost::start(Transport::new(&config, "a").unwrap()).unwrap();
    Folder::lock(&config, "a", host).unwrap()
}

struct Stateless;

impl Machine for Stateless {
    fn restore(&mut self, _: Option<&Path>) -> io::Result<()> {
        Ok(())
    }

    fn apply(&mut self, _: Index, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    fn snapshot(&mut self) -> io::Result<SnapshotWriter> {
        Ok(Box::new(|folder| fs::write(folder.join("state"), "none")))
    }
}

impl StoreBuilder<Types, Store, Applier, TempDir> for Stateless {
    async fn build(&self) -> Result<(TempDir, Store, Applier), StorageError<Types>> {
        let data_dir = TempDir::new().unwrap();
        let folder = folder(data_dir.path());
        let opened = folder.open(|_| Ok(())).unwrap();
        let (store, writing) = Store::new(&folder, opened.segments, opened.contents);
        tokio::spawn(writing);
        let applier = Applier::new(folder.host, Arc::new(Mutex::new(Stateless)), opened.snapshots);
        Ok((data_dir, store, applier))
    }
}

#[tokio::test]
async fn passes_the_storage_suite_of_openraft() {
    Suite::test_all(Stateless).await.unwrap();
}

fn id(index: u64) -> LogId {
    LogId::new(LeaderIdOf::<Types> { term: 1, node_id: 1 }, index)
}

fn entry(index: u64) -> Record {
    Record::Entry(Entry { id: id(index), payload: Payload::Data(vec![index as u8 + 1; 40].into()) })
}

/// Writes entries 0 to 11, two at a time, four to a segment. Returns the three segments.
fn write_twelve(folder: &Folder) -> Vec<PathBuf> {
    let (mut segments, _) = Segments::open(folder, 0).unwrap();
    for index in (0..12).step_by(2) {
        if index == 4 || index == 8 {
            segments.roll(None).unwrap();
        }
        segments.append(&[entry(index), entry(index + 1)]).unwrap();
    }
    (0..3).map(|number| folder.segments().join(format!("{number:012}"))).collect()
}

/// Reads the segments back twice. Returns how many entries they hold, and their condition.
fn read_back(folder: &Folder) -> (u64, Condition) {
    let (_, contents) = Segments::open(folder, 0).unwrap();
    assert_eq!(Segments::open(folder, 0).unwrap().1, contents, "the repair didn't last");
    let count = contents.entries.len() as u64;
    assert!(contents.entries.into_values().map(Record::Entry).eq((0..count).map(entry)));
    (count, contents.head.condition)
}

fn in_new_folder(test: impl FnOnce(&Folder, Vec<PathBuf>)) {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _inside = runtime.enter();
    let data_dir = TempDir::new().unwrap();
    let folder = folder(data_dir.path());
    test(&folder, write_twelve(&folder));
}

/// The size of an entry's frame, with the numbers that these tests use.
const ENTRY_BYTES: usize = 62;
/// A second seal is a segment's last write, which a crash may tear.
const SEAL_BYTES: usize = 17;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_torn_write_is_cut_off_and_is_no_damage(hole in 0..2 * ENTRY_BYTES, is_cut: bool) {
        in_new_folder(|folder, segments| {
            let mut bytes = fs::read(&segments[2]).unwrap();
            let start = bytes.len() - 2 * ENTRY_BYTES + hole;
            if is_cut { bytes.truncate(start) } else { bytes[start] ^= 0xff }
            fs::write(&segments[2], bytes).unwrap();
            assert_eq!(read_back(folder), (10 + (hole / ENTRY_BYTES) as u64, Condition::Blank));
        });
    }

    #[test]
    fn a_flipped_bit_in_a_synced_write_is_damage(number in 0..3usize, at: usize, bit in 0..8) {
        in_new_folder(|folder, segments| {
            let mut bytes = fs::read(&segments[number]).unwrap();
            let synced = bytes.len() - if number == 2 { 2 * ENTRY_BYTES } else { SEAL_BYTES };
            bytes[at % synced] ^= 1u8 << bit;
            fs::write(&segments[number], bytes).unwrap();
            let (count, condition) = read_back(folder);
            assert_eq!(condition, Condition::Damaged);
            assert!((4 * number as u64..=4 * number as u64 + 4).contains(&count));
        });
    }

    #[test]
    fn any_bytes_in_a_segment_are_survived(junk: Vec<u8>, number in 0..2usize) {
        in_new_folder(|folder, segments| {
            fs::write(&segments[number], junk).unwrap();
            assert_eq!(read_back(folder), (4 * number as u64, Condition::Damaged));
        });
    }
}

#[test]
fn a_missing_segment_is_damage() {
    for (number, kept) in [(0, 0), (1, 4), (2, 8)] {
        in_new_folder(|folder, segments| {
            fs::remove_file(&segments[number]).unwrap();
            let contents = folder.open(|_| Ok(())).unwrap().contents;
            assert_eq!(
                (contents.entries.len(), contents.head.condition),
                (kept, Condition::Damaged)
            );
        });
    }
}

#[test]
fn a_deletion_that_an_earlier_opening_queued_leaves_the_files_alone() {
    // With one blocking thread, background jobs wait behind the first until it is let go.
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(1).build().unwrap();
    let _inside = runtime.enter();
    let (release, released) = std::sync::mpsc::channel();
    runtime.spawn_blocking(move || released.recv());
    let data_dir = TempDir::new().unwrap();
    let folder = folder(data_dir.path());
    // A sealed segment with no entries is due for deletion, so the second opening queues one.
    (0..2).for_each(|_| drop(Segments::open(&folder, 0).unwrap()));
    let listing = runtime.spawn_blocking({
        let segments = folder.segments();
        move || segments::numbers(&segments).unwrap()
    });
    let _open = Segments::open(&folder, 0).unwrap();
    release.send(()).unwrap();
    assert_eq!(runtime.block_on(listing).unwrap(), [0, 1, 2]);
    runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
    assert_eq!(segments::numbers(&folder.segments()).unwrap(), [2]);
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    in_new_folder(|folder, segments| {
        let mut later = Vec::new();
        frame::push(&mut later, 0, &(frame::FORMAT + 1, "anything"));
        fs::write(&segments[1], &later).unwrap();
        assert!(folder.open(|_| Ok(())).err().unwrap().to_string().contains("later release"));
        assert_eq!(fs::read(&segments[1]).unwrap(), later);
    });
}

#[test]
fn a_log_that_contradicts_its_snapshot_is_dropped() {
    let mut contents = Contents::default();
    (0..5).for_each(|index| drop(contents.apply(&entry(index))));
    assert_eq!(contents.fit_to(Some(id(3))), []);
    let other = LogId::new(LeaderIdOf::<Types> { term: 2, node_id: 1 }, 3);
    for snapshot in [other, id(9)] {
        assert_eq!(contents.fit_to(Some(snapshot)), [Record::Truncate(0), Record::Purge(snapshot)]);
    }
}

/// If this fails, the stored format has changed. Files of format 1 must still open.
#[test]
fn the_format_is_as_it_was_first_written() {
    let member = Member { name: "a".into(), address: "h:1".into() };
    let members = Members { voters: vec![[7].into()], nodes: [(7, member)].into() };
    let payloads = [Payload::Blank, Payload::Data("xy".into()), Payload::Members(members)];
    let entries = payloads.map(|payload| Record::Entry(Entry { id: id(3), payload }));
    let others =
        [Record::Vote(Vote::new_committed(2, 7)), Record::Truncate(4), Record::Purge(id(3))];
    let records = [&entries[..], &others, &[Record::Condition(Condition::Whole)]].concat();
    in_new_folder(|folder, _| {
        folder.set_aside().unwrap();
        let (mut segments, _) = Segments::open(folder, 0).unwrap();
        segments.append(&records).unwrap();
        segments.roll(None).unwrap();
        let written = fs::read(folder.segments().join("000000000000")).unwrap();
        assert_eq!((written.len(), crc32fast::hash(&written)), (197, 727_594_167));
    });
    assert_eq!(crate::raft::node_id("log1"), 17816358416709211780);
}

/// A host that calls this in place of each sync.
struct OnSync<F>(F);

impl<F: Fn(&Path) -> io::Result<()> + Send + Sync + 'static> crate::host::Host for OnSync<F> {
    fn connect(
        &self,
        _: Node,
    ) -> futures::future::BoxFuture<'static, Result<hopcheck_net::Link, hopcheck_net::LinkError>>
    {
        unreachable!()
    }

    fn run(&self, _: crate::host::Lane, _: crate::host::Job) {
        unreachable!()
    }

    fn write(&self, _: &Path, file: &fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        std::os::unix::fs::FileExt::write_all_at(file, bytes, offset)
    }

    fn sync(&self, path: &Path, _: &fs::File) -> io::Result<()> {
        self.0(path)
    }

    fn has_room(&self, _: &Path) -> bool {
        true
    }

    fn unix_us(&self) -> u64 {
        0
    }
}

#[tokio::test]
async fn data_that_was_being_discarded_takes_no_room_after_a_restart() {
    fn has_old_data(folder: &Path) -> bool {
        let mut paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        paths.any(|it| it.ends_with("old-data") || it.is_dir() && has_old_data(&it))
    }
    for syncs_left in 0..2 {
        let data_dir = TempDir::new().unwrap();
        let folder = folder(data_dir.path());
        drop(folder.open(|_| Ok(())).unwrap());
        fs::write(folder.snapshots().join("old-data"), "a history").unwrap();
        let mut dying = folder.clone();
        let left = Mutex::<usize>::new(syncs_left);
        dying.host = Arc::new(OnSync(move |_: &Path| {
            let mut left = left.lock();
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
            Ok(())
        }));
        dying.discard().unwrap_err();
        folder.open(|_| Ok(())).unwrap();
        assert!(!has_old_data(data_dir.path()), "{syncs_left}");
    }
}

#[test]
fn copies_of_damaged_segments_are_durable_before_the_originals_go() {
    in_new_folder(|folder, segments| {
        let mut bytes = fs::read(&segments[1]).unwrap();
        let length = bytes.len();
        bytes[length - 3 * ENTRY_BYTES] ^= 1;
        fs::write(&segments[1], bytes).unwrap();

        let synced = Arc::new(Mutex::new(Vec::new()));
        let (noted, mut watched) = (synced.clone(), folder.clone());
        watched.host = Arc::new(OnSync(move |path: &Path| {
            let is_uncut = fs::read(&segments[1])?.len() == length;
            noted.lock().extend((is_uncut && segments[2].exists()).then(|| path.to_owned()));
            Ok(())
        }));
        Segments::open(&watched, 0).unwrap();

        let (root, aside) = (folder.root().to_owned(), folder.root().join("set-aside"));
        assert!(aside.join("000000000002").exists());
        let wanted = [root, aside.join("000000000001"), aside];
        assert!(synced.lock().ends_with(&wanted), "{:?}", synced.lock());
    });
}
