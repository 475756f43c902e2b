//! Disks that cannot save, and what a loss of power brings back.

use super::*;

/// Bug 974.
#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_lacks_a_confirmed_change_is_not_up() {
    let mut bench = Bench::running(3).await;
    bench.machines[0].is_disk_full = true;
    let text = file(3) + "[policy.p]\n";
    _ = bench.serve(apply(bench.api(1), &text, None)).await.unwrap();
    for is_full in [true, false] {
        for n in 0..3 {
            let cluster = bench.serve(nodes::cluster(bench.api(n))).await.unwrap();
            let node = &cluster.nodes[0];
            assert_eq!([node.state != "up", node.fault.is_some()], [is_full; 2]);
        }
        bench.machines[0].is_disk_full = false;
        bench.run(2).await;
    }
}

/// Bug 983.
#[tokio::test(start_paused = true)]
async fn a_cluster_that_returns_after_a_trials_time_never_serves_by_that_trial() {
    for is_full in [false, true] {
        let (mut bench, text) = (Bench::running(3).await, file(3) + "[policy.tried]\n");
        _ = (bench.serve(apply(bench.api(0), &text, Some(1))).await).unwrap();
        // The time of day is not paused.
        std::thread::sleep(Duration::from_secs(2));
        for n in 0..3 {
            bench.machines[n].is_disk_full = is_full;
            bench.start(n);
        }
        let watch = |bench: &mut Bench| {
            let maps = (0..3).filter_map(|n| bench.status(n).map);
            let mut on_trial = maps.filter(|it| it.settings.text == text);
            assert!(on_trial.all(|it| it.in_service().next().is_none()));
        };
        let time = tokio::time::sleep(Duration::from_secs(10));
        bench.serve_with(time, watch).await;
        assert!(bench.status(0).ready && bench.status(0).settings.text == file(3));
    }
}
