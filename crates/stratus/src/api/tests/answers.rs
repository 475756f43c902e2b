//! `why` and the preview of a change while sessions are on the move. They may say that they do not know.

use super::super::bench::PEER;
use super::super::model::{Cause, Outcome};
use super::showing::{every_moment, slow_takeover, with_routes};
use super::*;

/// Proposes to refuse all that the peer sends.
async fn refuse_all(api: State<Api>, text: &str, mut asked: serde_json::Value) -> Reply<Outcome> {
    asked["source"] = json!({"text": text.replace("198.18.0.0/15", "0.0.0.0/0")});
    asked["if_version"] = 2.into();
    configuration::propose(api, Json(from_value(asked).unwrap())).await
}

#[tokio::test(start_paused = true)]
async fn why_gives_the_true_cause_or_none_during_a_takeover() {
    for (prefix, cause) in [
        ("198.18.0.9", Cause::RefusedOnImport),
        ("203.0.113.9", Cause::OwnRoute),
    ] {
        let mut bench = with_routes(5).await;
        let (api, meddle) = slow_takeover(&mut bench);
        let why = async || {
            let query = Query(from_value(json!({"prefix": prefix, "to": PEER})).unwrap());
            Some(
                routes::explain::why(api.clone(), query)
                    .await
                    .ok()?
                    .0
                    .verdict?
                    .cause,
            )
        };
        let causes = bench.serve_with(every_moment(300, why), meddle).await;
        assert_eq!(causes[299], Some(cause));
        let mut false_ones = causes
            .into_iter()
            .flatten()
            .filter(|it| ![cause, Cause::Unknown].contains(it));
        assert_eq!(false_ones.next(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_loss_is_refused_at_every_moment_of_a_takeover() {
    let mut bench = with_routes(5).await;
    (0..10).for_each(|n| bench.announce(&format!("192.168.{n}.0/24")));
    bench.run(2).await;
    let text = bench.status(0).settings.text.clone();
    let (api, meddle) = slow_takeover(&mut bench);
    let answers = every_moment(100, || refuse_all(api.clone(), &text, json!({})));
    let answers = bench.serve_with(answers, meddle).await;
    let errors = Vec::from_iter(
        answers
            .into_iter()
            .map(|it| it.err().expect("it was applied").1),
    );
    assert!(
        errors[99].contains("the table would lose 11 of its 11 prefixes"),
        "{}",
        errors[99]
    );
    let limited = refuse_all(
        api.clone(),
        &text,
        json!({"force": true, "allow_loss_percent": 99}),
    );
    assert!(bench.serve(limited).await.is_err());
    let allowed = refuse_all(api, &text, json!({"allow_loss_percent": 100}));
    assert!(bench.serve(allowed).await.unwrap().applied);
}

#[tokio::test(start_paused = true)]
async fn a_change_that_cannot_be_tried_is_not_called_harmless() {
    let mut bench = with_routes(7).await;
    let (copies, text) = (bench.copies(), bench.status(0).settings.text.clone());
    copies.iter().for_each(|&n| bench.isolate(n));
    bench.run(3).await;
    let api = bench.api((0..7).find(|n| !copies.contains(n)).unwrap());
    let compared = refuse_all(api.clone(), &text, json!({"dry_run": true}));
    let compared = bench.serve(compared).await.unwrap();
    assert!(compared.effects.is_none() && compared.not_tried.is_some());
    let refusal = bench
        .serve(refuse_all(api, &text, json!({})))
        .await
        .err()
        .unwrap()
        .1;
    assert!(
        refusal.contains("could not be tried") && refusal.contains("--allow-loss"),
        "{refusal}"
    );
}

/// One shard has several pages of them.
#[tokio::test(start_paused = true)]
async fn a_search_lists_each_route_once_and_in_order_however_many_it_finds() {
    let key = |n: u32| bgp::Key::Ipv4(bgp::Ipv4Prefix::masked(10 << 24 | n << 4, 28));
    let is_in_shard = |&n: &u32| rib::shard_of(key(n)) == rib::ShardId(0);
    let numbers = Vec::from_iter((0..1 << 20).filter(is_in_shard));
    let prefixes = Vec::from_iter(numbers.iter().map(|&n| key(n).to_string()));
    let mut bench = with_routes(1).await;
    for some in prefixes.chunks(256).rev() {
        bench.announce_all(some);
        bench.run(1).await;
    }
    let tables = [json!({}), json!({"all": true}), json!({"from": PEER})];
    let few = numbers.partition_point(|&n| n < 1 << 16);
    for (within, count) in [("10.0.0.0/8", numbers.len()), ("10.0.0.0/12", few)] {
        for mut query in tables.clone() {
            (query["prefix"], query["match"]) = (within.into(), "within".into());
            let query = Query(from_value(query).unwrap());
            let answer = routes::listing::list(bench.api(0), query);
            let body =
                async { axum::body::to_bytes(answer.await.unwrap().into_body(), 1 << 24).await };
            let lines = bench.serve(body).await.unwrap();
            let routes =
                serde_json::Deserializer::from_slice(&lines).into_iter::<serde_json::Value>();
            let listed = Vec::from_iter(routes.map(|it| it.unwrap()["prefix"].clone()));
            assert_eq!(listed, prefixes[..count]);
        }
    }
}
