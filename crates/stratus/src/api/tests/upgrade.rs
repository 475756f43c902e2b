//! What a cluster does by itself in an upgrade, and what it answers while it is silent.

use std::{cell::Cell, rc::Rc};

use ::cluster::{Change, ClusterMode, ClusterModeStep};

use super::*;

const ATTEMPT: u64 = 7;

async fn step(bench: &mut Bench, step: ClusterModeStep) {
    let (api, change) = (bench.api(0), Change::ClusterMode(ATTEMPT, step));
    bench
        .serve(api.handle.submit(change))
        .await
        .unwrap()
        .unwrap();
}

pub(super) async fn offered(nodes: usize) -> Bench {
    let mut bench = Bench::running(nodes).await;
    let last_offer = bench.status(0).map.unwrap().last_offer;
    step(&mut bench, ClusterModeStep::Offer(last_offer)).await;
    bench
}

/// Bug 986.
#[tokio::test(start_paused = true)]
async fn an_offer_lasts_only_as_long_as_its_command() {
    let (mut bench, folder) = (offered(3).await, tempfile::tempdir().unwrap());
    crate::init::make_certificates(folder.path(), [("n0", vec![])].into_iter()).unwrap();
    let tls = Rc::new(crate::links::Tls::load(folder.path(), "n0").unwrap());
    let (handle, asked_at) = (
        bench.api(0).handle.clone(),
        Rc::new(Cell::new(Instant::now())),
    );
    let cluster_mode_after = async |seconds| {
        asked_at.set(Instant::now());
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        handle
            .status()
            .await
            .unwrap()
            .map
            .unwrap()
            .cluster_mode
            .clone()
    };
    let both = async {
        tokio::select! {
            () = crate::upgrade::service::watch(handle.clone(), tls, asked_at.clone(), std::sync::Arc::new(|_| ())) => unreachable!(),
            all = async { [cluster_mode_after(40).await, cluster_mode_after(40).await, cluster_mode_after(62).await] } => all,
        }
    };
    let offered = ClusterMode::Offered(ATTEMPT, 0);
    assert_eq!(
        bench.serve(both).await,
        [offered.clone(), offered, ClusterMode::Speaking]
    );
}

pub(super) async fn release(bench: &mut Bench) {
    let pause = ClusterModeStep::Pause {
        round: 0,
        longest_ms: 1000,
        settings_version: bench.status(0).map.unwrap().settings_version,
    };
    step(bench, pause).await;
    step(bench, ClusterModeStep::Release(0)).await;
}

/// Bug 998.
#[tokio::test(start_paused = true)]
async fn a_silent_cluster_confirms_no_change_although_its_own_text_has_it() {
    let mut bench = offered(1).await;
    release(&mut bench).await;
    let enable = configuration::edits::enable(bench.api(0), Path([10, 1, 0, 1].into()));
    assert!(error(bench.serve(enable).await).contains("silent"));
    assert!(error(bench.serve(apply(bench.api(0), &file(1), None)).await).contains("silent"));
}

#[tokio::test(start_paused = true)]
async fn a_silent_cluster_can_try_and_confirm_a_change_of_its_own() {
    let mut bench = offered(1).await;
    release(&mut bench).await;
    let text = file(1).replacen("[[node]]", "[[node]]\nthreads = 2", 1);
    let tried = bench
        .serve(apply(bench.api(0), &text, Some(60)))
        .await
        .unwrap();
    let line = format!("post /v1/config/confirm?if_version={}", tried.version);
    _ = bench
        .serve(change(bench.api(0), &line, json!({})))
        .await
        .unwrap();
}

/// Bug 1126.
#[tokio::test(start_paused = true)]
async fn a_node_that_has_long_waited_to_stop_stays_until_its_release_can_be_learned() {
    let mut bench = offered(2).await;
    let handle = bench.api(1).handle.clone();
    let leaving = tokio::spawn(async move { crate::lifecycle::leave(&handle).await });
    bench.run(15).await;
    release(&mut bench).await;
    bench.run(8).await;
    assert!(!leaving.is_finished());
    bench.run(3).await;
    assert!(leaving.is_finished());
}

#[tokio::test(start_paused = true)]
async fn bug_3116_an_expiry_waits_for_the_end_of_an_offer_and_makes_no_version() {
    let mut bench = offered(3).await;
    let line = "put /v1/own-routes?prefix=203.0.113.7&for_s=1";
    let add = change(bench.api(0), line, json!({"next_hop": "192.0.2.254"}));
    let added = bench.serve(add).await.unwrap();
    // The time of day is not paused.
    std::thread::sleep(Duration::from_secs(2));
    bench.run(30).await;
    assert!(bench.status(0).settings.text.contains("203.0.113.7"));
    step(&mut bench, ClusterModeStep::Withdraw).await;
    bench.run(3).await;
    assert!(!bench.status(0).settings.text.contains("203.0.113.7"));
    let history = bench.serve(configuration::history(bench.api(0))).await;
    assert_eq!(history.unwrap()[0].revision, added.revision);
}
