//! Making folders and small files so that a reader, or a power cut, sees all of one or none of it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use crate::simulation;

const DRAFT: &str = "draft";

/// After a failure, the file must be written again: a second sync would succeed, and do nothing.
pub fn sync_file(path: &Path, file: &File) -> io::Result<()> {
    simulation::current().map_or_else(|| file.sync_all(), |it| it.sync(path, file))
}

fn sync_name(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    sync_file(folder, &File::open(folder)?)
}

/// Makes `folder` and any that are missing above it, with this mode.
pub fn create_folder(folder: &Path, mode: u32) -> io::Result<()> {
    let is_there = |path: &Path| path.as_os_str().is_empty() || path.exists();
    let missing = folder.ancestors().position(is_there).unwrap_or(0);
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    // An earlier run may have made any of the others, and been killed before it synced them.
    let (folder, device) = (folder.canonicalize()?, fs::metadata(folder)?.dev());
    let is_here = |it: &&Path| fs::metadata(it).is_ok_and(|it| it.dev() == device);
    for (height, above) in folder.ancestors().skip(1).take_while(is_here).enumerate() {
        let synced = File::open(above).and_then(|it| sync_file(above, &it));
        // Nothing can sync a folder that it may not read.
        if let Err(error) = synced
            && height < missing
            && error.kind() != io::ErrorKind::PermissionDenied
        {
            return Err(error);
        }
    }
    Ok(())
}

/// For a folder that has switches' rules or a webhook's address, which other users may not read.
pub fn create_private_folder(folder: &Path) -> io::Result<()> {
    create_folder(folder, 0o700)?;
    // An earlier release, or a copy, may have left it readable by all.
    fs::set_permissions(folder, fs::Permissions::from_mode(0o700))
}

/// Has `write` make a file beside `path`, and syncs it.
fn draft<E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<PathBuf, E> {
    // Two commands may write one file at once.
    let draft = path.with_extension(format!("{}.{DRAFT}", std::process::id()));
    // One that a crash has left may be a second name of the file itself.
    _ = fs::remove_file(&draft);
    let written = write(&draft).and_then(|()| Ok(sync_file(&draft, &File::open(&draft)?)?));
    written.inspect_err(|_| _ = fs::remove_file(&draft)).map(|()| draft)
}

fn write_with_mode(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    File::options().write(true).create(true).truncate(true).mode(mode).open(path)?.write_all(bytes)
}

/// Makes a file, unless there is one at `path`.
pub fn create_durably(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let draft = draft(path, |draft| write_with_mode(draft, bytes, mode))?;
    tempfile::TempPath::try_from_path(draft)?.persist_noclobber(path)?;
    sync_name(path)
}

/// Has `write` make a draft beside `path`, and puts that in its place.
pub fn replace_durably<E: From<io::Error>>(
    path: &Path,
    write: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    fs::rename(draft(path, write)?, path)?;
    Ok(sync_name(path)?)
}

/// Like [`replace_durably`], for a file that only its owner may read, even as a draft.
pub fn replace_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_durably(path, |draft| write_with_mode(draft, bytes, 0o600))
}

/// Replaces the text of an operator's file. Its owner, its mode and symbolic links to it stay.
pub fn edit_durably(path: &Path, edit: impl FnOnce(&str) -> io::Result<String>) -> io::Result<()> {
    let path = path.canonicalize()?;
    // A rename would get past the file's own mode.
    let original = File::options().append(true).open(&path)?.metadata()?;
    let text = edit(&fs::read_to_string(&path)?)?;
    replace_durably(&path, |draft| {
        fs::write(draft, text)?;
        fs::set_permissions(draft, original.permissions())?;
        fchown(File::open(draft)?, Some(original.uid()), Some(original.gid()))
    })
}

/// Removes the drafts that crashes have left of the files in `folder` whose names pass `is_ours`.
/// Nobody may be writing those.
pub fn remove_drafts(folder: &Path, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
    for file in fs::read_dir(folder)? {
        let file = file?;
        if let [name, process, DRAFT] =
            Vec::from_iter(file.file_name().to_string_lossy().split('.'))[..]
            && process.parse::<u32>().is_ok()
            && is_ours(name)
        {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}
