//! Listings and counts have what their filters ask for, and no more.

use serde_json::Value;

use super::super::bench::PEER;
use super::loss_guard::refusal;
use super::showing::with_routes;
use super::*;

async fn listed(bench: &mut Bench, query: Value) -> Vec<Value> {
    let answer = routes::listing::list(bench.api(0), Query(from_value(query).unwrap()));
    let body = async { axum::body::to_bytes(answer.await.unwrap().into_body(), 1 << 24).await };
    let lines = bench.serve(body).await.unwrap();
    let routes = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    Vec::from_iter(routes.map(|it| it.unwrap()["prefix"].clone()))
}

async fn edit(bench: &mut Bench, from: &str, to: &str) {
    assert_eq!(refusal(bench, (from, to), json!({})).await, "");
    bench.run(2).await;
}

#[tokio::test(start_paused = true)]
async fn bug_1033_an_address_with_a_family_gives_its_longest_match() {
    let mut bench = with_routes(1).await;
    bench.announce("203.0.0.0/8");
    bench.run(2).await;
    let query = json!({"prefix": "203.0.113.9", "family": "ipv4"});
    assert_eq!(listed(&mut bench, query).await, ["203.0.113.0/24"]);
}

#[tokio::test(start_paused = true)]
async fn bug_1035_our_default_route_has_one_rpki_state() {
    let mut bench = with_routes(1).await;
    edit(
        &mut bench,
        "passive",
        "default_originate.next_hops = ['10.0.0.1']\npassive",
    )
    .await;
    for (state, count) in [("valid", 0), ("invalid", 0), ("not-found", 1)] {
        let routes = listed(&mut bench, json!({"to": PEER, "rpki": state})).await;
        assert_eq!(routes.len(), count, "{state}");
    }
}

#[tokio::test(start_paused = true)]
async fn bug_1027_a_path_is_one_hit_if_any_peer_of_the_group_is_offered_it() {
    let mut bench = with_routes(1).await;
    let more = "export = 'out'\n[policy.out]\ndefault = 'accept'\n\
        [[peer]]\naddress = '192.0.2.8'\ngroup = 'g'\nadd_path.send = 2\n\
        [[peer]]\naddress = '192.0.2.9'\ngroup = 'g'\nfamilies = ['ipv6']\n[policy.in]";
    edit(&mut bench, "[policy.in]", more).await;
    let query = Query(from_value(json!({"policy": "out"})).unwrap());
    let hits = bench.serve(routes::counts::hits(bench.api(0), query)).await;
    assert_eq!(hits.unwrap().terms[0].routes, 1);
}

#[tokio::test(start_paused = true)]
async fn bug_919_our_default_route_is_not_listed_for_its_next_hop() {
    let mut bench = with_routes(1).await;
    edit(
        &mut bench,
        "passive",
        "default_originate.next_hops = ['192.0.2.7']\npassive",
    )
    .await;
    assert_eq!(listed(&mut bench, json!({"to": PEER})).await, [""; 0]);
}
