//! The data folder: one file that is replaced whole, and a lock that keeps a second node out.
//!
//! Only the configuration lives here. What the bytes mean, and whether they are intact, is for
//! [`cluster::Member`] to say.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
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

    /// What was last saved. A file that the disk has lost counts as none: other nodes have copies.
    /// But wrong permissions tend to be wrong on every node, and all copies would be overwritten.
    pub(crate) fn load(&self) -> anyhow::Result<Option<Vec<u8>>> {
        let path = self.path.join(STATE);
        let name = path.display();
        match fs::read(&path) {
            Ok(bytes) => return Ok(Some(bytes)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                bail!("cannot read {name}: {error}; give it to the user that runs the node")
            }
            Err(error) => warn!(%error, "cannot read {name}; starting without it"),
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
        assert_eq!(first.load().unwrap(), None);
        first.save(b"a long first version").unwrap();
        first.save(b"second").unwrap();
        assert!(DataDir::open(folder.path()).is_err());
        drop(first);
        let second = DataDir::open(folder.path()).unwrap();
        assert_eq!(second.load().unwrap().unwrap(), b"second");
    }
}
