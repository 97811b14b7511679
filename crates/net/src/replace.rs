//! Replacing a small file so that a reader, or a power cut, sees all of the old or all of the new.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// Has `write` make a draft beside `path`, and puts that in its place.
pub fn replace_durably<E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    // Two commands may replace one file at once.
    let draft = path.with_extension(format!("{}.draft", std::process::id()));
    let written = write(&draft).and_then(|()| Ok(File::open(&draft)?.sync_all()?));
    written.inspect_err(|_| _ = fs::remove_file(&draft))?;
    fs::rename(&draft, path)?;
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    Ok(File::open(folder.unwrap_or(Path::new(".")))?.sync_all()?)
}

/// Like [`replace_durably`], for a file that only its owner may read, even as a draft.
pub fn replace_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_durably(path, |draft| {
        File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(draft)?
            .write_all(bytes)
    })
}
