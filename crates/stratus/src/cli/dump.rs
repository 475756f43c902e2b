//! Writing a dump, so that an earlier one stays until the new one is whole.

use std::fs::{File, Metadata, TryLockError};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::json;

use super::args::Connection;

/// The file that is to take the place of another. It is locked, and removed unless it is finished.
struct Part {
    file: File,
    path: PathBuf,
}

impl Part {
    fn beside(target: &Path) -> io::Result<Part> {
        let path = target.with_added_extension("part");
        let mut options = File::options();
        let options = options.write(true).create(true);
        let file = options.custom_flags(libc::O_NOFOLLOW).open(&path)?;
        // Its last holder may have renamed it just before it let go.
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) || !is_at(&file, &path) {
            return Err(io::Error::other("another dump is being written there"));
        }
        let part = Part { file, path };
        if let Ok(earlier) = target.metadata() {
            // Only root can give a file away.
            _ = fchown(&part.file, None, Some(earlier.gid()));
            _ = fchown(&part.file, Some(earlier.uid()), None);
            part.file.set_permissions(earlier.permissions())?;
        }
        part.file.set_len(0)?;
        Ok(part)
    }

    fn finish(self, target: &Path) -> io::Result<()> {
        self.file.sync_all()?;
        std::fs::rename(&self.path, target)?;
        crate::disk::sync_name(target)
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        if is_at(&self.file, &self.path) {
            _ = std::fs::remove_file(&self.path);
        }
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |it: Metadata| (it.dev(), it.ino());
    (file.metadata().map(identity)).is_ok_and(|it| path.metadata().map(identity).ok() == Some(it))
}

/// A link is followed. A pipe, a device or an open descriptor is written to as it is.
fn is_replaced(path: &Path) -> bool {
    /// As many as Linux follows.
    const MOST_LINKS: usize = 40;
    let follow = |it: &PathBuf| Some(it.parent()?.join(it.read_link().ok()?));
    let names = std::iter::successors(Some(path.to_owned()), follow).take(MOST_LINKS);
    let mut folders = names.filter_map(|it| it.parent()?.canonicalize().ok());
    let target = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    !folders.any(|it| it.starts_with("/proc"))
        && !target.symlink_metadata().is_ok_and(|it| !it.is_file())
}

pub(super) async fn mrt(api: &Connection, path: &Path) -> anyhow::Result<()> {
    let name = path.display();
    let cannot = || format!("cannot write {name}");
    let target = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    let is_output =
        (io::stdout().as_fd().try_clone_to_owned()).is_ok_and(|it| is_at(&it.into(), path));
    let part = (!is_output && is_replaced(path)).then(|| Part::beside(&target));
    let part = part.transpose().with_context(cannot)?;
    let open = part.as_ref().map(|it| it.file.try_clone());
    // Whoever opened a descriptor has emptied its file, if that was meant.
    let append = || File::options().append(true).create(true).open(path);
    let mut file = (open.unwrap_or_else(append)).with_context(cannot)?;
    let mut bytes = 0;
    let write = |piece: &[u8]| {
        bytes += piece.len();
        Ok(file.write_all(piece)?)
    };
    api.get("/v1/mrt").stream(write).await?;
    (part.map_or(Ok(()), |it| it.finish(&target))).with_context(cannot)?;
    match is_output {
        true => Ok(()),
        false => api.print(&json!({ "bytes": bytes }), |_| {
            format!("Wrote {bytes} bytes to {name}.\n")
        }),
    }
}

#[test]
fn one_dump_at_a_time_replaces_a_file_and_keeps_its_mode() {
    use std::os::unix::fs::PermissionsExt;

    let folder = tempfile::tempdir().unwrap();
    let target = folder.path().join("table.mrt");
    std::fs::write(&target, "earlier").unwrap();
    std::fs::set_permissions(&target, PermissionsExt::from_mode(0o600)).unwrap();
    std::fs::write(
        target.with_added_extension("part"),
        "of one that was killed",
    )
    .unwrap();
    let mut part = Part::beside(&target).unwrap();
    part.file.write_all(b"new").unwrap();
    assert!(Part::beside(&target).is_err());
    part.finish(&target).unwrap();
    drop(Part::beside(&target).unwrap());
    assert_eq!(std::fs::read(&target).unwrap(), b"new");
    assert_eq!(target.metadata().unwrap().mode() & 0o777, 0o600);
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

#[test]
fn a_file_that_is_named_by_its_descriptor_is_not_replaced() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
    assert!(is_replaced(file.path()));
    assert!(!is_replaced(format!("/dev/fd/{descriptor}").as_ref()));
    // As /dev/stderr is.
    let folder = tempfile::tempdir().unwrap();
    let link = folder.path().join("link");
    std::os::unix::fs::symlink(format!("/proc/self/fd/{descriptor}"), &link).unwrap();
    assert!(!is_replaced(&link));
}
