//! No table begins on a node that may have been cut off before it was asked for.

use std::time::Instant;

use bgp::{Family, RefreshKind};
use cluster::{Event, ReadIndexId, Request};

use super::tests::{lone_node, sessions};
use crate::Worker;
use crate::clock::TICK;
use crate::sessions::journal::Record;
use crate::sessions::session::tests::taken_over;

/// Returns the read indexes that it has asked for in half a second.
fn run(worker: &mut Worker, now: &mut Instant) -> Vec<ReadIndexId> {
    for _ in 0..10 {
        *now += TICK;
        (0..4).for_each(|_| _ = worker.step(*now));
    }
    let read_indexes = std::iter::from_fn(|| worker.poll_request()).filter_map(|it| match it {
        Request::Prove(id) => Some(id),
        _ => None,
    });
    read_indexes.collect()
}

#[test]
fn a_first_table_and_a_refresh_wait_for_a_read_index_that_began_after_them() {
    let mut now = Instant::now();
    let mut worker = lone_node(now);
    let wants = |worker: &mut Worker| [0, 1].map(|slot| sessions(worker, slot)[0].last_want());
    sessions(&mut worker, 0).push(taken_over(Vec::new(), now));
    let first = run(&mut worker, &mut now);
    sessions(&mut worker, 1).push(taken_over(Vec::new(), now));
    assert_eq!(run(&mut worker, &mut now), []);
    assert_eq!(wants(&mut worker), [0, 0]);

    (0..2).for_each(|_| worker.handle_event(Event::Proved(first[0])));
    let second = run(&mut worker, &mut now);
    assert!(matches!(wants(&mut worker), [(1..), 0]));
    worker.handle_event(Event::Proved(second[0]));
    assert_eq!(run(&mut worker, &mut now), []);
    let before = wants(&mut worker);
    assert!(before[1] > 0);

    let request = RefreshKind::Request.encode(Family::Ipv4).repeat(3);
    let session = &mut sessions(&mut worker, 0)[0];
    session.replica.apply(Record::Input(request.into()));
    let written = session.replica.written;
    let third = run(&mut worker, &mut now);
    assert_eq!(wants(&mut worker), before);
    assert_eq!(sessions(&mut worker, 0)[0].replica.written, written);
    worker.handle_event(Event::Proved(third[0]));
    assert_eq!(run(&mut worker, &mut now), []);
    assert!(wants(&mut worker)[0] > before[0]);
}
