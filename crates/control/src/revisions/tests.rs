//! Sequences of changes, each stored and read back as the log would.

use serde_json::{Value, from_value, json};

use super::*;
use crate::file;

const APPLIED_S: u64 = 1000;

fn first(nodes: usize) -> Running {
    let settings = node::settings(&Config::parse(&file(nodes)).unwrap());
    Running::new(1, settings.into(), Instant::now()).unwrap()
}

fn with_policy(name: &str) -> String {
    format!("{}[policy.{name}]\n", file(3))
}

fn commit(old: &Running, text: &str, terms: Terms) -> Running {
    let new = Config::parse(text).unwrap();
    let authorship = Authorship::new(None, Origin::Api);
    let (settings, ..) = old.successor((&new, &[]), terms, Entry::at(APPLIED_S), authorship);
    Running::new(old.version + 1, settings.into(), old.first_seen).unwrap()
}

fn apply(old: &Running, text: &str, mut options: Value) -> Result<Running, Refused> {
    options["source"] = json!({ "text": text });
    let terms = old.terms(&from_value(options).unwrap(), &Config::parse(text).unwrap())?;
    Ok(commit(old, text, terms))
}

fn unconfirmed() -> Running {
    apply(
        &first(3),
        &with_policy("a"),
        json!({ "confirm_within_s": 60 }),
    )
    .unwrap()
}

fn refusal<T>(result: Result<T, Refused>) -> String {
    result.err().expect("it was accepted").to_string()
}

#[test]
fn a_file_replaces_only_the_revision_that_its_author_saw() {
    let second = apply(&first(3), &with_policy("a"), json!({})).unwrap();
    let revision = second.history.current(2).revision;
    for (options, is_accepted) in [
        (json!({}), false),
        (json!({ "if_revision": "2-ffffffff" }), false),
        (json!({ "if_version": 2, "if_time_s": 5 }), false),
        (json!({ "if_version": 2 }), true),
        (json!({ "if_revision": revision }), true),
        (json!({ "force": true }), true),
    ] {
        let result = apply(&second, &with_policy("b"), options.clone());
        assert_eq!(result.is_ok(), is_accepted, "{options}");
    }
}

#[test]
fn bug_1586_the_first_routers_of_a_location_must_keep_its_costs() {
    let (costs, routers) = ("costs = { '10.0.0.2' = 5 }\n", "routers = ['10.0.0.1']\n");
    for head in [
        "[igp]\n".to_owned(),
        format!("[igp]\n{routers}[igp.location.a]\n"),
    ] {
        let text = |keys: &[&str]| format!("{}{head}{}", file(3), keys.concat());
        let change = |old: &Running, keys: &[&str], force: bool| {
            apply(old, &text(keys), json!({ "if_version": 2, "force": force }))
        };
        let old = commit(&first(3), &text(&[costs]), USUAL);
        assert!(refusal(change(&old, &[routers], false)).contains("add `routers` now"));
        change(&old, &[routers], true).unwrap();
        change(&old, &[costs, routers], false).unwrap();
        let learning = commit(&first(3), &text(&[costs, routers]), USUAL);
        apply(&learning, &text(&[routers]), json!({ "if_version": 2 })).unwrap();
    }
}

#[test]
fn no_file_is_applied_until_the_last_change_is_confirmed_by_name() {
    let (second, seen) = (unconfirmed(), || json!({ "if_version": 2 }));
    assert!(refusal(apply(&second, &with_policy("b"), seen())).contains("awaits"));
    let confirm = |it: &Running, asked| it.check_confirmation(&from_value(asked).unwrap());
    assert!(refusal(confirm(&second, json!({}))).contains("--if-version 2"));
    confirm(&second, seen()).unwrap();
    let confirmed = commit(&second, second.config.text(), USUAL);
    assert!(refusal(confirm(&confirmed, seen())).contains("nothing awaits"));
    assert_eq!(confirmed.earlier(None).unwrap(), (1, &*file(3)));
    apply(&confirmed, &with_policy("b"), seen()).unwrap();
}

#[test]
fn removing_a_node_must_be_asked_for_and_cannot_await_confirmation() {
    let remove = |options| apply(&first(4), &file(3), options);
    assert!(refusal(remove(json!({}))).contains("take n3 out"));
    let timed = json!({ "remove_nodes": true, "confirm_within_s": 60 });
    assert_eq!(refusal(remove(timed)), CANNOT_PROMISE);
    remove(json!({ "remove_nodes": true })).unwrap();
}

#[test]
fn the_time_of_day_counts_only_if_no_node_knows_the_age() {
    let (running, seconds) = (unconfirmed(), Duration::from_secs);
    let left = |age: Option<u64>, seen_for| {
        let now = running.first_seen + seconds(seen_for);
        running.time_left(age.map(seconds), seconds(APPLIED_S + 41), now)
    };
    assert_eq!(left(Some(10), 0), Some(seconds(50)));
    assert_eq!(left(None, 0), Some(seconds(20)));
    assert_eq!(left(None, 70), Some(Duration::ZERO));
}

#[test]
fn a_rollback_does_not_undo_the_one_that_the_timer_made() {
    let running = commit(
        &unconfirmed(),
        &file(3),
        Terms::Rollback {
            has_timed_out: true,
        },
    );
    assert_eq!(refusal(running.earlier(None)), ALREADY_UNDONE);
    assert_eq!(running.earlier(Some(2)).unwrap().0, 2);
}

/// Bug 1000.
#[test]
fn a_named_revision_must_be_the_one_in_force() {
    let second = unconfirmed();
    let revision = second.history.current(2).revision;
    let confirmed = commit(&second, second.config.text(), USUAL);
    let applies = |options| apply(&confirmed, &file(3), options).is_ok();
    assert!(!applies(json!({ "if_revision": revision })));
    assert!(applies(json!({ "if_revision": revision, "if_version": 2 })));
}

/// Bug 1010.
#[test]
fn a_version_that_a_hand_over_has_used_up_renumbers_no_other() {
    let second = commit(&first(3), &with_policy("a"), USUAL);
    for (before, expected) in [(first(3), &[2, 1][..]), (second, &[3, 2, 1])] {
        let released = Running::new(expected[0], before.settings, before.first_seen).unwrap();
        let all = released.history.revisions(released.version);
        assert_eq!(Vec::from_iter(all.iter().map(|it| it.version)), expected);
        assert_eq!(
            all[1].revision,
            before.history.current(before.version).revision
        );
        assert_eq!(
            released.text(before.version).unwrap().0,
            before.config.text()
        );
    }
}
