//! Named tokens: what each role may do, and that a revoked one stays so.

use axum::http::Method;
use control::tokens::Role;
use futures_util::future::{join, join_all};
use serde_json::Value;

use super::super::http::access::{self, Access};
use super::super::http::roles;
use super::*;

async fn with(
    bench: &mut Bench,
    (node, token): (usize, &str),
    line: &str,
    body: Value,
) -> (u16, Value) {
    let answer = from_afar(bench.api(node).0, token, line, body.to_string().into());
    bench.serve(answer).await
}

/// Goes through all layers, as a request from another machine does.
async fn from_afar(api: Api, token: &str, line: &str, body: Body) -> (u16, Value) {
    let (method, path) = line.split_once(' ').unwrap();
    let request = (Request::builder().method(&*method.to_uppercase()).uri(path))
        .header("content-type", "application/json")
        .header("authorization", format!("Bearer {token}"))
        .extension(audit::Caller::Remote([192, 0, 2, 9].into()))
        .body(body);
    let (admin, reader) = (ADMIN.1.to_owned(), "shared reader".to_owned());
    let gate = (
        Arc::new(Access::Tokens { admin, reader }),
        Arc::new(api.clone()) as _,
    );
    let record = axum::middleware::from_fn_with_state(api.clone(), audit::record);
    let router = (operations::router().route_layer(record).with_state(api))
        .layer(axum::middleware::from_fn_with_state(gate, access::guard));
    let response = TowerToHyperService::new(router).call(request.unwrap());
    let (head, body) = response.await.unwrap().into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap();
    let answer = serde_json::from_slice(&body).unwrap_or_default();
    (head.status.as_u16(), answer)
}

const ADMIN: (usize, &str) = (0, "shared admin");

async fn add(bench: &mut Bench, name: &str, role: Role) -> String {
    let asked = json!({"name": name, "role": role});
    let (status, made) = with(bench, ADMIN, "post /v1/tokens", asked).await;
    assert_eq!(status, 200, "{made}");
    made["secret"].as_str().unwrap().to_owned()
}

async fn status(bench: &mut Bench, caller: (usize, &str), line: &str) -> u16 {
    with(bench, caller, line, json!({"group": "g"})).await.0
}

#[test]
fn every_route_has_a_role_and_only_reading_needs_the_least() {
    for (method, path) in operations::requests().chain(operations::files()) {
        let method: Method = method.to_uppercase().parse().unwrap();
        let role = roles::needed_for(&method, path);
        assert!(role.is_some(), "give {method} {path} a role in roles.rs");
        assert_eq!(role == Some(Role::Read), method.is_safe(), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_is_refused_every_route_above_its_role_and_is_named_in_the_trail() {
    let mut bench = Bench::running(3).await;
    bench.connect_peer().await;
    let reader = add(&mut bench, "grafana", Role::Read).await;
    let robot = add(&mut bench, "robot", Role::Peers).await;
    for (method, path) in operations::requests().filter(|it| it.0 != "get") {
        let line = format!("{method} {}", path.replace(['{', '}'], ""));
        for token in [&*reader, "shared reader"] {
            assert_eq!(status(&mut bench, (1, token), &line).await, 403, "{line}");
        }
        let is_of_peers = ["/v1/peers", "/v1/quarantine"].map(|it| path.starts_with(it));
        let is_refused = status(&mut bench, (1, &robot), &line).await == 403;
        assert_eq!(is_refused, !is_of_peers.contains(&true), "{line}");
    }
    assert_eq!(
        status(&mut bench, (2, &robot), "put /v1/peers/192.0.2.8").await,
        200
    );
    let (_, trail) = with(&mut bench, (1, &reader), "get /v1/audit", json!({})).await;
    let by = |action: &str| {
        let mut all = trail.as_array().unwrap().iter();
        all.find(|it| it["action"] == action).unwrap()["by"].clone()
    };
    assert_eq!(by("peer add 192.0.2.8"), "token robot at 192.0.2.9");
    assert_eq!(
        by("token add robot --role peers"),
        "admin.token at 192.0.2.9"
    );
    let disk = String::from_utf8_lossy(bench.machines[1].disk.as_ref().unwrap());
    assert!(disk.contains("robot") && !disk.contains(&robot));
}

#[tokio::test(start_paused = true)]
async fn no_rollback_restart_or_cut_off_node_lets_a_revoked_token_in() {
    let mut bench = Bench::running(3).await;
    let (gone, kept) = (
        add(&mut bench, "a", Role::Admin).await,
        add(&mut bench, "b", Role::Read).await,
    );
    let text = file(3) + "[policy.p]\n";
    let version = bench
        .serve(apply(bench.api(0), &text, None))
        .await
        .unwrap()
        .version;
    bench.isolate(2);
    assert_eq!(status(&mut bench, ADMIN, "delete /v1/tokens/a").await, 200);
    assert_eq!(status(&mut bench, ADMIN, "delete /v1/tokens/a").await, 404);
    assert_eq!(status(&mut bench, (1, &gone), "get /v1/cluster").await, 401);
    // The node that is cut off cannot know, and must still be watched.
    assert_eq!(
        status(&mut bench, (2, &gone), "post /v1/cluster/stop?force=true").await,
        503
    );
    assert_eq!(status(&mut bench, (2, &kept), "get /metrics").await, 200);
    bench.heal();
    bench.settle().await;

    let back = json!({"source": {"version": version - 1}, "force": true});
    assert_eq!(
        with(&mut bench, ADMIN, "post /v1/config", back).await.0,
        200
    );
    (0..3).for_each(|node| bench.kill(node));
    (0..3).for_each(|node| bench.start(node));
    bench.settle().await;
    for node in 0..3 {
        assert_eq!(
            status(&mut bench, (node, &gone), "get /v1/cluster").await,
            401
        );
        assert_eq!(
            status(&mut bench, (node, &kept), "get /v1/cluster").await,
            200
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_or_used_name_makes_no_token() {
    let mut bench = Bench::running(1).await;
    let first = add(&mut bench, "alice", Role::Read).await;
    let long = "a".repeat(65);
    for (name, expected) in [
        ("alice", 409),
        ("", 400),
        ("a at b", 400),
        ("..", 400),
        (&long, 400),
    ] {
        let asked = json!({"name": name, "role": "admin"});
        assert_eq!(
            with(&mut bench, ADMIN, "post /v1/tokens", asked).await.0,
            expected
        );
    }
    let (_, all) = with(&mut bench, (0, &first), "get /v1/tokens", json!({})).await;
    assert_eq!(
        (all.as_array().unwrap().len(), &all[0]["role"]),
        (1, &json!("read"))
    );
}

#[tokio::test(start_paused = true)]
async fn bug_3120_a_request_whose_body_comes_after_the_revocation_changes_nothing() {
    let mut bench = Bench::running(3).await;
    let (secret, api) = (add(&mut bench, "old", Role::Admin).await, bench.api(1).0);
    let root = bench.api(0).0;
    let late = async move {
        let revoked = from_afar(
            root.clone(),
            ADMIN.1,
            "delete /v1/tokens/old",
            Body::empty(),
        );
        assert_eq!(revoked.await.0, 200);
        // Another token of the same name does not stand in for it.
        let again = json!({"name": "old", "role": "admin"}).to_string().into();
        assert_eq!(
            from_afar(root, ADMIN.1, "post /v1/tokens", again).await.0,
            200
        );
        Ok::<_, Failure>(json!({"name": "heir", "role": "admin"}).to_string())
    };
    let body = Body::from_stream(futures_util::stream::once(late));
    let (status, answer) = (bench.serve(from_afar(api, &secret, "post /v1/tokens", body))).await;
    assert_eq!(status, 401, "{answer}");
}

#[tokio::test(start_paused = true)]
async fn bug_3123_a_shutdown_and_a_revocation_pass_a_tokens_queue() {
    let mut bench = Bench::running(3).await;
    bench.connect_peer().await;
    let robot = add(&mut bench, "robot", Role::Peers).await;
    let apis = [0, 1, 2].map(|it| bench.api(it).0);
    let flood = (0..90).map(async |n| {
        let (line, body) = (format!("put /v1/peers/10.9.0.{n}"), r#"{"group": "g"}"#);
        from_afar(apis[n % 3].clone(), &robot, &line, body.into())
            .await
            .0
    });
    let root = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        for line in [
            "post /v1/peers/192.0.2.7/disable?no_wait=true",
            "delete /v1/tokens/robot",
        ] {
            assert_eq!(
                from_afar(apis[0].clone(), ADMIN.1, line, Body::empty())
                    .await
                    .0,
                200
            );
        }
    };
    let (statuses, ()) = bench.serve(join(join_all(flood), root)).await;
    let count = |status| statuses.iter().filter(|&&it| it == status).count();
    assert!(
        count(200) < 10 && count(200) + count(401) == 90,
        "{statuses:?}"
    );
}

/// Bugs 3121 and 3122.
#[tokio::test(start_paused = true)]
async fn a_silent_cluster_neither_changes_nor_trusts_named_tokens() {
    let mut bench = super::upgrade::offered(3).await;
    let secret = add(&mut bench, "robot", Role::Admin).await;
    assert_eq!(status(&mut bench, (0, &secret), "get /v1/audit").await, 200);
    super::upgrade::release(&mut bench).await;
    let another = json!({"name": "another", "role": Role::Read});
    let mut statuses = vec![
        with(&mut bench, ADMIN, "post /v1/tokens", another).await.0,
        status(&mut bench, ADMIN, "delete /v1/tokens/robot").await,
    ];
    for line in ["get /v1/audit", "post /v1/cluster/stop", "get /metrics"] {
        statuses.push(status(&mut bench, (0, &secret), line).await);
    }
    assert_eq!(statuses, [409, 409, 503, 503, 200]);
}
