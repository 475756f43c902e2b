//! An answer has all that had happened when it was asked for, on whichever node, or it is an error.

use futures_util::StreamExt;
use serde_json::Value;

use super::super::bench::PEER;
use super::showing::with_routes;
use super::*;

/// They tell only of the node itself, or are for when there is no majority.
const WITHOUT_A_MAJORITY: [&str; 5] = [
    "/v1/audit",
    "/live",
    "/metrics",
    "/v1/socket",
    "/v1/cluster/stop",
];

async fn call(bench: &mut Bench, node: usize, method: &str, path: &str) -> (StatusCode, String) {
    let body = match (method, path) {
        (_, "/v1/config") => {
            json!({"source": {"text": bench.status(node).settings.text}, "dry_run": true})
        }
        (_, "/v1/peers") => json!([]),
        (_, "/v1/tokens") => json!({"name": "alice", "role": "read"}),
        ("put", _) => json!({"group": "g"}),
        _ => json!({"name": "n9", "address": "10.0.0.9:7179"}),
    };
    let answer = request(bench.api(node), method, path, body.to_string());
    bench.serve(answer).await
}

async fn get(bench: &mut Bench, node: usize, path: &str) -> String {
    let (status, body) = call(bench, node, "get", path).await;
    assert_eq!(status, StatusCode::OK, "{body}");
    body
}

async fn field(bench: &mut Bench, node: usize, path: &str, name: &str) -> Value {
    serde_json::from_str::<Value>(&get(bench, node, path).await).unwrap()[name].clone()
}

async fn last_error(bench: &mut Bench, node: usize) -> String {
    let path = format!("/v1/peers/{PEER}");
    field(bench, node, &path, "last_error").await.to_string()
}

/// It takes itself for a member of the majority, as one does that wakes from a pause.
#[tokio::test(start_paused = true)]
async fn a_node_that_has_only_just_been_cut_off_answers_nothing() {
    let mut bench = with_routes(3).await;
    let requests = operations::requests().filter(|it| !WITHOUT_A_MAJORITY.contains(&it.1));
    for (turn, (method, path)) in requests.enumerate() {
        let path = (path
            .replace("{address}", "192.0.2.8")
            .replace("{length}", "30")
            .replace("{name}", "n2"))
        .replace("/v1/history", "/v1/history?prefix=10.0.0.0/8")
        .replace("/explain", "/explain?prefix=10.0.0.0/8")
        .replace("/why", "/why?prefix=10.0.0.0/8&to=192.0.2.7");
        let node = turn % 3;
        bench.isolate(node);
        assert!(bench.status(node).has_majority);
        let (status, body) = call(&mut bench, node, method, &path).await;
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{path}: {body}");
        assert!(
            get(&mut bench, node, "/metrics")
                .await
                .contains("stratus_has_majority 0")
        );
        bench.heal();
        bench.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_behind_the_log_is_not_shown() {
    let mut bench = with_routes(5).await;
    let map = bench.status(0).map.unwrap();
    let decider =
        map.shards[rib::shard_of("192.168.0.0/24".parse::<bgp::Key>().unwrap()).index()].owner;
    let node = (0..5).find(|&n| !bench.copies().contains(&n) && id(n) != decider);
    let (node, path) = (node.unwrap(), "/v1/routes?prefix=192.168.0.0/24");
    bench.machines[node].backlog = Some(Vec::new());
    bench.announce("192.168.0.0/24");
    while get(&mut bench, (node + 1) % 5, path).await.is_empty() {}
    for path in [path, "/v1/routes", "/v1/explain?prefix=192.168.0.1"] {
        let (status, body) = call(&mut bench, node, "get", path).await;
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{path}: {body}");
    }
    bench.end_backlog(node);
    bench.settle().await;
    assert!(!get(&mut bench, node, path).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_summary_says_so_if_a_node_counts_by_an_old_map() {
    let mut bench = with_routes(5).await;
    let owner = bench.copies()[0];
    let (api, other) = (bench.api((owner + 1) % 5), (owner + 1) % 5);
    bench.machines[owner].backlog = Some(Vec::new());
    _ = bench.serve(drain(api, owner)).await.unwrap();
    for _ in 0..20 {
        let summary = nodes::summary(bench.api(other));
        let summary = bench.serve(summary).await.unwrap();
        let is_right = (summary.sessions, summary.paths) == (1, 1);
        assert!(is_right || !summary.silent_nodes.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn every_node_has_the_same_events_after_a_cut_and_a_change_of_leader() {
    let mut bench = with_routes(3).await;
    let leader = (0..3)
        .find(|&n| bench.status(n).leader == Some(id(n)))
        .unwrap();
    let other = (leader + 1) % 3;
    bench.isolate(leader);
    bench.run(2).await;
    for verb in ["disable", "enable"] {
        let path = format!("/v1/peers/{PEER}/{verb}");
        assert_eq!(
            call(&mut bench, other, "post", &path).await.0,
            StatusCode::OK
        );
    }
    bench.heal();
    bench.settle().await;
    bench.start(other);
    bench.settle().await;
    bench.run(1).await;
    let events = get(&mut bench, 0, "/v1/events").await;
    for node in 1..3 {
        assert_eq!(get(&mut bench, node, "/v1/events").await, events);
    }
    let lost = format!("n{leader} has lost touch");
    let down = format!("n{leader} is down");
    for text in [
        "version 3 is",
        "version 4 is",
        "session ended",
        &lost,
        &down,
    ] {
        assert_eq!(events.matches(text).count(), 1, "{text} in {events}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_error_is_the_newest_on_every_node_also_when_the_slot_has_come_back() {
    let mut bench = with_routes(3).await;
    let home = bench.copies()[0];
    for (message, verb) in [("first", "drain"), ("second", "undrain")] {
        let path = format!("/v1/peers/{PEER}/clear?message={message}");
        assert_eq!(call(&mut bench, 0, "post", &path).await.0, StatusCode::OK);
        for node in 0..3 {
            assert!(last_error(&mut bench, node).await.contains(message));
        }
        call(&mut bench, 0, "post", &format!("/v1/nodes/n{home}/{verb}")).await;
        bench.run(20).await;
        if verb == "drain" {
            bench.open_session().await;
        }
    }
    assert_eq!(bench.copies()[0], home);
    for node in 0..3 {
        assert!(last_error(&mut bench, node).await.contains("second"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_that_is_lost_with_its_copies_has_an_event_an_error_and_a_count() {
    for (nodes, reason) in [(3, "started afresh"), (7, "copies were lost")] {
        let mut bench = with_routes(nodes).await;
        let copies = bench.copies();
        (copies.iter().take(nodes.min(4) - 1)).for_each(|&n| bench.start(n));
        bench.settle().await;
        bench.run(2).await;
        let mut count = 0;
        for node in 0..nodes {
            assert!(last_error(&mut bench, node).await.contains(reason));
            let events = get(&mut bench, node, "/v1/events").await;
            assert_eq!(events.matches("session ended").count(), 1, "{events}");
            let metrics = get(&mut bench, node, "/metrics").await;
            count += metrics.matches("stratus_sessions_ended_total 1").count();
        }
        assert_eq!(count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_learns_how_old_the_decisions_are() {
    let mut bench = with_routes(3).await;
    bench.run(100).await;
    bench.start(0);
    bench.settle().await;
    let (api, generation) = (bench.api(0), bench.status(0).map.unwrap().generation);
    let ages = (api.handle).on_worker(0, move |it, now| it.ages(generation, now));
    assert!(bench.serve(ages).await.unwrap()[0].1.as_secs() > 100);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_another_stops_lives_until_its_own_stop_is_answered() {
    let mut bench = Bench::running(3).await;
    let (api, handle) = (bench.api(0), bench.api(0).handle.clone());
    let command = async {
        tokio::time::sleep(Duration::from_millis(600)).await;
        nodes::stop::stop(api, Query(Force { force: true })).await
    };
    let both = async {
        tokio::select! {
            answer = command => answer.is_ok(),
            () = crate::lifecycle::stop_as_ordered(&handle) => false,
        }
    };
    assert!(bench.serve(both).await);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_of_one_resets_a_peer_that_has_not_taken_its_cease() {
    let mut bench = with_routes(1).await;
    bench.shut_window();
    let handle = bench.api(0).handle.clone();
    bench.serve(crate::lifecycle::stop_alone(&handle)).await;
    assert!(bench.was_peer_reset());
}

#[tokio::test(start_paused = true)]
async fn stopping_a_rival_leaves_the_real_cluster_running() {
    stop_a_rival(&["n0", "n1"]).await;
    stop_a_rival(&["n0"]).await;
}

async fn stop_a_rival(running: &[&str]) {
    let mut bench = Bench::new(5);
    (0..2).for_each(|n| bench.start_from(n, &file(2)));
    bench.settle().await;
    let image = bench.machines[0].disk.clone();
    _ = (bench.serve(apply(bench.api(0), &file(5), None)).await).unwrap();
    (2..5).for_each(|n| bench.start(n));
    bench.settle().await;
    // The first two are restored from images, out of the others' reach, and list those again.
    (0..2).for_each(|a| (2..5).for_each(|b| bench.cut(a, b)));
    for n in 0..2 {
        bench.machines[n].disk = image.clone();
        bench.start(n);
    }
    bench.run(5).await;
    _ = (bench.serve(apply(bench.api(0), &file(5), None)).await).unwrap();
    bench.heal();
    (running.len()..2).for_each(|n| bench.kill(n));
    bench.run(2).await;
    let stop = nodes::stop::stop(bench.api(0), Query(Force { force: true }));
    let answer = bench.serve(stop).await.unwrap();
    assert_eq!(answer.stopped, running);
    assert_eq!(answer.in_another_cluster, ["n2", "n3", "n4"]);
    let stop = bench.api(2).handle.stop.clone();
    assert!(futures_util::FutureExt::now_or_never(stop.notified()).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_gets_no_other_nodes_events_lists_none() {
    let mut bench = Bench::running(3).await;
    bench.machines[0].is_mute = true;
    get(&mut bench, 0, "/v1/cluster").await;
    let (status, _) = call(&mut bench, 0, "get", "/v1/events").await;
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn a_clear_names_the_sessions_at_risk_and_is_done_even_if_a_node_cannot_be_asked() {
    for is_deaf in [false, true] {
        let mut bench = with_routes(3).await;
        let text = bench.status(0).settings.text.clone()
            + "\n[[peer]]\naddress = '10.9.9.9'\ngroup = 'g'\n";
        _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
        bench.run(2).await;
        let (owner, other) = (bench.copies()[0], bench.copies()[1]);
        bench.machines[other].is_deaf = is_deaf;
        let path = format!("/v1/peers/{PEER}/clear");
        let (status, text) = call(&mut bench, owner, "post", &path).await;
        assert_eq!(status, StatusCode::OK);
        assert_eq!(text.contains("10.9.9.9"), is_deaf, "{text}");
    }
}

async fn with_a_restarting_peer() -> Bench {
    let mut bench = with_routes(3).await;
    call(&mut bench, 0, "post", &format!("/v1/peers/{PEER}/clear")).await;
    bench.reset_connection();
    bench.run(5).await;
    let graceful_restart = [2, 8, 64, 6, 0, 120, 0, 1, 1, 0x80];
    bench.open_session_with(&graceful_restart).await;
    bench.announce("192.168.0.0/24");
    bench.run(1).await;
    bench.reset_connection();
    bench.run(1).await;
    let state = field(&mut bench, 0, &format!("/v1/peers/{PEER}"), "state").await;
    assert_eq!(state, "restarting");
    bench
}

#[tokio::test(start_paused = true)]
async fn the_routes_of_a_restarting_peer_are_listed() {
    let mut bench = with_a_restarting_peer().await;
    let routes = get(&mut bench, 0, &format!("/v1/routes?from={PEER}")).await;
    assert!(routes.contains("192.168.0.0/24"));
}

#[tokio::test(start_paused = true)]
async fn its_last_error_is_why_it_lost_its_connection() {
    let error = last_error(&mut with_a_restarting_peer().await, 0).await;
    assert_eq!(error, r#""the peer reset the connection""#);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_dies_takes_under_a_quarter_of_a_second_of_its_events_with_it() {
    for phase in 0..20 {
        let mut bench = with_routes(3).await;
        let [owner, other] = [0, 1].map(|it| bench.copies()[it]);
        let wait = |millis| tokio::time::sleep(Duration::from_millis(millis));
        bench.serve(wait(10 * phase)).await;
        bench.reset_connection();
        bench.serve(wait(250)).await;
        bench.kill(owner);
        bench.settle().await;
        assert!(last_error(&mut bench, other).await.contains("reset"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_forecast_counts_each_route_once_however_many_copies_it_has() {
    let mut bench = with_routes(3).await;
    for is_drained in [false, true] {
        if is_drained {
            _ = bench.serve(drain(bench.api(0), 2)).await.unwrap();
            bench.settle().await;
        }
        let api = bench.api(0);
        let nodes = bench.serve(api.holdings()).await.unwrap().unwrap();
        let routes = nodes.iter().flat_map(|it| &it.1).map(|it| it.1.routes);
        assert_eq!(routes.sum::<u64>(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn events_say_so_if_a_node_in_service_has_not_told_its_own() {
    let mut bench = with_routes(3).await;
    let warning = "the latest events of n2 may be missing";
    assert!(!get(&mut bench, 0, "/v1/events").await.contains(warning));
    bench.machines[2].is_deaf = true;
    assert!(get(&mut bench, 0, "/v1/events").await.contains(warning));
}

/// The function gives what a follower at n0 is told in so many further seconds.
async fn follow(bench: &mut Bench) -> impl AsyncFnMut(&mut Bench, u64) -> String + use<> {
    let query = Query(from_value(json!({"follow": true})).unwrap());
    let answer = bench.serve(events::list(bench.api(0), query)).await;
    let mut pieces = answer.unwrap().into_body().into_data_stream();
    async move |bench, seconds| {
        let time = tokio::time::sleep(Duration::from_secs(seconds));
        let told = (&mut pieces).take_until(time);
        let told = told.map(|it| String::from_utf8(it.unwrap().into()).unwrap());
        bench.serve(told.collect()).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_told_once_of_each_silence_of_a_node_in_service() {
    let mut bench = with_routes(3).await;
    let mut told = follow(&mut bench).await;
    for (is_deaf, seconds) in [(false, 25), (true, 12), (false, 1), (true, 25)] {
        bench.machines[2].is_deaf = is_deaf;
        let told = told(&mut bench, seconds).await;
        assert_eq!(told.matches("missing").count(), usize::from(is_deaf));
        assert_eq!(told.contains("events of n2 may be missing"), is_deaf);
    }
    bench.machines[2].is_deaf = false;
    bench.kill(1);
    let after_death = told(&mut bench, 15).await;
    assert_eq!(after_death.matches("missing").count(), 1);
    assert!(after_death.contains("the last events of n1 may be missing"));
    bench.start(1);
    assert!(!told(&mut bench, 15).await.contains("missing"));
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_told_of_events_that_it_did_not_read_in_time() {
    let mut bench = Bench::running(1).await;
    let mut told = follow(&mut bench).await;
    for (count, has_missed) in [(8000, false), (9000, true), (1, false)] {
        let event = json!({"time_ms": 0, "node": "n0", "peer": PEER, "text": "flap"});
        let event = |_| {
            let (now, effect) = (now(), node::observe::Effect::None);
            (now, from_value(event.clone()).unwrap(), effect)
        };
        lock(&bench.api(0).events).log.write((0..count).map(event));
        let told = told(&mut bench, 1).await;
        assert_eq!(told.contains("some events are missing"), has_missed);
    }
}

#[tokio::test(start_paused = true)]
async fn the_history_marks_rollbacks_and_keeps_its_id() {
    let mut bench = Bench::running(1).await;
    for (source, within, is_rollback) in [
        (json!({"text": file(1) + "[policy.p]\n"}), None, false),
        (json!({"version": null}), None, true),
        (json!({"text": file(1) + "[policy.q]\n"}), None, false),
        (json!({"version": null}), Some(60), true),
    ] {
        let asked = json!({"source": source, "force": true, "confirm_within_s": within});
        let change = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
        _ = bench.serve(change).await.unwrap();
        let history = bench
            .serve(configuration::history(bench.api(0)))
            .await
            .unwrap();
        assert_eq!(history[0].is_rollback, is_rollback);
    }
    _ = bench.serve(confirm(bench.api(0), 5)).await.unwrap();
    let history = bench
        .serve(configuration::history(bench.api(0)))
        .await
        .unwrap();
    assert!(history[0].is_rollback && history[0].history_id.is_some());
    assert_eq!(history[0].history_id, history[4].history_id);
}
