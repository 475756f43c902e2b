//! The past of a route, from whichever node.

use serde_json::Value;

use super::super::bench::PEER;
use super::loss_guard::refusal;
use super::showing::with_routes;
use super::*;

const PREFIX: &str = "203.0.113.0/24";

async fn get(bench: &mut Bench, node: usize, path: &str) -> (StatusCode, Value) {
    let answer = request(bench.api(node), "get", path, String::new());
    let (status, body) = bench.serve(answer).await;
    (status, serde_json::from_str(&body).unwrap_or(body.into()))
}

async fn history(bench: &mut Bench, node: usize, prefix: &str) -> Value {
    let (status, body) = get(bench, node, &format!("/v1/history?prefix={prefix}")).await;
    assert_eq!(status, StatusCode::OK, "{body}");
    body
}

#[tokio::test(start_paused = true)]
async fn a_history_names_its_causes_and_outlives_the_restart_of_every_node() {
    let mut bench = with_routes(3).await;
    for edit in [
        ("198.18.0.0/15", "203.0.0.0/8"),
        ("203.0.0.0/8", "10.0.0.0/8"),
    ] {
        let any_loss = json!({"allow_loss_percent": 100});
        assert_eq!(refusal(&mut bench, edit, any_loss).await, "");
        bench.run(3).await;
    }
    bench.reset_connection();
    bench.run(3).await;

    let first = history(&mut bench, 0, PREFIX).await;
    let step = |it: &Value| json!([it["causes"], it["was_from"], it["best"]["from"]]);
    let steps = Vec::from_iter(first["changes"].as_array().unwrap().iter().map(step));
    let expected = [
        json!([["announcement"], null, PEER]),
        json!([["configuration"], PEER, null]),
        json!([["configuration"], null, PEER]),
        json!([["session-end"], PEER, null]),
    ];
    assert_eq!(steps, expected);
    assert_eq!(first["coverage"]["begins"], "cluster");
    assert_eq!(history(&mut bench, 1, "203.0.113.9").await, first);

    for node in 0..3 {
        bench.kill(node);
        bench.run(5).await;
        bench.start(node);
        bench.settle().await;
        bench.run(2).await;
        assert_eq!(history(&mut bench, node, PREFIX).await, first);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_get_the_past_says_so() {
    let mut bench = with_routes(3).await;
    bench.kill(2);
    bench.run(5).await;
    bench.machines[2].is_mute = true;
    bench.start(2);
    bench.settle().await;
    let own = history(&mut bench, 2, PREFIX).await;
    assert_eq!(own["coverage"]["begins"], "node");
    bench.machines[2].is_mute = false;
    bench.run(20).await;
    let copied = history(&mut bench, 2, PREFIX).await;
    assert_eq!(copied, history(&mut bench, 0, PREFIX).await);
    assert_eq!(copied["changes"][0]["best"]["from"], json!(PEER));
}

#[tokio::test(start_paused = true)]
async fn a_bad_question_about_the_past_names_its_mistake() {
    let mut bench = Bench::running(1).await;
    for (path, mistake) in [
        ("history?prefix=10.0.0.0/33", "is not a prefix"),
        ("history?prefix=::/0&limit=0", "from 1 to 10000"),
        ("history?prefix=::/0&since=1", "unknown field `since`"),
        ("churn?last_s=18446744073709551615", "from 1 to 2592000"),
    ] {
        let (status, body) = get(&mut bench, 0, &format!("/v1/{path}")).await;
        assert_eq!(status, StatusCode::BAD_REQUEST);
        assert!(body.to_string().contains(mistake), "{body}");
    }
}
