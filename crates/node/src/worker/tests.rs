//! A configuration in the log that this release cannot read.

use cluster::{LogIndex, MapVersion};

use std::time::Duration;

use cluster::Map;

use super::*;
use crate::sessions::session::tests::CONFIG;
use crate::view::View;

/// The map of a cluster of one, whose node is in service or not.
fn map(text: &str, version: u64, is_in_service: bool) -> Event {
    let view = View::lone(Config::parse(CONFIG).unwrap());
    let mut map = Map::clone(&view.map);
    Arc::make_mut(&mut map.settings).text = text.to_owned();
    (map.version, map.settings_version) = (
        MapVersion(10 * version + u64::from(!is_in_service)),
        version,
    );
    (map.nodes.values_mut()).for_each(|node| node.tenure = node.tenure.filter(|_| is_in_service));
    Event::Map(Arc::new(map))
}

#[test]
fn a_worker_that_cannot_read_the_configuration_vouches_for_nothing_until_that_is_mended() {
    let mut now = Instant::now();
    let setup = Setup {
        name: "a".into(),
        mac: [2; 6],
        mtu: 1500,
        seed: 1,
    };
    let mut worker = Worker::new(setup, now);
    let mut progress_after = |event| {
        now += Duration::from_secs(1);
        worker.handle_event(event);
        worker.step(now);
        let reports =
            std::iter::from_fn(|| worker.poll_request()).filter_map(|request| match request {
                Request::Progress(progress) => Some(progress),
                _ => None,
            });
        reports.last()
    };
    assert!(progress_after(map(CONFIG, 1, true)).unwrap().table_complete);
    let unreadable = format!("a_key_that_was_dropped = 1\n{CONFIG}");
    assert_eq!(progress_after(map(&unreadable, 2, true)), None);
    let skipped = Event::Decisions {
        index: LogIndex(25),
        proposer: NodeId::of("b"),
        seen: MapVersion(20),
        batch: Bytes::new(),
    };
    assert_eq!(progress_after(skipped), None);

    assert_eq!(
        progress_after(map(CONFIG, 3, true)),
        None,
        "it has lost its copies"
    );
    let mended = progress_after(map(CONFIG, 3, false)).unwrap();
    // Other nodes give their tables only as of a batch that they have applied.
    assert_eq!(
        (mended.applied, mended.snapshot),
        (LogIndex(25), LogIndex(0))
    );
    assert!(!mended.table_complete);
}

#[test]
fn the_winner_of_two_changes_at_once_is_not_parsed_again() {
    let setup = Setup {
        name: "a".into(),
        mac: [2; 6],
        mtu: 1500,
        seed: 1,
    };
    let mut worker = Worker::new(setup, Instant::now());
    worker.handle_event(map(CONFIG, 1, true));
    let changed = |comment| Arc::new(Config::parse(&format!("{CONFIG} # {comment}")).unwrap());
    let [winner, loser] = ["first", "second"].map(changed);
    worker.prepare(winner.clone());
    worker.prepare(loser);
    worker.handle_event(map(winner.text(), 2, true));
    assert!(
        Arc::strong_count(&winner) > 1,
        "the one in force is another"
    );
}
