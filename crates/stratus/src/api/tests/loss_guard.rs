//! Which changes `apply` refuses for the routes that they lose, or may lose.

use serde_json::Value;

use super::showing::with_routes;
use super::*;

/// Graceful restart of IPv4 unicast, with a restart time of so many seconds.
fn graceful_restart(seconds: u8) -> [u8; 10] {
    [2, 8, 64, 6, 0, seconds, 0, 1, 1, 0x80]
}

const LONG_LIVED: [u8; 11] = [2, 9, 71, 7, 0, 1, 1, 0x80, 0, 0xff, 0];

async fn announce_eleven(bench: &mut Bench) {
    (0..11).for_each(|n| bench.announce(&format!("192.168.{n}.0/24")));
    bench.run(2).await;
}

async fn with_eleven_routes() -> Bench {
    let mut bench = Bench::running(1).await;
    bench.connect_peer().await;
    announce_eleven(&mut bench).await;
    bench
}

/// The peer has sent eleven routes over a session with these capabilities, and has gone away.
async fn with_stale_routes(parameters: &[u8]) -> Bench {
    let mut bench = Bench::running(1).await;
    bench.connect_peer().await;
    let edit = ("passive", "long_lived_stale_time = 3600\npassive");
    assert_eq!(refusal(&mut bench, edit, json!({})).await, "");
    bench.reset_connection();
    bench.open_session_with(parameters).await;
    announce_eleven(&mut bench).await;
    bench.reset_connection();
    bench.run(5).await;
    bench
}

/// Proposes to replace one part of the text with another. The answer is empty if that is done.
pub(super) async fn refusal(
    bench: &mut Bench,
    (from, to): (&str, &str),
    mut asked: Value,
) -> String {
    let status = bench.status(0);
    assert!(status.settings.text.contains(from));
    asked["source"] = json!({"text": status.settings.text.replace(from, to)});
    asked["if_version"] = status.map.unwrap().settings_version.into();
    let answer = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
    (bench.serve(answer).await.err()).map_or(String::new(), |it| it.1)
}

async fn assert_refused(bench: &mut Bench, edit: (&str, &str), words: &str) {
    let refusal = refusal(bench, edit, json!({})).await;
    assert!(refusal.contains(words), "{edit:?}: {refusal}");
    assert!(refusal.contains("--allow-loss"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_cut_off_takes_its_routes_away() {
    let mut bench = with_eleven_routes().await;
    let edit = ("192.0.2.0/24", "192.0.2.0/30");
    assert_refused(&mut bench, edit, "lose 11 of its 11").await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_reset_comes_back_only_if_its_open_would_be_accepted() {
    let mut bench = with_eleven_routes().await;
    assert_refused(&mut bench, ("65000", "65001"), "lose 11 of its 11").await;
    let edit = ("'client'", "'non-client'");
    assert_eq!(refusal(&mut bench, edit, json!({})).await, "");
}

#[tokio::test(start_paused = true)]
async fn a_reset_ends_the_stale_routes_of_a_peer_that_is_away() {
    let mut bench = with_stale_routes(&graceful_restart(200)).await;
    let edit = ("passive", "add_path.receive = true\npassive");
    assert_refused(&mut bench, edit, "lose 11 of its 11").await;
}

#[tokio::test(start_paused = true)]
async fn import_is_shown_long_lived_stale_routes_with_their_mark() {
    let mut bench = with_stale_routes(&[&graceful_restart(1)[..], &LONG_LIVED].concat()).await;
    for (mut query, count) in [
        (json!({"all": true}), 11),
        (json!({"from": "192.0.2.7"}), 0),
    ] {
        query["community"] = "llgr-stale".into();
        let answer = routes::listing::list(bench.api(0), Query(from_value(query).unwrap()));
        let body = async { axum::body::to_bytes(answer.await.unwrap().into_body(), 1 << 20).await };
        let lines = bench.serve(body).await.unwrap();
        assert_eq!(str::from_utf8(&lines).unwrap().lines().count(), count);
    }
    let edit = (
        "prefix = ['198.18.0.0/15 le 32']",
        "community = ['llgr-stale']",
    );
    assert_refused(&mut bench, edit, "lose 11 of its 11").await;
}

#[tokio::test(start_paused = true)]
async fn a_term_on_rpki_cannot_be_tried_without_roas() {
    let mut bench = with_eleven_routes().await;
    let term = "match.prefix = ['198.18.0.0/15 le 32'], then.action = 'reject' }]";
    let both = "match.rpki = ['invalid'], then.action = 'reject' }]\n\
                [rpki]\ncaches = ['192.0.2.53:3323']\nstartup_wait = 0";
    assert_refused(&mut bench, (term, both), "no ROAs").await;
    let allowed = json!({"allow_loss_percent": 100});
    assert_eq!(refusal(&mut bench, (term, both), allowed).await, "");
    assert_refused(&mut bench, (":3323", ":3324"), "`caches`").await;
}

#[tokio::test(start_paused = true)]
async fn other_igp_routers_cannot_be_tried() {
    let mut bench = with_eleven_routes().await;
    let edit = (
        "[policy.in]",
        "[igp]\nrouters = ['10.255.0.1']\n[policy.in]",
    );
    assert_refused(&mut bench, edit, "`routers`").await;
    let allowed = json!({"allow_loss_percent": 100});
    assert_eq!(refusal(&mut bench, edit, allowed).await, "");
    assert_refused(&mut bench, ("10.255.0.1", "10.255.0.2"), "`routers`").await;
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_all_routes_is_large_however_few_they_are() {
    let mut bench = with_routes(1).await;
    let edit = ("198.18.0.0/15", "0.0.0.0/0");
    assert_refused(&mut bench, edit, "lose 1 of its 1").await;
}

#[tokio::test(start_paused = true)]
async fn force_allows_no_loss() {
    let (mut bench, edit) = (with_eleven_routes().await, ("198.18.0.0/15", "0.0.0.0/0"));
    let forced = refusal(&mut bench, edit, json!({"force": true})).await;
    assert!(forced.contains("lose 11 of its 11"), "{forced}");
    let allowed = json!({"allow_loss_percent": 100});
    assert_eq!(refusal(&mut bench, edit, allowed).await, "");
}

#[tokio::test(start_paused = true)]
async fn bug_1270_a_client_that_cannot_return_loses_what_it_is_sent() {
    let mut bench = Bench::running(1).await;
    bench.connect_peer().await;
    let edit = (
        "passive",
        "default_originate.next_hops = ['10.0.0.1']\npassive",
    );
    assert_eq!(refusal(&mut bench, edit, json!({})).await, "");
    assert_refused(
        &mut bench,
        ("65000", "65001"),
        "192.0.2.7 would lose 1 of its 1",
    )
    .await;
    assert_eq!(
        refusal(&mut bench, ("'192.0.2.7'", "'192.0.2.8'"), json!({})).await,
        ""
    );
}

#[tokio::test(start_paused = true)]
async fn bug_3107_an_added_peer_without_a_session_is_tried_if_it_changes_the_import_of_others() {
    let mut bench = with_eleven_routes().await;
    let entry = json!({"group": "g", "local_addresses": ["192.0.2.99"]});
    let add = change(bench.api(0), "put /v1/peers/192.0.2.8", entry.clone());
    let tried = change(bench.api(0), "put /v1/peers/192.0.2.8?dry_run=true", entry);
    assert!(bench.serve(tried).await.unwrap().effects.is_some());
    assert!(bench.serve(add).await.unwrap().effects.is_some());
    let plain = change(
        bench.api(0),
        "put /v1/peers/192.0.2.9",
        json!({"group": "g"}),
    );
    assert!(bench.serve(plain).await.unwrap().effects.is_none());
}

/// Forces a file that is tried on the routes, and makes the request of this `line` meanwhile.
async fn apply_beside(bench: &mut Bench, text: String, line: &str, body: Value) -> Reply<Outcome> {
    let (api, other) = (bench.api(0), bench.api(0));
    let asked = from_value(json!({"source": {"text": text}, "force": true})).unwrap();
    // The preview cannot read the routes without this.
    let held = other.copying.lock().await;
    let meanwhile = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        _ = change(other.clone(), line, body).await.unwrap();
        drop(held);
    };
    let both = futures_util::future::join(configuration::propose(api, Json(asked)), meanwhile);
    bench.serve(both).await.0
}

#[tokio::test(start_paused = true)]
async fn bug_3117_a_file_keeps_the_orders_that_come_during_its_preview_and_overwrites_nothing() {
    let mut bench = with_eleven_routes().await;
    let edited = |bench: &Bench, [from, to]: [u8; 2]| {
        let [from, to] = [from, to].map(|it| format!("198.{it}.0.0/15"));
        bench.status(0).settings.text.replace(&from, &to)
    };
    let route = |method| format!("{method} /v1/own-routes?prefix=203.0.113.7&no_wait=true");
    let (text, keys) = (edited(&bench, [18, 20]), json!({"next_hop": "192.0.2.254"}));
    let outcome = apply_beside(&mut bench, text, &route("put"), keys).await;
    assert_eq!(outcome.unwrap().kept_orders, ["route add 203.0.113.7/32"]);
    let peer = "put /v1/peers/192.0.2.9?no_wait=true".to_owned();
    for line in [route("delete"), peer] {
        let text = edited(&bench, [20, 22]);
        let refusal = error(apply_beside(&mut bench, text, &line, json!({"group": "g"})).await);
        assert!(refusal.contains("is now at version"), "{refusal}");
    }
}
