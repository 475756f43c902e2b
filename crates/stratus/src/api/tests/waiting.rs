//! A change is answered when the operator can build on it, or else the answer says that it is under way.

use super::super::bench::PEER;
use super::*;

const HELD_BACK: usize = 40;

async fn with_routes_held_back(nodes: usize) -> Bench {
    let mut bench = Bench::running(nodes).await;
    bench.connect_peer().await;
    (0..HELD_BACK).for_each(|n| bench.announce(&format!("198.18.{n}.0/24")));
    bench.run(2).await;
    bench
}

/// Returns whether the answer says that the change is still under way.
async fn let_in(bench: &mut Bench, node: usize, no_wait: bool, within: Option<u64>) -> bool {
    let text = bench.status(node).settings.text.replace("reject", "accept");
    let asked = json!({"source": {"text": text}, "force": true, "allow_loss_percent": 100, "confirm_within_s": within});
    let (asked, query) = (from_value(asked).unwrap(), Query(model::NoWait { no_wait }));
    let answer = configuration::convergence::propose(
        bench.api(node),
        query,
        Default::default(),
        Json(asked),
    );
    bench.serve(answer).await.unwrap().underway
}

async fn decided(bench: &mut Bench) -> usize {
    let count = |worker: &mut node::Worker, now| worker.stats(now).prefixes as usize;
    let api = bench.api(0);
    let counted = api.handle.on_worker(node::Threads::LOG, count);
    bench.serve(counted).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_change_is_answered_once_every_prefix_follows_it() {
    let mut bench = with_routes_held_back(3).await;
    assert!(!let_in(&mut bench, 0, false, None).await);
    assert_eq!(decided(&mut bench).await, HELD_BACK);
    let message = Query(from_value(json!({})).unwrap());
    let disabled = configuration::convergence::disable(bench.api(0), Path(PEER), message);
    assert!(!bench.serve(disabled).await.unwrap().underway);
    assert_eq!(decided(&mut bench).await, 0);
}

#[tokio::test(start_paused = true)]
async fn repeating_a_change_waits_for_it() {
    let mut bench = with_routes_held_back(3).await;
    assert!(let_in(&mut bench, 0, true, None).await);
    assert!(decided(&mut bench).await < HELD_BACK);
    assert!(!let_in(&mut bench, 0, false, None).await);
    assert_eq!(decided(&mut bench).await, HELD_BACK);
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_says_whether_a_change_on_trial_is_still_under_way() {
    let mut bench = with_routes_held_back(3).await;
    assert!(let_in(&mut bench, 0, true, Some(600)).await);
    for is_under_way in [true, false] {
        let asked = json!({"source": {"text": bench.status(0).settings.text}, "dry_run": true});
        let query = Query(model::NoWait { no_wait: false });
        let answer = configuration::convergence::propose(
            bench.api(0),
            query,
            Default::default(),
            Json(from_value(asked).unwrap()),
        );
        assert_eq!(bench.serve(answer).await.unwrap().underway, is_under_way);
        bench.run(20).await;
    }
}

/// No shard can be read while all copies of a session with routes are out of reach.
#[tokio::test(start_paused = true)]
async fn a_change_that_cannot_get_through_says_so_and_leaves_time_to_confirm_it() {
    let mut bench = with_routes_held_back(7).await;
    let copies = bench.copies();
    copies.iter().for_each(|&n| bench.isolate(n));
    bench.run(3).await;
    let (other, began) = (
        (0..7).find(|n| !copies.contains(n)).unwrap(),
        Instant::now(),
    );
    assert!(let_in(&mut bench, other, false, Some(6)).await);
    assert!((3..6).contains(&began.elapsed().as_secs()));
    assert!(!bench.status(other).settings.text.contains("reject"));
}
