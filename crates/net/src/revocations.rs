//! Which credentials are void, and how a process comes to know.
//!
//! The list only grows, so it doesn't matter in what order it is heard, or from which node. The two
//! ends of every new link compare theirs, and log nodes and administrators keep a copy in a file.
//! So a revocation outlasts the log that it was made in, for as long as anyone remembers it. Only a
//! verifier's word isn't taken, since nothing else that it may do needs such trust.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hopcheck_model::Name;
use serde::Serializer;
use tokio::sync::watch;

use crate::{Caller, Identity, Link, LinkError, TlsError, replace_privately};

/// The service by which an administrator revokes. It takes a name and a time, as in [`Revoked`],
/// and the leader answers with a `Result<(), String>` once that is logged. Other nodes hang up.
pub const REVOKE_SERVICE: &str = "revoke";
const FILE_NAME: &str = "revoked.json";
/// The file's last key. Release 0.7.0 takes it for a name, which no credential can have, and sorts it first.
const CHECKSUM: &str = "#checksum";

/// For each name, the Unix time in seconds up to which the credentials issued to it are void.
pub type Revoked = BTreeMap<Name, u64>;

/// The revocations that a process has heard of. Clones share them.
#[derive(Clone, Default)]
pub struct Revocations {
    known: watch::Sender<Revoked>,
    /// Whether it has had all of the log's since it started.
    is_complete: watch::Sender<bool>,
    /// Whether it has had a log node's, which may be old, since it started.
    has_compared: Arc<AtomicBool>,
}

impl Revocations {
    pub fn extend(&self, mut more: Revoked) {
        more.remove(CHECKSUM);
        self.known.send_if_modified(|known| {
            let more: Vec<_> =
                more.into_iter().filter(|it| known.get(&it.0) < Some(&it.1)).collect();
            let has_grown = !more.is_empty();
            known.extend(more);
            has_grown
        });
    }

    pub fn known(&self) -> Revoked {
        self.known.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Revoked> {
        self.known.subscribe()
    }

    pub fn covers(&self, name: &str, issued_s: u64) -> bool {
        self.known.borrow().get(name) >= Some(&issued_s)
    }

    /// Says that all of the log's are known. Until then a node accepts links for the log alone.
    pub fn mark_complete(&self) {
        self.is_complete.send_if_modified(|it| !std::mem::replace(it, true));
    }

    pub fn is_complete(&self) -> bool {
        *self.is_complete.borrow()
    }

    /// Whether it knows more than its own disk, which may be an old copy.
    pub(crate) fn has_compared(&self) -> bool {
        self.is_complete() || self.has_compared.load(Ordering::Relaxed)
    }

    pub(crate) async fn completed(&self) {
        _ = self.is_complete.subscribe().wait_for(|it| *it).await;
    }

    /// The holder of a certificate that the cluster's authority has signed. It may have lapsed.
    pub fn caller(&self, identity: Identity) -> Caller {
        Caller::holding((identity, false), self.subscribe(), self.is_complete.subscribe())
    }

    /// The holder of a token that the issuer has signed.
    pub fn person(&self, name: String, access: crate::Access, expires_s: u64) -> Caller {
        let identity = Identity { cluster: String::new(), name, access, issued_s: 0, expires_s };
        Caller::holding((identity, true), self.subscribe(), self.is_complete.subscribe())
    }

    /// Adds those that [`Self::save`] has left in `folder`, if any.
    pub fn load(&self, folder: &Path) -> Result<(), TlsError> {
        let path = folder.join(FILE_NAME);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            read => {
                let bytes = read.map_err(|error| TlsError::file(&path, error))?;
                self.extend(decode(&bytes).map_err(|e| TlsError::file(&path, e))?);
            }
        }
        Ok(())
    }

    /// Replaces the file in `folder` in one step, durably, by one that has its names and these.
    pub fn save(&self, folder: &Path) -> Result<(), TlsError> {
        let path = folder.join(FILE_NAME);
        let write = || {
            let folder_file = File::open(folder)?;
            // Several commands may revoke at once.
            folder_file.lock()?;
            let all = Self::default();
            all.extend(self.known());
            // A file that can't be read has nothing to keep.
            _ = all.load(folder);
            replace_privately(&path, &encode(&all.known())?)
        };
        write().map_err(|error: io::Error| TlsError::file(&path, error))
    }

    /// Nearly always both ends know the same, and this is all that is sent.
    pub(crate) fn digest(&self) -> u64 {
        digest(&self.known.borrow())
    }

    /// For the end that has opened a link, and has sent its digest.
    pub(crate) async fn compare(&self, link: &mut Link) -> Result<(), LinkError> {
        if let Some(theirs) = link.receiver.recv::<Option<Revoked>>().await? {
            self.extend(theirs);
            link.sender.send(&self.known()).await?;
        }
        self.has_compared.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// For the end that has accepted it. One that can't yet tell a revoked peer takes no peer's word.
    pub(crate) async fn compare_with(
        &self,
        digest: u64,
        is_believed: bool,
        link: &mut Link,
    ) -> Result<(), LinkError> {
        let (ours, is_vetted) =
            ((digest != self.digest()).then(|| self.known()), self.is_complete());
        link.sender.send(&ours).await?;
        if ours.is_some() {
            let theirs = link.receiver.recv().await?;
            if is_vetted && is_believed {
                self.extend(theirs);
            }
        }
        Ok(())
    }
}

fn digest(revoked: &Revoked) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(revoked).expect("it is plain data"))
}

/// Short enough for any reader of JSON to keep it whole.
fn checksum(revoked: &Revoked) -> u64 {
    digest(revoked) >> 16
}

fn encode(revoked: &Revoked) -> io::Result<Vec<u8>> {
    let entries = revoked.iter().map(|(name, through_s)| (&**name, *through_s));
    let mut json = serde_json::Serializer::pretty(Vec::new());
    json.collect_map(entries.chain([(CHECKSUM, checksum(revoked))]))?;
    Ok(json.into_inner())
}

/// A file that an earlier release wrote last doesn't end with a checksum.
fn decode(json: &[u8]) -> io::Result<Revoked> {
    let mut revoked: Revoked = serde_json::from_slice(json)?;
    let last_key = json.rsplit(|byte| *byte == b'"').nth(1);
    match revoked.remove(CHECKSUM).filter(|_| last_key == Some(CHECKSUM.as_bytes())) {
        Some(stored) if stored != checksum(&revoked) => Err(io::Error::other(
            "it fails its checksum; replace it by another machine's copy, or delete it",
        )),
        _ => Ok(revoked),
    }
}

#[test]
fn no_flipped_bit_alters_a_revocation() {
    let revoked = Revoked::from([("pod7".into(), 1_800_000_000)]);
    let json = encode(&revoked).unwrap();
    assert_eq!(decode(&json).unwrap(), revoked);
    for bit in 0..8 * json.len() {
        let mut flipped = json.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        if let Ok(mut read) = decode(&flipped) {
            read.retain(|name, _| name.len() != CHECKSUM.len());
            assert_eq!(read, revoked);
        }
    }
}

#[test]
fn a_file_that_an_earlier_release_wrote_or_added_to_is_read() {
    let mut revoked = Revoked::from([("pod7".into(), 7)]);
    let mut as_read_then: Revoked = serde_json::from_slice(&encode(&revoked).unwrap()).unwrap();
    as_read_then.insert("pod8".into(), 8);
    revoked.insert("pod8".into(), 8);
    for written in [&revoked, &as_read_then] {
        assert_eq!(decode(&serde_json::to_vec_pretty(written).unwrap()).unwrap(), revoked);
    }
}
