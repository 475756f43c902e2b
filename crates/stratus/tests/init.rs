//! `stratus init` as a process, whose writes can be made to fail.

use std::{net::Shutdown, os::fd::OwnedFd, os::unix::net::UnixStream, process::Command};

#[test]
fn a_write_that_fails_leaves_nothing_that_the_next_run_takes_for_done() {
    let folder = tempfile::tempdir().unwrap();
    let init = |limits: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{limits} exec \"$0\" init --config a.toml")]);
        shell.arg(env!("CARGO_BIN_EXE_stratus"));
        let done = shell.current_dir(&folder).output().unwrap();
        done.status.success()
    };
    assert!(init("") && init(""));
    let token = folder.path().join("certs/admin.token");
    std::fs::remove_file(&token).unwrap();
    assert!(!init("trap '' XFSZ; ulimit -f 0;"));
    assert!(init(""));
    assert!(!std::fs::read(token).unwrap().is_empty());
}

#[test]
fn a_reader_that_has_left_stops_no_work_and_gets_no_complaint() {
    let folder = tempfile::tempdir().unwrap();
    let init = "init --config a.toml";
    for command in [init, init, "completions bash", "config schema"] {
        // A reader that was merely dropped could live on in another test's child.
        let (output, _reader) = UnixStream::pair().unwrap();
        output.shutdown(Shutdown::Write).unwrap();
        let mut stratus = Command::new(env!("CARGO_BIN_EXE_stratus"));
        stratus.args(command.split(' ')).current_dir(&folder);
        let done = stratus.stdout(OwnedFd::from(output)).output().unwrap();
        assert!(done.status.success() && done.stderr.is_empty(), "{done:?}");
    }
    assert!(folder.path().join("certs/admin.token").exists());
}
