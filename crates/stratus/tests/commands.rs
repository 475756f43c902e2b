//! The command line, against a node that gives set answers.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use serde_json::{Value, json};

/// Runs a command. The node gives the `answers` in turn, and then closes its socket.
fn run(folder: &Path, words: &[&str], answers: Vec<Value>, stdout: Stdio) -> Output {
    let socket = folder.join("api.sock");
    _ = std::fs::remove_file(&socket);
    let listener = UnixListener::bind(&socket).unwrap();
    std::thread::spawn(move || {
        for answer in answers {
            let (mut stream, mut bytes) = (BufReader::new(listener.accept().unwrap().0), 0);
            let lines = (&mut stream).lines().map(Result::unwrap);
            for line in lines.take_while(|it| !it.is_empty()) {
                bytes =
                    (line.strip_prefix("content-length: ")).map_or(bytes, |it| it.parse().unwrap());
            }
            stream.read_exact(&mut vec![0; bytes]).unwrap();
            write!(stream.get_mut(), "HTTP/1.1 200 OK\r\n\r\n{answer}").unwrap();
        }
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_stratus"));
    command.current_dir(folder).env("XDG_STATE_HOME", folder);
    let command = command.arg("--socket").arg(socket).args(words);
    command.stdout(stdout).output().unwrap()
}

fn cluster(states: &[&str]) -> Value {
    let node = |(number, state)| {
        json!({"name": format!("n{number}"), "state": state, "slots": 0, "standby_slots": 0,
            "shards": 0, "doors": 0, "leaving": false})
    };
    let nodes = Vec::from_iter((0..).zip(states).map(node));
    json!({"settled": true, "degraded": false, "failures_tolerated": 0, "config_version": 1, "nodes": nodes})
}

#[test]
fn a_drain_ends_when_its_node_has_been_removed_or_undrained() {
    let folder = tempfile::tempdir().unwrap();
    for (last, said) in [
        (&["up"][..], "can be stopped"),
        (&["up", "up"], "do not stop it"),
    ] {
        let all = [
            &["up", "up"][..],
            &["up", "draining"],
            &["up", "draining"],
            last,
        ];
        let words = ["node", "drain", "n1"];
        let done = run(
            folder.path(),
            &words,
            all.map(cluster).into(),
            Stdio::piped(),
        );
        assert_eq!(done.status.success(), last.len() == 1);
        let text = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
        assert!(text.contains(said), "{text}");
    }
}

#[test]
fn only_what_has_been_printed_counts_as_seen() {
    let history =
        json!([{"version": 2, "revision": "2-ab", "time_s": 9, "comment": "", "history_id": 7}]);
    let outcome = json!({"version": 2, "revision": "2-ab", "time_s": 9, "applied": false, "unsaved": false, "underway": false,
        "diff": config::Diff::default(), "overwrites": []});
    for (words, answers, note) in [
        (
            &["config", "diff", "a.toml"][..],
            vec![outcome.clone()],
            "a.toml.version",
        ),
        (
            &["config", "history"],
            vec![history.clone()],
            "stratus/seen/2-ab",
        ),
        (
            &["config", "rollback", "--dry-run"],
            vec![history, outcome],
            "stratus/seen/7-back",
        ),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
        std::fs::write(folder.path().join("a.toml"), text).unwrap();
        for (device, is_seen) in [("/dev/full", false), ("/dev/null", true)] {
            let stdout = std::fs::File::options().write(true).open(device).unwrap();
            let done = run(folder.path(), words, answers.clone(), stdout.into());
            assert_eq!(done.status.success(), is_seen, "{done:?}");
            assert_eq!(folder.path().join(note).exists(), is_seen, "{words:?}");
        }
    }
}

#[test]
fn a_variable_that_names_a_socket_does_not_outrank_the_option_that_names_an_api() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_stratus"));
    command.env("STRATUS_SOCKET", folder.path().join("api.sock"));
    let mut error = |words: &[&str]| {
        let done = command.args(words).output().unwrap();
        String::from_utf8(done.stderr).unwrap()
    };
    assert!(error(&["show", "cluster"]).contains("cannot open"));
    assert!(error(&["--api", "127.0.0.1:1"]).starts_with("error: cannot reach a node"));
}

#[test]
fn a_dump_to_a_descriptor_keeps_what_its_file_has() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("archive");
    std::fs::write(&path, "1").unwrap();
    for (answers, expected) in [(vec![], "1"), (vec![json!(2)], "12")] {
        let stdout = std::fs::File::options().append(true).open(&path).unwrap();
        let words = ["dump", "mrt", "/dev/stdout"];
        run(folder.path(), &words, answers, stdout.into());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
    }
}

/// Bug 977.
#[test]
fn a_rollback_succeeds_only_if_it_was_saved() {
    let folder = tempfile::tempdir().unwrap();
    for unsaved in [false, true] {
        let outcome = json!({"version": 3, "revision": "3-ab", "applied": true, "unsaved": unsaved, "underway": false,
            "diff": config::Diff::default(), "overwrites": []});
        let (words, answers) = (["config", "rollback"], vec![json!([]), outcome]);
        let done = run(folder.path(), &words, answers, Stdio::piped());
        assert_eq!(done.status.success(), !unsaved, "{done:?}");
    }
}

/// Bug 974.
#[test]
fn a_cluster_with_a_node_that_cannot_save_is_not_redundant() {
    let folder = tempfile::tempdir().unwrap();
    for state in ["up", "unsaved"] {
        let answers = vec![json!("ready"), cluster(&["up", state])];
        let words = ["wait", "--redundant", "--timeout", "2s"];
        let done = run(folder.path(), &words, answers, Stdio::piped());
        assert_eq!(done.status.success(), state == "up", "{done:?}");
    }
}
