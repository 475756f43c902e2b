//! Recovery, growth from one node, and files that are not this cluster's.

use ::cluster::{ClusterId, DiskFile, NodeState};

use super::super::bench::CLUSTER;
use super::*;

#[tokio::test(start_paused = true)]
async fn a_recovery_ends_a_trial_and_removes_the_dead_although_a_survivor_is_drained() {
    for (is_drained, is_on_trial, left) in [(true, false, 2), (false, true, 2), (true, true, 1)] {
        let mut bench = Bench::running(5).await;
        if is_drained {
            _ = bench.serve(drain(bench.api(0), 1)).await.unwrap();
        }
        let within = is_on_trial.then_some(600);
        let text = file(5) + "[policy.tried]\n";
        _ = (bench.serve(apply(bench.api(0), &text, within)).await).unwrap();
        bench.run(1).await;
        (0..5).for_each(|n| bench.kill(n));
        let old = DiskFile::decode(bench.machines[0].disk.as_ref().unwrap()).unwrap();
        let gone = Vec::from_iter((left..5).map(|n| format!("n{n}")));
        let (settings, version) = control::recovery::carry_on(
            old.settings(),
            old.version(),
            &gone,
            &[],
            || unreachable!(),
            crate::clock::history_entry,
        )
        .unwrap();
        bench.machines[0].disk = Some(old.successor(ClusterId(2), settings, version).to_bytes());
        let own = config::with_identity(&file(5), ClusterId(2), left == 1).unwrap();
        for _ in 0..2 {
            (0..left).for_each(|n| bench.start_from(n, &own));
            bench.settle().await;
            let map = bench.status(0).map.unwrap();
            assert_eq!(
                (map.nodes.len(), map.settings.text.contains("tried")),
                (left, !is_on_trial)
            );
            assert!(left == 1 || (map.state(id(1)) == NodeState::Drained) == is_drained);
        }
        let next = file(left) + "[policy.next]\n";
        _ = (bench.serve(apply(bench.api(0), &next, None)).await).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn one_node_grows_to_three_once_its_file_no_longer_says_standalone() {
    let mut bench = Bench::new(3);
    bench.start_from(0, &file(1));
    bench.settle().await;
    let generation = bench.status(0).map.unwrap().generation;
    let refusal = error(bench.serve(apply(bench.api(0), &file(3), None)).await);
    assert!(refusal.contains("first delete the line"), "{refusal}");
    std::fs::write(bench.file_of(0), "[cluster").unwrap();
    let refusal = error(bench.serve(apply(bench.api(0), &file(3), None)).await);
    assert!(refusal.contains("not valid TOML"), "{refusal}");
    std::fs::write(bench.file_of(0), file(3)).unwrap();
    _ = (bench.serve(apply(bench.api(0), &file(3), None)).await).unwrap();
    (1..3).for_each(|n| bench.start(n));
    bench.settle().await;
    bench.kill(0);
    bench.run(3).await;
    let status = bench.status(1);
    assert!(status.has_majority && status.voters.len() == 3);
    assert_eq!(status.map.unwrap().generation, generation);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_would_mislead_a_node_is_not_applied() {
    let mut bench = Bench::running(3).await;
    for (id, is_standalone, expected) in [
        (ClusterId(2), false, "that of cluster"),
        (CLUSTER, true, "delete its line"),
    ] {
        let text = config::with_identity(&file(3), id, is_standalone).unwrap();
        assert!(error(bench.serve(apply(bench.api(0), &text, None)).await).contains(expected));
    }
    let own = config::with_identity(&file(3), CLUSTER, false).unwrap();
    _ = (bench.serve(apply(bench.api(0), &own, None)).await).unwrap();
}

/// Bug 470. One of the two has restarted, or both have.
#[tokio::test(start_paused = true)]
async fn two_linked_nodes_of_three_say_whom_they_wait_for_and_what_helps() {
    for restarted in 1..=2 {
        let mut bench = Bench::running(3).await;
        bench.kill(2);
        (0..restarted).for_each(|n| bench.start(n));
        bench.run(10).await;
        for n in 0..2 {
            let why = error(bench.serve(nodes::cluster(bench.api(n))).await);
            assert!(
                why.contains("waits for n2") && why.contains("cluster recover"),
                "{why}"
            );
            assert!(!why.contains("majority"), "{why}");
        }
    }
}
