//! `stratus init` as a process, whose writes can be made to fail.

use std::process::Command;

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
