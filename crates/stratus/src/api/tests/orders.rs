//! Receipts, drains, and the routes that the reflector originates.

use serde_json::Value;

use super::super::bench::PEER;
use super::*;

const BLACKHOLE: &str = "203.0.113.7/32";

async fn with_peer() -> Bench {
    let mut bench = Bench::running(3).await;
    bench.connect_peer().await;
    bench
}

async fn ask(bench: &mut Bench, line: &str, body: Value) -> Result<Value, String> {
    let (method, path) = line.split_once(' ').unwrap();
    let node = bench.alive().next().unwrap();
    match (bench.serve(request(bench.api(node), method, path, body.to_string()))).await {
        (StatusCode::OK, body) => Ok(serde_json::from_str(&body).unwrap()),
        (_, error) => Err(error),
    }
}

async fn get(bench: &mut Bench, path: &str) -> Value {
    ask(bench, &format!("get {path}"), json!(0)).await.unwrap()
}

async fn post(bench: &mut Bench, path: &str) -> Value {
    ask(bench, &format!("post {path}"), json!(0)).await.unwrap()
}

async fn add(bench: &mut Bench, query: &str) -> Value {
    let keys = json!({"next_hop": "192.0.2.254", "communities": ["blackhole"]});
    let line = format!("put /v1/own-routes?prefix={query}");
    ask(bench, &line, keys).await.unwrap()
}

async fn remove(bench: &mut Bench, query: &str) -> Value {
    let line = format!("delete /v1/own-routes?prefix={query}");
    ask(bench, &line, json!(0)).await.unwrap()
}

/// The sources of a prefix's paths, the best first.
async fn sources(bench: &mut Bench, prefix: &str) -> Vec<String> {
    let explained = get(bench, &format!("/v1/explain?prefix={prefix}")).await;
    let paths = explained["paths"].as_array().unwrap().iter();
    Vec::from_iter(paths.map(|it| it["route"]["from"].as_str().unwrap().to_owned()))
}

fn text(bench: &Bench) -> String {
    bench
        .status(bench.alive().next().unwrap())
        .settings
        .text
        .clone()
}

#[tokio::test(start_paused = true)]
async fn a_receipt_names_a_peer_until_it_acknowledges_also_after_a_takeover() {
    let mut bench = with_peer().await;
    let index = add(&mut bench, BLACKHOLE).await["index"].as_u64().unwrap();
    let path = format!("/v1/receipts/{index}?timeout_s=2");
    let awaited = json!([{"address": PEER, "reason": "unacknowledged"}]);
    assert_eq!(get(&mut bench, &path).await["awaited"], awaited);
    bench.kill(bench.copies()[0]);
    bench.run(2).await;
    let receipt = get(&mut bench, &path).await;
    assert_eq!(
        [&receipt["complete"], &receipt["awaited"]],
        [&json!(false), &awaited]
    );
    let node = bench.alive().next().unwrap();
    let wait = request(bench.api(node), "get", &path, String::new());
    let (_, receipt) = bench.serve_with(wait, Bench::acknowledge).await;
    assert!(
        receipt.contains(r#""complete":true,"underway":false,"acknowledged":1"#),
        "{receipt}"
    );
    let unknown = ask(&mut bench, "get /v1/receipts/999999", json!(0)).await;
    assert!(unknown.unwrap_err().contains("the log has no index 999999"));
}

#[tokio::test(start_paused = true)]
async fn an_own_route_competes_with_a_peers_and_is_previewed() {
    let mut bench = with_peer().await;
    let before = text(&bench);
    bench.announce(BLACKHOLE);
    bench.run(1).await;
    let tried = add(&mut bench, &format!("{BLACKHOLE}&dry_run=true")).await;
    assert_eq!(tried["effects"]["table"]["changed"], 1, "{tried}");
    assert_eq!(tried["effects"]["peers"][0]["gained"], 1, "{tried}");
    assert_eq!(text(&bench), before);
    add(&mut bench, BLACKHOLE).await;
    assert_eq!(add(&mut bench, BLACKHOLE).await["applied"], false);
    assert_eq!(
        sources(&mut bench, BLACKHOLE).await,
        ["0.0.0.0", "192.0.2.7"]
    );
    let tried = remove(&mut bench, &format!("{BLACKHOLE}&dry_run=true")).await;
    assert_eq!(tried["effects"]["peers"][0]["lost"], 1, "{tried}");
    remove(&mut bench, BLACKHOLE).await;
    assert_eq!(sources(&mut bench, BLACKHOLE).await, ["192.0.2.7"]);
    // Earlier releases can read that again.
    assert!(!text(&bench).contains("[route"));
    let audit = get(&mut bench, "/v1/audit").await;
    let actions = audit
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["action"].as_str().unwrap());
    let mut actions = Vec::from_iter(actions.filter_map(|it| it.strip_suffix(BLACKHOLE)));
    actions.sort_unstable();
    assert_eq!(actions, ["route add ", "route add ", "route remove "]);
}

#[tokio::test(start_paused = true)]
async fn a_bad_route_changes_nothing() {
    let mut bench = Bench::running(1).await;
    let hop = || json!({"next_hop": "192.0.2.254"});
    let with = |key: &str, value: Value| json!({"next_hop": "192.0.2.254", key: value});
    for (prefix, keys, cause) in [
        ("nonsense", hop(), "is no route"),
        ("203.0.113.7/24", hop(), "beyond its length"),
        ("65000:1:10.0.0.0/8", hop(), "can be originated"),
        ("2001:db8::/32", hop(), "its own IP version"),
        (BLACKHOLE, json!({}), "needs a unicast next hop"),
        (
            BLACKHOLE,
            json!({"next_hop": "192.0.2.1"}),
            "other than our address",
        ),
        (
            BLACKHOLE,
            with("rate_limit", json!(0)),
            "only a flowspec rule",
        ),
        (
            BLACKHOLE,
            with("communities", json!(["65000:*"])),
            "is no community",
        ),
        (BLACKHOLE, with("expires", json!("soon")), "is no time"),
        (
            BLACKHOLE,
            with("expires", json!("2001-01-01T00:00:00Z")),
            "expired already",
        ),
        ("ipv4-flowspec:dst=203.0.113.7/32", hop(), "has no next hop"),
    ] {
        let line = format!("put /v1/own-routes?prefix={prefix}");
        let error = ask(&mut bench, &line, keys).await.unwrap_err();
        assert!(error.contains(cause), "{prefix}: {error}");
    }
    assert_eq!(text(&bench), file(1));
}

#[tokio::test(start_paused = true)]
async fn orders_outlast_a_file_and_a_restart_of_all_nodes_unless_a_file_gave_them() {
    let mut bench = with_peer().await;
    let plain = text(&bench);
    let with_route = plain.clone() + "[route.'198.51.100.0/24']\nnext_hop = '192.0.2.254'\n";
    _ = (bench.serve(apply(bench.api(0), &with_route, None)).await).unwrap();
    add(&mut bench, BLACKHOLE).await;
    post(&mut bench, &format!("/v1/peers/{PEER}/drain?no_wait=true")).await;
    (0..3).for_each(|node| bench.start(node));
    bench.settle().await;
    let applied = bench
        .serve(apply(bench.api(0), &plain, None))
        .await
        .unwrap();
    let kept = [
        format!("peer drain {PEER}"),
        format!("route add {BLACKHOLE}"),
    ];
    assert_eq!(applied.kept_orders, kept);
    bench.run(2).await;
    assert_eq!(sources(&mut bench, BLACKHOLE).await, ["0.0.0.0"]);
    assert_eq!(sources(&mut bench, "198.51.100.0/24").await, [""; 0]);
    assert_eq!(
        get(&mut bench, &format!("/v1/peers/{PEER}")).await["drained"],
        true
    );
    post(&mut bench, &format!("/v1/peers/{PEER}/undrain")).await;
    remove(&mut bench, BLACKHOLE).await;
    assert_eq!(
        config::Config::parse(&text(&bench)).unwrap().routes.len(),
        0
    );
    assert!(!text(&bench).contains("drained"));
}

#[tokio::test(start_paused = true)]
async fn a_route_that_expires_while_the_cluster_is_down_is_never_served_even_with_full_disks() {
    let mut bench = Bench::running(3).await;
    add(&mut bench, "203.0.113.8/32&for_s=3600").await;
    add(&mut bench, &format!("{BLACKHOLE}&for_s=1")).await;
    // The time of day is not paused.
    std::thread::sleep(Duration::from_secs(2));
    for node in 0..3 {
        bench.machines[node].is_disk_full = true;
        bench.start(node);
    }
    let watch = |bench: &mut Bench| {
        let maps = (0..3).filter_map(|node| bench.status(node).map);
        let mut with_it = maps.filter(|map| map.settings.text.contains(BLACKHOLE));
        assert!(with_it.all(|map| map.in_service().next().is_none()));
    };
    (bench.serve_with(tokio::time::sleep(Duration::from_secs(40)), watch)).await;
    assert!(bench.status(0).ready);
    let routes = get(&mut bench, "/v1/own-routes").await;
    assert_eq!(routes.as_array().unwrap().len(), 1, "{routes}");
    assert_eq!(routes[0]["prefix"], "203.0.113.8/32");
}

#[tokio::test(start_paused = true)]
async fn a_drain_lists_the_routes_that_have_no_alternative() {
    let mut bench = with_peer().await;
    let keys = json!({"next_hop": "192.0.2.254", "local_pref": 50});
    (ask(&mut bench, "put /v1/own-routes?prefix=10.1.0.0/16", keys).await).unwrap();
    bench.announce_all(&["10.1.0.0/16".into(), "10.2.0.0/16".into()]);
    bench.run(1).await;
    assert_eq!(sources(&mut bench, "10.1.0.0/16").await[0], "192.0.2.7");
    let path = format!("/v1/peers/{PEER}/drain");
    let drain = request(bench.api(0), "post", &path, String::new());
    let (_, answer) = bench.serve_with(drain, Bench::acknowledge).await;
    let drained: Value = serde_json::from_str(&answer).unwrap();
    assert_eq!(drained["receipt"]["complete"], true, "{answer}");
    assert_eq!(
        drained["without_alternative"],
        json!({"count": 1, "prefixes": ["10.2.0.0/16"]})
    );
    assert_eq!(sources(&mut bench, "10.1.0.0/16").await[0], "0.0.0.0");
    let stranger = ask(&mut bench, "post /v1/peers/192.0.2.9/drain", json!(0)).await;
    assert!(stranger.unwrap_err().contains("not a configured peer"));
}
