//! The Unix socket through which the machine's administrators change things.
//!
//! Whoever may open it may do everything, so its mode is the permission: the node's user, that
//! user's group, and root.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use socket2::{Domain, SockAddr, Socket, Type};

/// Where the package's unit has it. Only root can make that folder.
pub(crate) const PACKAGED_SOCKET: &str = "/run/stratus/api.sock";
const MODE: u32 = 0o660;

/// A socket's address holds only 107 bytes, so it names the folder by a descriptor.
fn with_short_name<T>(path: &Path, action: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = std::path::absolute(path)?;
    match (path.parent(), path.file_name()) {
        (Some(folder), Some(name)) if path.as_os_str().len() > 107 => {
            let folder = File::open(folder)?;
            action(&PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd())).join(name))
        }
        _ => action(&path),
    }
}

pub(crate) fn connect(path: &Path) -> io::Result<tokio::net::UnixStream> {
    let stream = with_short_name(path, |path| UnixStream::connect(path))?;
    stream.set_nonblocking(true)?;
    tokio::net::UnixStream::from_std(stream)
}

/// Replaces a socket that a dead process has left. Nobody can connect before the mode is set.
pub(crate) fn listen(path: &Path) -> io::Result<UnixListener> {
    with_short_name(path, |path| {
        let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
        if is_socket && UnixStream::connect(path).is_err() {
            fs::remove_file(path)?;
        }
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.bind(&SockAddr::unix(path)?)?;
        fs::set_permissions(path, Permissions::from_mode(MODE))?;
        socket.listen(128)?;
        Ok(std::os::fd::OwnedFd::from(socket).into())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn others_may_not_open_it_and_only_a_dead_one_is_replaced_however_long_its_path() {
        let folder = tempfile::tempdir().unwrap();
        let deep = folder.path().join("d".repeat(150));
        fs::create_dir(&deep).unwrap();
        let path = deep.join("api.sock");
        let first = listen(&path).unwrap();
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o660
        );
        assert!(listen(&path).is_err());
        // A child that another test is starting may share the descriptor for a moment.
        socket2::SockRef::from(&first)
            .shutdown(std::net::Shutdown::Both)
            .unwrap();
        drop(first);
        listen(&path).unwrap();
    }
}
