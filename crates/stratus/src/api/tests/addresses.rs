//! Configurations whose addresses are not those of the nodes (bug 800).

use super::*;

/// Tells n0 what the dialer would have found.
fn listen_on(bench: &Bench, port: u16) {
    for n in 0..3 {
        (bench.api(0).handle).note_address(
            &format!("n{n}"),
            format!("10.0.0.{n}:{port}").parse().unwrap(),
        );
    }
}

async fn roll_back(bench: &mut Bench, version: u64, dry_run: bool) -> Outcome {
    let asked = json!({"source": {"version": version}, "force": true, "dry_run": dry_run});
    let answer = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
    bench.serve(answer).await.unwrap().0
}

async fn health(bench: &mut Bench) -> (bool, usize, usize) {
    bench.settle().await;
    let it = bench.serve(nodes::cluster(bench.api(0))).await.unwrap();
    (it.degraded, it.failures_tolerated, it.wrong_addresses.len())
}

#[tokio::test(start_paused = true)]
async fn a_rollback_keeps_the_addresses_to_which_the_nodes_have_moved() {
    let mut bench = Bench::running(3).await;
    let moved = file(3).replace("'10.0.0.1:7179'", "\"10.0.0.1:7279\"");
    let text = moved.clone() + "[policy.p]\n";
    _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    listen_on(&bench, 7179);
    (bench.api(0).handle).note_address("n1", "10.0.0.1:7279".parse().unwrap());
    for dry_run in [true, false] {
        assert_eq!(
            roll_back(&mut bench, 1, dry_run).await.kept_addresses,
            ["n1"]
        );
    }
    assert_eq!(health(&mut bench).await, (false, 1, 0));
    assert_eq!(bench.status(0).settings.text, moved);
}

#[tokio::test(start_paused = true)]
async fn addresses_on_which_no_node_listens_degrade_the_cluster_until_they_are_rolled_back() {
    let mut bench = Bench::running(3).await;
    listen_on(&bench, 7179);
    let text = file(3).replace("7179", "7279");
    _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    assert_eq!(health(&mut bench).await, (true, 0, 3));
    assert!(
        roll_back(&mut bench, 1, false)
            .await
            .kept_addresses
            .is_empty()
    );
    assert_eq!(health(&mut bench).await, (false, 1, 0));
}

/// Bug 1001. Nothing listens on port 1.
#[tokio::test(start_paused = true)]
async fn a_rollback_keeps_the_new_address_of_a_node_that_is_still_off() {
    let mut bench = Bench::running(3).await;
    (bench.api(0).handle).note_address("n2", "127.0.0.2:1".parse().unwrap());
    bench.kill(2);
    bench.run(3).await;
    for address in ["127.0.0.2:1", "127.0.0.2:2"] {
        let text = file(3).replace("10.0.0.2:7179", address);
        _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    }
    assert_eq!(roll_back(&mut bench, 2, false).await.kept_addresses, ["n2"]);
}
