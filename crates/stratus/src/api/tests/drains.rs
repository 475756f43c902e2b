//! When a drain or a receipt gives no all-clear. `rib` has the search for alternatives.

use serde_json::Value;

use super::super::bench::PEER;
use super::loss_guard::refusal;
use super::*;

async fn with_peer(keys: &str) -> Bench {
    let mut bench = Bench::running(1).await;
    bench.connect_peer().await;
    let edit = ("passive", &*format!("{keys}\npassive"));
    assert_eq!(refusal(&mut bench, edit, json!({})).await, "");
    bench
}

/// The peer acknowledges all that it is sent.
async fn ask(bench: &mut Bench, method: &str, path: &str) -> (StatusCode, String) {
    let body = json!({"next_hop": "192.0.2.254"}).to_string();
    let asked = request(bench.api(0), method, path, body);
    bench.serve_with(asked, Bench::acknowledge).await
}

async fn originate(bench: &mut Bench, prefix: &str) -> u64 {
    let path = format!("/v1/own-routes?prefix={prefix}");
    let asked = request(
        bench.api(0),
        "put",
        &path,
        json!({"next_hop": "192.0.2.254"}).to_string(),
    );
    let outcome: Value = serde_json::from_str(&bench.serve(asked).await.1).unwrap();
    outcome["index"].as_u64().unwrap()
}

/// The peer acknowledges nothing.
async fn receipt(bench: &mut Bench, index: u64) -> Value {
    let path = format!("/v1/receipts/{index}?timeout_s=2");
    let asked = request(bench.api(0), "get", &path, String::new());
    serde_json::from_str(&bench.serve(asked).await.1).unwrap()
}

fn is_drained(bench: &Bench) -> bool {
    bench.status(0).settings.text.contains("drained_peers")
}

#[tokio::test(start_paused = true)]
async fn bug_3152_a_drain_is_refused_if_backups_could_pass_a_limit() {
    for limit in ["max_prefixes = 3", "max_prefixes_in.ipv4 = 3"] {
        let mut bench = with_peer(limit).await;
        bench.announce_all(&["10.1.0.0/16".into(), "10.2.0.0/16".into()]);
        // The peer announces the first of these already.
        for prefix in ["10.2.0.0/16", "10.3.0.0/16"] {
            originate(&mut bench, prefix).await;
        }
        let path = format!("/v1/peers/{PEER}/drain");
        let (_, tried) = ask(&mut bench, "post", &format!("{path}?dry_run=true")).await;
        assert!(tried.contains(r#""refusal":null"#), "{tried}");
        originate(&mut bench, "10.4.0.0/16").await;
        for query in ["dry_run=true", "no_wait=true", "allow_loss=true"] {
            let (_, answer) = ask(&mut bench, "post", &format!("{path}?{query}")).await;
            assert!(answer.contains(&format!("{PEER} (4 routes)")), "{answer}");
        }
        assert!(!is_drained(&bench));
        let (status, answer) = ask(&mut bench, "post", &format!("{path}?force=true")).await;
        assert!(status == StatusCode::OK && is_drained(&bench), "{answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn bug_3152_a_drain_gives_no_all_clear_without_the_session() {
    let mut bench = with_peer("").await;
    bench.announce("10.1.0.0/16");
    bench.run(1).await;
    let path = format!("/v1/peers/{PEER}/drain");
    let drain = request(bench.api(0), "post", &path, String::new());
    let reset = |bench: &mut Bench| match is_drained(bench) {
        true => bench.reset_connection(),
        false => bench.acknowledge(),
    };
    let (status, answer) = bench.serve_with(drain, reset).await;
    assert_eq!(status, StatusCode::CONFLICT, "{answer}");
    assert!(answer.contains("session has ended meanwhile"), "{answer}");
    let (_, answer) = ask(&mut bench, "post", &path).await;
    assert!(answer.contains(r#""without_alternative":null"#), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn bug_3422_a_client_that_lags_later_does_not_undo_a_drains_answer() {
    use tokio::time::{Instant, sleep_until};
    // The second is a backup, which no client confirms.
    for (late, is_waited_for) in [("10.9.0.0/16", false), ("10.1.0.0/16", true)] {
        let mut bench = with_peer("").await;
        bench.announce("10.1.0.0/16");
        bench.run(1).await;
        // This leaves time for one round. Its last seconds, after the receipt, go into reading the routes.
        let (one_round, mut took) = (
            format!("/v1/peers/{PEER}/drain?timeout_s=6"),
            Duration::ZERO,
        );
        for _ in 0..2 {
            let began = Instant::now();
            ask(&mut bench, "post", &one_round).await;
            took = began.elapsed();
        }
        let lags_from = Instant::now() + took - Duration::from_secs(2);
        let path = format!("/v1/peers/{PEER}/drain?timeout_s=100");
        let drain = request(bench.api(0), "post", &path, String::new());
        let path = format!("/v1/own-routes?prefix={late}");
        let body = json!({"next_hop": "192.0.2.254"}).to_string();
        let add = request(bench.api(0), "put", &path, body);
        let both = async {
            let add = async {
                sleep_until(lags_from).await;
                add.await
            };
            tokio::join!(async { (drain.await, lags_from.elapsed()) }, add).0
        };
        let acknowledge = |bench: &mut Bench| {
            if Instant::now() < lags_from {
                bench.acknowledge();
            }
        };
        let ((_, answer), waited) = bench.serve_with(both, acknowledge).await;
        let answer: Value = serde_json::from_str(&answer).unwrap();
        assert_eq!(answer["receipt"]["complete"], true, "{took:?}: {answer}");
        assert_eq!(
            answer["without_alternative"]["prefixes"],
            json!(["10.1.0.0/16"])
        );
        assert_eq!(
            waited > Duration::from_secs(50),
            is_waited_for,
            "{waited:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn bug_3140_a_receipt_waits_for_the_last_withdrawals() {
    let mut bench = with_peer("").await;
    originate(&mut bench, "10.1.0.0/16").await;
    bench.run(1).await;
    bench.acknowledge();
    let edit = (
        "[policy.in]",
        "export = 'none'\n[policy.none]\ndefault = 'reject'\n[policy.in]",
    );
    let allowed = json!({"allow_loss_percent": 100});
    assert_eq!(refusal(&mut bench, edit, allowed).await, "");
    bench.run(1).await;
    let index = bench.status(0).map.unwrap().policy_index().0;
    let awaited = json!([{"address": PEER, "reason": "unacknowledged"}]);
    assert_eq!(receipt(&mut bench, index).await["awaited"], awaited);
    bench.acknowledge();
    assert_eq!(receipt(&mut bench, index).await["complete"], true);
}

#[tokio::test(start_paused = true)]
async fn bug_3132_a_client_is_named_and_not_awaited_once_its_restart_time_is_over() {
    let mut bench = with_peer("long_lived_stale_time = 3600").await;
    bench.reset_connection();
    let restart_for_20_s = [64, 6, 0, 20, 0, 1, 1, 0x80];
    let stale_for_an_hour = [71, 7, 0, 1, 1, 0x80, 0, 14, 16];
    let parameters = [&[2, 17][..], &restart_for_20_s, &stale_for_an_hour].concat();
    bench.open_session_with(&parameters).await;
    bench.reset_connection();
    let index = originate(&mut bench, "10.1.0.0/16").await;
    let awaited = json!([{"address": PEER, "reason": "restarting"}]);
    assert_eq!(receipt(&mut bench, index).await["awaited"], awaited);
    bench.run(25).await;
    let receipt = receipt(&mut bench, index).await;
    assert_eq!(
        [&receipt["complete"], &receipt["ended"]],
        [&json!(true), &json!([PEER])]
    );
}

#[tokio::test(start_paused = true)]
async fn bug_3131_a_helper_without_a_session_is_named_for_our_restart_time() {
    let mut bench = with_peer("restart_time = 30").await;
    let index = originate(&mut bench, "10.1.0.0/16").await;
    bench.reset_connection();
    bench.run(1).await;
    assert_eq!(receipt(&mut bench, index).await["ended"], json!([]));
    let helper_only = [2, 4, 64, 2, 0, 120];
    bench.open_session_with(&helper_only).await;
    bench.reset_connection();
    bench.run(20).await;
    assert_eq!(receipt(&mut bench, index).await["ended"], json!([PEER]));
    bench.run(20).await;
    assert_eq!(receipt(&mut bench, index).await["ended"], json!([]));
}
