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
            .serve(settings::propose(bench.api(0), Json(asked)))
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
        settings::disable(bench.api(0), Path([10, 9, 0, n].into()), message)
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
        let answer = super::super::showing::show(bench.api(0), query);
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
