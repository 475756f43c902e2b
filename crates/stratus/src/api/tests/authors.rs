//! Several authors of one configuration (bug 1820).

use super::*;

const LEAKER: [u8; 4] = [10, 1, 0, 9];

fn with_peers(last_bytes: &[u8]) -> String {
    let peer = |it| format!("[[peer]]\naddress = '10.1.0.{it}'\ngroup = 'g'\n");
    file(3) + "[group.g]\nrole = 'client'\n" + &String::from_iter(last_bytes.iter().map(peer))
}

/// As the command line does it: a dry run, and then the change at the revision that this has shown.
async fn diff_and_apply(bench: &mut Bench, name: &str, text: &str) -> Reply<Outcome> {
    let api = bench.api(bench.alive().next().unwrap());
    let mut asked = json!({"source": {"text": text}, "dry_run": true});
    let propose = |asked| {
        let asked = model::Proposal {
            file: from_value(json!({"name": name})).unwrap(),
            ..from_value(asked).unwrap()
        };
        configuration::propose(api.clone(), Json(asked))
    };
    let shown = bench.serve(propose(asked.clone())).await.unwrap();
    (asked["dry_run"], asked["if_version"]) = (false.into(), shown.version.into());
    let answer = bench.serve(propose(asked)).await;
    assert_eq!(answer.is_ok(), shown.undoes.is_empty());
    answer
}

async fn roll_back(bench: &mut Bench, version: Option<u64>) {
    let asked = json!({"source": {"version": version}, "force": true});
    let answer = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
    _ = bench.serve(answer).await.unwrap();
}

async fn disable(bench: &mut Bench) -> Json<Outcome> {
    let message = Query(from_value(json!({"message": "leaks"})).unwrap());
    let answer = configuration::edits::disable(bench.api(0), Path(LEAKER.into()), message);
    bench.serve(answer).await.unwrap()
}

async fn is_disabled(bench: &mut Bench) -> bool {
    let api = bench.api(0);
    let running = bench.serve(api.in_force()).await.unwrap();
    !running.config.router.disabled_peers.is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_file_does_not_delete_anothers_peer_after_a_leaders_death_or_a_cold_start() {
    let mut bench = Bench::running(3).await;
    assert!(
        diff_and_apply(&mut bench, "master", &with_peers(&[1]))
            .await
            .is_ok()
    );
    // More versions than the history keeps.
    for round in 0..25 {
        let text = with_peers(&[1, 2]) + &format!("# {round}");
        assert!(diff_and_apply(&mut bench, "job", &text).await.is_ok());
    }
    let leader = bench.settle().await;
    bench.kill(leader);
    bench.run(3).await;
    let stale = with_peers(&[1, 3]);
    let refusal = error(diff_and_apply(&mut bench, "master", &stale).await);
    assert!(refusal.contains("from job: peer[10.1.0.2]"), "{refusal}");
    (0..3).for_each(|n| bench.start(n));
    bench.settle().await;
    assert!(diff_and_apply(&mut bench, "master", &stale).await.is_err());
    for peers in [&[1, 2, 3][..], &[3]] {
        assert!(
            diff_and_apply(&mut bench, "master", &with_peers(peers))
                .await
                .is_ok()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_file_can_be_applied_again_after_either_kind_of_rollback() {
    let (mut bench, text) = (Bench::running(3).await, with_peers(&[1]));
    _ = bench
        .serve(apply(bench.api(0), &text, Some(2)))
        .await
        .unwrap();
    bench.run(10).await;
    for _ in 0..2 {
        assert!(
            diff_and_apply(&mut bench, "master", &text)
                .await
                .unwrap()
                .applied
        );
        roll_back(&mut bench, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_enable_or_the_rollback_of_that_very_command_lets_a_disabled_peer_up() {
    let mut bench = Bench::running(3).await;
    let force = async |bench: &mut Bench, peers: &[u8]| {
        let text = with_peers(peers);
        bench.serve(apply(bench.api(0), &text, None)).await.unwrap()
    };
    let first = force(&mut bench, &[9]).await.version;
    _ = disable(&mut bench).await;
    roll_back(&mut bench, None).await;
    assert!(!is_disabled(&mut bench).await);
    _ = disable(&mut bench).await;
    assert!(!force(&mut bench, &[9]).await.applied);
    for peers in [&[1, 9][..], &[1], &[2, 9]] {
        assert_eq!(force(&mut bench, peers).await.kept_disabled.len(), 1);
    }
    roll_back(&mut bench, Some(first)).await;
    assert!(bench.status(0).settings.text.contains("leaks"));
    let enable = configuration::edits::enable(bench.api(0), Path(LEAKER.into()));
    _ = bench.serve(enable).await.unwrap();
    assert!(!is_disabled(&mut bench).await);
    roll_back(&mut bench, None).await;
    _ = force(&mut bench, &[9]).await;
    assert!(is_disabled(&mut bench).await);
}

#[tokio::test(start_paused = true)]
async fn a_file_enables_the_peer_that_it_disabled_unless_the_command_has_named_that_too() {
    let (mut bench, up) = (Bench::running(3).await, with_peers(&[9]));
    let down = up.replace("asn =", "disabled_peers = ['10.1.0.9'], asn =");
    for by_command in [false, true] {
        _ = diff_and_apply(&mut bench, "master", &down).await.unwrap();
        if by_command {
            _ = disable(&mut bench).await;
            assert!(!disable(&mut bench).await.applied);
        }
        _ = diff_and_apply(&mut bench, "master", &up).await.unwrap();
        assert_eq!(is_disabled(&mut bench).await, by_command);
    }
}

#[tokio::test(start_paused = true)]
async fn bug_3103_a_file_does_not_remove_its_peer_unseen_once_a_program_has_added_that_too() {
    let mut bench = Bench::running(3).await;
    _ = (diff_and_apply(&mut bench, "master", &with_peers(&[1, 2])).await).unwrap();
    for is_recorded in [true, false] {
        let add = change(
            bench.api(0),
            "put /v1/peers/10.1.0.2",
            json!({"group": "g"}),
        );
        let added = bench.serve(add).await.unwrap();
        assert!(added.applied == is_recorded && added.diff.changes.is_empty());
    }
    let refusal = error(diff_and_apply(&mut bench, "master", &with_peers(&[1])).await);
    assert!(refusal.contains("peer add 10.1.0.2"), "{refusal}");
    // Once is enough, also if a file has come between.
    _ = (diff_and_apply(&mut bench, "master", &with_peers(&[2])).await).unwrap();
    let add = change(
        bench.api(0),
        "put /v1/peers/10.1.0.2",
        json!({"group": "g"}),
    );
    assert!(!bench.serve(add).await.unwrap().applied);
}

/// Bug 1825.
#[tokio::test(start_paused = true)]
async fn a_peer_without_a_session_is_named_but_not_as_a_session() {
    let mut bench = Bench::running(3).await;
    bench.connect_peer().await;
    let text = bench.status(0).settings.text.clone();
    let more = text
        + "\n[group.idle]\nrole = 'client'\npassive = true\n[[peer]]\naddress = '10.1.0.1'\ngroup = 'idle'\n";
    _ = bench.serve(apply(bench.api(0), &more, None)).await.unwrap();
    let outcome = bench.serve(apply(bench.api(0), &file(3), None)).await;
    let shown = outcome.unwrap().diff.to_string();
    assert!(
        shown.contains("Resets the session with 192.0.2.7"),
        "{shown}"
    );
    assert!(shown.contains("No session now with 10.1.0.1."), "{shown}");
    assert_eq!(shown.matches("Resets").count(), 1);
}
