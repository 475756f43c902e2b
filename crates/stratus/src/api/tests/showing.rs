//! What is shown of a peer and its routes while they are on the move. An answer may be refused, or
//! say that it is incomplete, but it must not be false.

use std::collections::BTreeSet;

use serde_json::{Value, to_value};

use super::super::bench::PEER;
use super::*;

const ACCEPTED: &str = "203.0.113.0/24";
const REFUSED: &str = "198.18.0.0/24";

pub(super) async fn with_routes(nodes: usize) -> Bench {
    let mut bench = Bench::running(nodes).await;
    bench.connect_peer().await;
    bench.announce(ACCEPTED);
    bench.announce(REFUSED);
    bench.run(2).await;
    bench
}

/// The answers to a question that is begun every 10 ms, so many times.
pub(super) async fn every_moment<T, F: Future<Output = T>>(
    times: u64,
    ask: impl Fn() -> F,
) -> Vec<T> {
    let late = async |moment: u64| {
        tokio::time::sleep(Duration::from_millis(10 * moment)).await;
        ask().await
    };
    futures_util::future::join_all((0..times).map(late)).await
}

async fn explain(api: &State<Api>, prefix: &str) -> Option<Value> {
    let query = Query(from_value(json!({"prefix": prefix})).unwrap());
    let answer = routes::explain::explain(api.clone(), query).await.ok()?;
    Some(to_value(answer.0).unwrap())
}

fn is_whole(answer: &Value) -> bool {
    (answer["silent_nodes"].as_array()).is_none_or(Vec::is_empty)
}

/// Kills the session's owner, and returns a node that has no copy. The function that comes with it
/// kills the other standby once the new owner is chosen, so that the takeover has to wait.
pub(super) fn slow_takeover(bench: &mut Bench) -> (State<Api>, impl FnMut(&mut Bench) + use<>) {
    let copies = bench.copies();
    bench.kill(copies[0]);
    let api = bench.api((0..5).find(|n| !copies.contains(n)).unwrap());
    let kill_standby = move |bench: &mut Bench| {
        let owner_on = |n| peers::owner(&bench.status(n).map.unwrap(), PEER).unwrap();
        let heir = bench.alive().map(owner_on).find(|&it| it != id(copies[0]));
        if let Some(heir) = heir {
            bench.kill(copies[1 + usize::from(heir == id(copies[1]))]);
        }
    };
    (api, kill_standby)
}

#[tokio::test(start_paused = true)]
async fn a_route_on_its_way_to_its_shard_is_not_called_refused() {
    let (mut bench, mut ticks) = (with_routes(3).await, 0);
    let api = bench.api(0);
    let announce = |bench: &mut Bench| {
        ticks += 1;
        if ticks == 10 {
            bench.announce("192.168.0.0/24");
        }
    };
    let answers = every_moment(50, || explain(&api, "192.168.0.0/24"));
    let answers = bench.serve_with(answers, announce).await;
    for answer in answers.iter().flatten() {
        assert!(!answer.to_string().contains("refused"), "{answer}");
    }
    assert_eq!(answers[49].as_ref().unwrap()["paths"][0]["igp_cost"], 0);
    let refused = bench.serve(explain(&api, REFUSED)).await.unwrap();
    assert!(refused.to_string().contains("refused on import"));
}

#[tokio::test(start_paused = true)]
async fn an_explanation_says_so_if_it_may_lack_a_path() {
    let mut bench = with_routes(5).await;
    let prefixes = Vec::from_iter((1..6).map(|n| format!("198.18.{n}.0/24")));
    prefixes.iter().for_each(|it| bench.announce(it));
    bench.run(2).await;
    let (api, meddle) = slow_takeover(&mut bench);
    let all = || futures_util::future::join_all(prefixes.iter().map(|it| explain(&api, it)));
    let answers = bench.serve_with(every_moment(300, all), meddle).await;
    for answer in answers.iter().flatten().flatten() {
        let has_path = answer["paths"][0].is_object();
        assert!(has_path || !is_whole(answer), "{answer}");
    }
    assert!(is_whole(answers[299][0].as_ref().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_node_without_the_table_explains_no_address() {
    let mut bench = with_routes(3).await;
    let restarted = bench.copies()[2];
    bench.start(restarted);
    let api = bench.api(restarted);
    let answers = every_moment(300, || explain(&api, "203.0.113.9"));
    let answers = bench.serve(answers).await;
    for answer in answers.iter().flatten() {
        assert_eq!(answer["prefix"], ACCEPTED, "{answer}");
    }
    assert!(answers[299].is_some());
}

#[tokio::test(start_paused = true)]
async fn a_session_that_is_being_taken_over_is_not_called_idle() {
    for ticks in 1..5 {
        ask_during_a_takeover(ticks).await;
    }
}

/// The owner dies so many ticks after an UPDATE, which its standbys may not know to be committed.
async fn ask_during_a_takeover(ticks: u64) {
    let mut bench = with_routes(5).await;
    bench.announce("192.168.0.0/24");
    let moment = tokio::time::sleep(Duration::from_millis(10 * ticks));
    bench.serve(moment).await;
    let (api, meddle) = slow_takeover(&mut bench);
    let states = async || {
        let one = peers::one(api.clone(), Path(PEER));
        let all = peers::list(api.clone(), Query(from_value(json!({})).unwrap()));
        let query = json!({"from": PEER, "prefix": REFUSED});
        let sent = routes::listing::list(api.clone(), Query(from_value(query).unwrap()));
        let (one, all, sent) = tokio::join!(one, all, sent);
        let mut states = Vec::from_iter(one.map(|it| it.0.state));
        states.extend(all.map(|it| it.peers[0].state.clone()));
        states.extend(
            sent.err()
                .filter(|it| it.0.is_client_error())
                .map(|it| it.1),
        );
        states
    };
    let mut states = bench
        .serve_with(every_moment(300, states), meddle)
        .await
        .concat();
    assert_eq!(states.last().unwrap(), "established");
    states.retain(|it| it != "established" && it != "unknown");
    assert_eq!(states, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_summary_says_so_if_it_may_lack_a_session() {
    let mut bench = with_routes(7).await;
    let copies = bench.copies();
    copies.iter().for_each(|&node| bench.kill(node));
    bench.run(4).await;
    let api = bench.api(bench.alive().next().unwrap());
    let summary = || crate::api::nodes::summary(api.clone());
    let cut_off = bench.serve(summary()).await.unwrap();
    assert!(cut_off.silent_nodes.contains(&format!("n{}", copies[0])));
    bench.run(15).await;
    let given_up = bench.serve(summary()).await.unwrap();
    assert_eq!((given_up.sessions, given_up.silent_nodes.len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_whole_summary_counts_a_session_once_while_it_moves() {
    for is_planned in [true, false] {
        let mut bench = with_routes(5).await;
        let (owner, mut api) = (bench.copies()[0], bench.api(bench.copies()[1]));
        let mut meddle = (!is_planned).then(|| slow_takeover(&mut bench));
        meddle.iter().for_each(|it| api = it.0.clone());
        let moving = async {
            if is_planned {
                _ = drain(api.clone(), owner).await.unwrap();
            }
        };
        let answers = every_moment(400, || crate::api::nodes::summary(api.clone()));
        let both = async { tokio::join!(answers, moving).0 };
        let meddle = |bench: &mut Bench| meddle.iter_mut().for_each(|it| it.1(bench));
        let answers = bench.serve_with(both, meddle).await;
        let whole = (answers.iter().flatten()).filter(|it| it.silent_nodes.is_empty());
        let counts = BTreeSet::from_iter(whole.map(|it| it.sessions));
        assert_eq!(Vec::from_iter(counts), [1], "{is_planned}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dump_that_begins_as_a_node_dies_names_the_peer_of_each_route() {
    let mut bench = with_routes(3).await;
    let copies = bench.copies();
    bench.kill(copies[0]);
    let api = bench.api(copies[1]);
    let dump = async || {
        let body = routes::mrt::dump(api.clone()).await.ok()?.into_body();
        // Its reader is slow to begin, so the shards have moved by then.
        tokio::time::sleep(Duration::from_secs(3)).await;
        axum::body::to_bytes(body, usize::MAX).await.ok()
    };
    let first = bench.serve(dump()).await;
    bench.settle().await;
    let second = bench.serve(dump()).await.unwrap();
    // Its identifier and its address, as the index of peers has them.
    let entry = [192, 0, 2, 7].repeat(2);
    for dump in first.into_iter().chain([second]) {
        assert!(dump.windows(8).any(|it| it == entry));
    }
}

#[tokio::test(start_paused = true)]
async fn answers_are_whole_with_one_node_and_after_a_drain_or_a_death() {
    async fn check(bench: &mut Bench) {
        bench.run(10).await;
        for api in Vec::from_iter(bench.alive().map(|n| bench.api(n))) {
            let answer = bench.serve(explain(&api, "203.0.113.9")).await.unwrap();
            assert!(is_whole(&answer) && answer["prefix"] == ACCEPTED);
            let all = peers::list(api.clone(), Query(from_value(json!({})).unwrap()));
            assert_eq!(bench.serve(all).await.unwrap().silent_nodes, [""; 0]);
            let query = Query(from_value(json!({"from": PEER})).unwrap());
            assert!(
                bench
                    .serve(routes::listing::list(api.clone(), query))
                    .await
                    .is_ok()
            );
            assert!(bench.serve(routes::mrt::dump(api)).await.is_ok());
        }
    }
    check(&mut with_routes(1).await).await;
    let mut bench = with_routes(3).await;
    let drained = drain(bench.api(0), bench.copies()[0]);
    _ = bench.serve(drained).await.unwrap();
    check(&mut bench).await;
    let mut bench = with_routes(3).await;
    bench.kill(bench.copies()[0]);
    check(&mut bench).await;
}

#[tokio::test(start_paused = true)]
async fn a_disabled_peer_keeps_its_group() {
    let bench = with_routes(1).await;
    let (api, status) = (bench.api(0), bench.status(0));
    let text = (status.settings.text).replace("asn =", "disabled_peers = ['192.0.2.7'], asn =");
    let config = config::Config::parse(&text).unwrap();
    let peer = peers::describe(&api, &status.map.unwrap(), &config, PEER, None).unwrap();
    assert_eq!(
        (&*peer.state, peer.group.as_deref()),
        ("disabled", Some("g"))
    );
}
