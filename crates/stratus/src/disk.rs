//! The data folder: one file that is replaced whole, and a lock that keeps a second node out.
//!
//! Only the configuration lives here. What the bytes mean, and whether they are intact, is for
//! [`cluster::Member`] to say.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use tracing::warn;

const STATE: &str = "state";

/// A data folder that this process alone uses.
pub(crate) struct DataDir {
    path: PathBuf,
    /// Holds the lock, and makes renames durable.
    folder: File,
}

impl DataDir {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let folder = fs::create_dir_all(path)
            .and_then(|()| File::open(path))
            .with_context(|| format!("cannot open the data folder {}", path.display()))?;
        match folder.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                bail!("another node uses {}; give each its own", path.display())
            }
            Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
        }
        let path = path.to_owned();
        Ok(Self { path, folder })
    }

    /// What was last saved. A node that starts without it will overwrite it, and most reasons why it cannot
    /// be read pass, or strike all nodes alike. So only a damaged file counts as none, and only where
    /// other nodes have copies, as a cluster must form although one disk is bad.
    pub(crate) fn load(&self, has_fellows: bool) -> anyhow::Result<Option<Vec<u8>>> {
        let path = self.path.join(STATE);
        let name = path.display();
        match fs::read(&path) {
            Ok(bytes) => return Ok(Some(bytes)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                bail!("cannot read {name}: {error}; give it to the user that runs the node")
            }
            Err(error) if has_fellows && is_damage(&error) => {
                warn!(%error, "cannot read {name}; starting without it");
                match keep(&path) {
                    Ok(kept) => warn!(
                        "it is kept as {}, in case the disk recovers",
                        kept.display()
                    ),
                    Err(error) => warn!(%error, "nor can it be kept"),
                }
            }
            Err(error) => bail!(
                "cannot read {name}: {error}; try again, or move it aside to start without it, but \
                 keep it, as it may be the last copy of the configuration"
            ),
        }
        Ok(None)
    }

    /// Replaces the file so that a power cut leaves either the old one or the new.
    pub(crate) fn save(&self, bytes: &[u8]) -> io::Result<()> {
        let fresh = self.path.join(STATE).with_extension("new");
        // The configuration may hold passwords.
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&fresh)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(fresh, self.path.join(STATE))?;
        self.folder.sync_all()
    }
}

/// A bad sector, a checksum or structure of the file system that is wrong, or a folder in the file's place.
fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN | libc::EISDIR)
    )
}

/// Gives a file a second name, which no save replaces and no other file gets.
fn keep(path: &Path) -> io::Result<PathBuf> {
    let kept = path.with_extension(format!("unread-{}", path.symlink_metadata()?.ino()));
    match fs::hard_link(path, &kept) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(kept),
    }
}

/// Closing is not enough while a child that is being started shares the descriptor.
impl Drop for DataDir {
    fn drop(&mut self) {
        _ = self.folder.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_save_is_found_by_the_next_user_and_there_is_one_user_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let first = DataDir::open(folder.path()).unwrap();
        assert_eq!(first.load(false).unwrap(), None);
        first.save(b"a long first version").unwrap();
        first.save(b"second").unwrap();
        assert!(DataDir::open(folder.path()).is_err());
        drop(first);
        let second = DataDir::open(folder.path()).unwrap();
        assert_eq!(second.load(false).unwrap().unwrap(), b"second");
    }

    /// A folder whose file is a link to `target`.
    fn linked_to(target: &str) -> (tempfile::TempDir, DataDir) {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(target, folder.path().join(STATE)).unwrap();
        let disk = DataDir::open(folder.path()).unwrap();
        (folder, disk)
    }

    /// Nothing is mapped at its start, so reading it fails as a bad sector does.
    const DAMAGED: &str = "/proc/self/mem";

    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_an_empty_disk() {
        let (_folder, in_a_loop) = linked_to(STATE);
        assert!(in_a_loop.load(false).is_err() && in_a_loop.load(true).is_err());
        let (_folder, damaged) = linked_to(DAMAGED);
        assert!(damaged.load(false).is_err());
    }

    #[test]
    fn a_damaged_file_keeps_no_node_from_its_fellows_and_outlasts_the_next_save() {
        let (folder, disk) = linked_to(DAMAGED);
        (0..2).for_each(|_| assert_eq!(disk.load(true).unwrap(), None));
        disk.save(b"new").unwrap();
        assert_eq!(disk.load(true).unwrap().unwrap(), b"new");
        let files = fs::read_dir(folder.path()).unwrap();
        let kept = files.filter_map(|it| it.unwrap().path().read_link().ok());
        assert_eq!(Vec::from_iter(kept), [Path::new(DAMAGED)]);
    }

    /// It holds nothing that could be lost, and no save replaces it.
    #[test]
    fn nor_does_a_folder_in_the_place_of_the_file() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join(STATE)).unwrap();
        let disk = DataDir::open(folder.path()).unwrap();
        assert_eq!(disk.load(true).unwrap(), None);
        assert!(disk.save(b"new").is_err());
    }
}
