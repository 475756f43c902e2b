//! Adding and removing peers.

use futures_util::future::join_all;

use super::super::bench::PEER;
use super::*;

const GROUP: &str = "[group.g]\nrole = 'client'\npassive = true\npassword = 'of-group'\n";

async fn with_group(nodes: usize) -> Bench {
    let mut bench = Bench::running(nodes).await;
    let text = file(nodes) + GROUP;
    _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    bench
}

async fn ask(bench: &mut Bench, line: &str, body: serde_json::Value) -> Reply<Outcome> {
    bench.serve(change(bench.api(0), line, body)).await
}

fn text(bench: &Bench) -> String {
    bench.status(0).settings.text.clone()
}

async fn state_of_peer(bench: &mut Bench) -> String {
    let peer = bench.serve(peers::one(bench.api(0), Path(PEER))).await;
    peer.unwrap().0.state
}

#[tokio::test(start_paused = true)]
async fn twenty_writers_and_a_dying_leader_lose_no_edit() {
    for dies_at in [3, 40, 47, 54, 61, 200] {
        let mut bench = with_group(5).await;
        let leader = (0..5)
            .find(|&n| bench.status(0).leader == Some(id(n)))
            .unwrap();
        let others = Vec::from_iter((0..5).filter(|&n| n != leader));
        let write = |writer: usize| {
            let api = bench.api(others[writer % 4]);
            async move {
                let line = format!("put /v1/peers/10.9.{writer}.0/24");
                change(api, &line, json!({"group": "g"}))
                    .await
                    .unwrap()
                    .version
            }
        };
        let (writers, mut ticks) = (join_all((0..20).map(write)), 0);
        let kill = |bench: &mut Bench| {
            ticks += 1;
            if ticks == dies_at {
                bench.kill(leader);
            }
        };
        let mut versions = bench.serve_with(writers, kill).await;
        assert!(ticks > dies_at);
        versions.sort();
        assert_eq!(versions, Vec::from_iter(3..23));
        bench.run(1).await;
        let config = config::Config::parse(&bench.status(others[0]).settings.text).unwrap();
        assert_eq!(config.peers().count(), 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_keeps_no_other_from_its_turn() {
    let mut bench = with_group(3).await;
    let leader = (0..3)
        .find(|&n| bench.status(0).leader == Some(id(n)))
        .unwrap();
    let write = |writer: usize| {
        let api = bench.api((leader + writer / 20) % 3);
        async move {
            let line = format!("put /v1/peers/10.9.0.{writer}");
            change(api, &line, json!({"group": "g"}))
                .await
                .unwrap()
                .version
        }
    };
    let writers = join_all((0..21).map(write));
    assert!(bench.serve(writers).await[20] <= 4);
    // Nobody has worked in vain.
    let is_read = |it: &&(usize, Question)| matches!(it.1, Question::Prepare(_));
    assert_eq!(bench.questions.iter().filter(is_read).count(), 2 * 22);
}

#[tokio::test(start_paused = true)]
async fn an_edit_is_made_once_is_audited_and_can_be_rolled_back() {
    let mut bench = with_group(3).await;
    let (before, entry) = (text(&bench), json!({"group": "g", "password": "of-peer"}));
    let tried = ask(
        &mut bench,
        "put /v1/peers/10.9.0.1?dry_run=true",
        entry.clone(),
    )
    .await
    .unwrap();
    assert!(!tried.applied && tried.diff.changes.len() == 3 && text(&bench) == before);
    let added = ask(&mut bench, "put /v1/peers/10.9.0.1", entry.clone())
        .await
        .unwrap();
    assert_eq!(added.diff, tried.diff);
    let after = text(&bench);
    for entry in [entry, json!({"group": "g", "password": "<hidden>"})] {
        assert!(
            !ask(&mut bench, "put /v1/peers/10.9.0.1", entry)
                .await
                .unwrap()
                .applied
        );
    }
    let removed = ask(&mut bench, "delete /v1/peers/10.9.0.1", json!(null))
        .await
        .unwrap();
    assert_eq!(text(&bench), before);
    assert!(
        !ask(&mut bench, "delete /v1/peers", json!(["10.9.0.1"]))
            .await
            .unwrap()
            .applied
    );
    let back = json!({"source": {"version": null}, "if_revision": removed.revision});
    _ = ask(&mut bench, "post /v1/config", back).await.unwrap();
    assert_eq!(text(&bench), after);
    bench.run(1).await;
    let trail = bench.api(1).trail.all().into_iter();
    let mut trail =
        Vec::from_iter(trail.map(|it| format!("{}: {}", it.action, it.outcome.unwrap())));
    trail.retain(|it| it.contains("version"));
    trail.sort();
    let expected = [
        "config rollback: done: version 5",
        "peer add 10.9.0.1: done: version 3",
        "peer remove 10.9.0.1: done: version 4",
    ];
    assert_eq!(trail, expected);
}

#[tokio::test(start_paused = true)]
async fn bad_input_names_its_cause_and_changes_nothing() {
    let mut bench = with_group(1).await;
    let (before, good) = (text(&bench), json!({"address": "10.9.0.1", "group": "g"}));
    for (line, body, cause) in [
        (
            "put /v1/peers",
            json!([good, {"address": "10.9.0.2", "group": "h"}]),
            "peer 10.9.0.2: there is no group",
        ),
        ("put /v1/peers", json!([good, good]), "listed twice"),
        ("put /v1/peers", json!([{"group": "g"}]), "no `address`"),
        ("put /v1/peers", json!("hunter2"), "a list of objects"),
        ("put /v1/peers", json!(["x".repeat(3 << 20)]), "fewer peers"),
        ("put /v1/peers/10.9.0.2", good.clone(), "another address"),
        (
            "put /v1/peers/10.9.0.1/24",
            json!({"group": "g"}),
            "write 10.9.0.0/24",
        ),
        (
            "put /v1/peers/2001:db8::1",
            json!({"group": "g"}),
            "no service address",
        ),
        (
            "put /v1/peers/10.9.0.1",
            json!({"group": "g", "asn": null}),
            "null",
        ),
        (
            "put /v1/peers/10.9.0.1",
            json!({"group": "g", "password": "<hidden>"}),
            "10.9.0.1 has none",
        ),
        ("put /v1/peers/10.9.0.1?dryrun=true", good.clone(), "dryrun"),
        ("delete /v1/peers/pe1", json!(null), "not an address"),
        ("delete /v1/peers", json!(null), "a list of addresses"),
    ] {
        let Failure(status, error) = ask(&mut bench, line, body).await.err().expect(cause);
        assert!(
            status.is_client_error() && error.contains(cause),
            "{cause}: {error}"
        );
        assert!(!error.contains("hunter2") && text(&bench) == before);
    }
}

/// P7.
#[tokio::test(start_paused = true)]
async fn only_a_session_whose_address_is_removed_ends_without_force() {
    let mut bench = Bench::running(3).await;
    bench.connect_peer().await;
    let (own, range) = (format!("/v1/peers/{PEER}"), "/v1/peers/192.0.2.0/24");
    _ = ask(&mut bench, &format!("put {range}"), json!({"group": "g"}))
        .await
        .unwrap();
    let removed = ask(&mut bench, &format!("delete {own}"), json!(null))
        .await
        .unwrap();
    assert!(removed.diff.resets.is_empty() && removed.still_admitted.len() == 1);
    let signed = json!({"group": "g", "password": "new"});
    for (line, body) in [
        (format!("delete {range}"), json!(null)),
        (format!("put {own}"), signed),
    ] {
        let tried = ask(&mut bench, &format!("{line}?dry_run=true"), body.clone()).await;
        assert_eq!(tried.unwrap().also_ends, [PEER]);
        assert!(error(ask(&mut bench, &line, body).await).contains("sessions with 192.0.2.7;"));
    }
    _ = ask(&mut bench, &format!("put {own}"), json!({"group": "g"}))
        .await
        .unwrap();
    _ = ask(&mut bench, &format!("delete {range}"), json!(null))
        .await
        .unwrap();
    assert_eq!(state_of_peer(&mut bench).await, "established");
    let removed = ask(&mut bench, &format!("delete {own}"), json!(null))
        .await
        .unwrap();
    assert!(
        removed
            .diff
            .to_string()
            .contains("Resets the session with 192.0.2.7")
    );
    assert_ne!(state_of_peer(&mut bench).await, "established");
}

#[tokio::test(start_paused = true)]
async fn new_settings_for_a_session_are_tried_on_its_routes() {
    let mut bench = Bench::running(3).await;
    bench.connect_peer().await;
    bench.announce("203.0.113.0/24");
    let policy = text(&bench) + "[policy.none]\ndefault = 'reject'\n";
    _ = bench
        .serve(apply(bench.api(0), &policy, None))
        .await
        .unwrap();
    let (line, entry) = (
        format!("put /v1/peers/{PEER}"),
        json!({"group": "g", "import": "none"}),
    );
    assert!(error(ask(&mut bench, &line, entry.clone()).await).contains("--allow-loss"));
    let allowed = ask(&mut bench, &(line + "?allow_loss_percent=100"), entry).await;
    assert!(allowed.unwrap().applied);
}

#[tokio::test(start_paused = true)]
async fn a_shown_text_can_be_applied_but_not_over_a_later_edit() {
    let mut bench = with_group(1).await;
    let shown = config::Config::parse(&text(&bench)).unwrap().public_text();
    assert!(
        !bench
            .serve(apply(bench.api(0), &shown, None))
            .await
            .unwrap()
            .applied
    );
    let shown = shown + "hold_time = 30\n";
    let applied = bench
        .serve(apply(bench.api(0), &shown, None))
        .await
        .unwrap();
    assert_eq!(applied.diff.changes.len(), 1);
    assert_eq!(text(&bench), file(1) + GROUP + "hold_time = 30\n");

    let added = ask(&mut bench, "put /v1/peers/10.9.0.1", json!({"group": "g"}))
        .await
        .unwrap();
    let asked = json!({"source": {"text": shown}, "dry_run": true, "if_version": added.version});
    let mut asked: model::Proposal = from_value(asked).unwrap();
    asked.file = Some(from_value(json!({"name": "f", "has_edit": applied.last_edit})).unwrap());
    let tried = bench
        .serve(configuration::propose(bench.api(0), Json(asked)))
        .await;
    assert_eq!(tried.unwrap().undoes[0].revision, added.revision);
}
