//! What the audit trail has of other nodes' actions, and of other clusters' (bug 1005).

use super::*;

#[tokio::test(start_paused = true)]
async fn an_entry_from_behind_a_partition_is_spread_unasked() {
    let mut bench = Bench::running(3).await;
    let (State(own), State(other)) = (bench.api(2), bench.api(0));
    tokio::spawn(audit::spread(own.clone()));
    bench.run(3).await;
    bench.isolate(2);
    own.trail.note("n2", ["root", "peer clear", "done"]);
    bench.run(5).await;
    assert!(other.trail.all().is_empty());
    bench.heal();
    bench.settle().await;
    bench.run(10).await;
    assert_eq!(other.trail.all().len(), 1);
}
