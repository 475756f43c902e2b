//! No command has a node read a configuration that it has no room for, or two large ones at once.

use futures_util::StreamExt;
use futures_util::future::{join, join_all};

use super::*;

fn with_budget(mib: usize, rest: &str) -> String {
    format!("memory.budget_mib = {mib}\n{}{rest}", file(3))
}

fn terms(condition: &str, count: usize) -> String {
    let term = |n: usize| {
        let condition = condition.replace('N', &(100_000 + n).to_string());
        format!("[[policy.p.term]]\nmatch = {{ {condition} }}\nthen = {{ med = 1 }}\n")
    };
    String::from_iter((0..count).map(term))
}

/// Each is under a fiftieth of the budget as text.
#[tokio::test(start_paused = true)]
async fn a_short_text_that_takes_much_memory_is_refused() {
    let mut bench = Bench::running(3).await;
    let ases = Vec::from_iter((0..60_000).map(|n| format!("_{n}_"))).join("|");
    for costly in [
        terms("large_community = ['1:2:N']", 40_000),
        terms(&format!("as_path = '{ases}'"), 1),
    ] {
        let text = with_budget(256, &costly);
        let refusal = error(bench.serve(apply(bench.api(0), &text, None)).await);
        assert!(refusal.contains("memory.budget_mib"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_a_rollback_to_one() {
    let mut bench = Bench::running(3).await;
    let long = with_budget(512, &terms("large_community = ['1:2:N']", 36_000));
    for text in [with_budget(512, ""), long, with_budget(256, "")] {
        assert!(bench.serve(apply(bench.api(0), &text, None)).await.is_ok());
        bench.run(1).await;
    }
    let asked = from_value(json!({"source": {"version": 3}, "force": true})).unwrap();
    let refusal = error(
        bench
            .serve(configuration::propose(bench.api(0), Json(asked)))
            .await,
    );
    assert!(refusal.contains("memory.budget_mib"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn commands_side_by_side_take_turns_and_each_builds_on_the_last() {
    let mut bench = Bench::running(3).await;
    let peers = "[group.g]\nrole = 'client'\n[[peer]]\naddress = '10.9.0.0/24'\ngroup = 'g'\n";
    let text = file(3) + peers;
    assert!(bench.serve(apply(bench.api(0), &text, None)).await.is_ok());
    let disable = |n| {
        let message = Query(from_value(json!({})).unwrap());
        configuration::edits::disable(bench.api(0), Path([10, 9, 0, n].into()), message)
    };
    let all = join_all((1..6).map(disable));
    let outcomes = bench.serve(all).await.into_iter();
    assert!(outcomes.map(|it| it.unwrap().version).eq(3..8));
}

#[tokio::test(start_paused = true)]
async fn a_node_holds_one_large_change_for_the_log_at_a_time() {
    let mut bench = Bench::running(3).await;
    let [one, other] = ["-", "="].map(|it| format!("{}#{}", file(3), it.repeat(5 << 20)));
    let api = bench.api(1);
    let both = join(api.prepare(one.clone()), api.prepare(other.clone()));
    let (first, second) = bench.serve(both).await;
    assert!(first.unwrap().is_none() && second.unwrap().is_some());
    bench.run(11).await;
    assert!(bench.serve(api.prepare(other)).await.unwrap().is_none());
    assert!(config::Config::known(&one).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_any_version_holds_one_small_piece_and_no_configuration() {
    let mut bench = Bench::running(3).await;
    let group = "[group.g]\nrole = 'client'\npassword = 'hunter2'\n";
    let long = file(3) + &terms("large_community = ['1:2:N']", 1000) + group;
    assert!(bench.serve(apply(bench.api(0), &long, None)).await.is_ok());
    let begin = async |bench: &mut Bench| {
        let query = Query(from_value(json!({"version": 2})).unwrap());
        let answer = crate::api::configuration::show::show(bench.api(0), query);
        let body = bench.serve(answer).await.unwrap().into_body();
        let mut pieces = body.into_data_stream();
        (pieces.next().await.unwrap().unwrap().to_vec(), pieces)
    };
    let (current, (_, stalled)) = (begin(&mut bench).await, begin(&mut bench).await);
    let short = |n| format!("{}# {n}\n", file(3));
    assert!(
        bench
            .serve(apply(bench.api(0), &short(0), None))
            .await
            .is_ok()
    );
    bench.run(30).await;
    let earlier = begin(&mut bench).await;
    assert!(config::Config::known(&long).is_none());
    for (mut all, mut pieces) in [current, earlier] {
        while let Some(piece) = bench.serve(pieces.next()).await {
            assert!(piece.as_ref().unwrap().len() <= 16 << 10);
            all.extend(piece.unwrap());
        }
        let shown: super::super::model::ConfigText = serde_json::from_slice(&all).unwrap();
        assert!(shown.text == long.replace("'hunter2'", "\"<hidden>\""));
    }
    for n in 1..=21 {
        assert!(
            bench
                .serve(apply(bench.api(0), &short(n), None))
                .await
                .is_ok()
        );
    }
    assert!(bench.serve(stalled.any(async |it| it.is_err())).await);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_stalls_keeps_no_other_reader_and_no_change_waiting() {
    let mut bench = Bench::running(1).await;
    let long = file(1) + &terms("large_community = ['1:2:N']", 1000);
    for text in [&long, &file(1)] {
        _ = bench.serve(apply(bench.api(0), text, None)).await.unwrap();
    }
    let show = |api, version: Option<u64>| async move {
        let query = Query(from_value(json!({"version": version})).unwrap());
        let answer = crate::api::configuration::show::show(api, query).await;
        answer.unwrap().into_body().into_data_stream()
    };
    let mut stalled = bench.serve(show(bench.api(0), Some(2))).await;
    assert_eq!(bench.serve((&mut stalled).take(2).count()).await, 2);
    let began = tokio::time::Instant::now();
    for (version, text) in [(Some(1), file(1)), (Some(2), long.clone()), (None, file(1))] {
        let pieces = bench.serve(show(bench.api(0), version)).await;
        let all = (bench.serve(pieces.map(|it| it.unwrap().to_vec()).concat())).await;
        let shown: super::super::model::ConfigText = serde_json::from_slice(&all).unwrap();
        assert!(shown.text == text);
    }
    _ = bench.serve(apply(bench.api(0), &long, None)).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(5));
    assert!(bench.serve(stalled.all(async |it| it.is_ok())).await);
}

#[tokio::test(start_paused = true)]
async fn the_memory_is_forecast_for_each_change_that_lets_other_paths_win() {
    let mut bench = super::showing::with_routes(3).await;
    let (api, text) = (bench.api(0), bench.status(0).settings.text.clone());
    let old = config::Config::shared(&text).unwrap();
    let disabled = old.with_peer_disabled(super::super::bench::PEER, "");
    let costs = format!("{text}[igp.costs]\n'192.0.2.0/24' = 7\n");
    let mut asks = async |new: &str| {
        let (new, before) = (config::Config::shared(new).unwrap(), bench.questions.len());
        _ = bench.serve(api.diff(&old, &new)).await.unwrap();
        (bench.questions[before..].iter()).any(|it| matches!(it.1, Question::Holdings))
    };
    assert!(!asks(&format!("{text}# a comment\n")).await);
    assert!(asks(&costs).await);
    assert!(asks(disabled.unwrap().text()).await);
}
