//! A step that is encoded on several threads sends what one thread would have.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use guard::planted::{self, Kind, Site};

use super::{
    bench::{Bench, Peer, address, announced, path, prefix, table},
    targets::{crowd, loaded, routes},
    wire::Event,
};
use crate::RunJobs;

/// Gives the exporter four threads, which take their jobs from the last to the first. Returns the count of those jobs.
pub(super) fn spread(bench: &mut Bench) -> Arc<AtomicUsize> {
    let count = Arc::<AtomicUsize>::default();
    let counted = Arc::clone(&count);
    let run: RunJobs = Arc::new(move |jobs| {
        counted.fetch_add(jobs.len(), Relaxed);
        jobs.iter_mut().rev().for_each(|job| job());
    });
    bench.exporter.spread_over(4, &run);
    count
}

#[test]
fn peers_with_and_without_filters_get_the_same_routes_and_withdrawals_come_last() {
    let outcomes = [false, true].map(|is_spread| {
        let (mut bench, mut peers) = (loaded(40), crowd(3, 30));
        peers.push(Peer::new(9).with_vpn());
        let jobs = is_spread.then(|| spread(&mut bench));
        assert!(bench.settle(&mut Vec::from_iter(&mut peers)));
        bench.decide(routes(0..40, 1).step_by(12));
        bench.withdraw(routes(0..40, 0).skip(1).step_by(20).map(|it| it.0));
        peers.iter_mut().for_each(|peer| _ = peer.take());
        assert!(bench.settle(&mut Vec::from_iter(&mut peers)));
        assert!(jobs.is_none_or(|jobs| jobs.load(Relaxed) >= 3));
        Vec::from_iter(peers.into_iter().map(|mut peer| {
            let events = peer.take();
            assert!(events.is_sorted_by_key(|it| matches!(it, Event::Withdraw(_))));
            (events.len(), peer.routes)
        }))
    });
    assert!(outcomes[0] == outcomes[1] && outcomes[0].iter().all(|it| it.0 > 10));
}

#[test]
fn a_bug_in_any_range_is_found_once_and_holds_up_only_its_page() {
    guard::watchdog::catch_panics_on_this_thread();
    for poisoned in (0..400).step_by(40) {
        let mut bench = Bench::loaded(400);
        let (mut peer, jobs) = (bench.joined(Peer::new(1)), spread(&mut bench));
        let poison = path(201, poisoned / 4, planted::med(Site::Export, Kind::Panic));
        bench.decide((table(1..400, 1).step_by(20)).chain([(prefix(poisoned), poison)]));
        assert!(!bench.settle(&mut [&mut peer]) && jobs.load(Relaxed) > 0);
        let (_, incidents) = (bench.exporter.suspects()).take_findings(&mut Default::default());
        assert!(incidents.iter().map(|it| it.peer).eq([address(201)]));
        assert!(peer.med(prefix(poisoned)) == Some(0) && announced(&peer.take()).len() >= 16);
    }
}
