//! Sessions that a change of import rules ends, while they have input that is acknowledged and not parsed.

use std::sync::Arc;

use super::*;

/// Some prefixes whose shards are among the last to be read again.
fn late(number: usize) -> Prefix {
    let all = (0..=255).map(|it| Prefix::from(IpAddr::from([20, it, 0, 0])));
    let mut late = all.filter(|&it| rib::shard_of(it).0 > 200);
    late.nth(number).unwrap()
}

fn routes(prefixes: &[Prefix], are_announced: bool) -> Record {
    let (mut out, attrs) = (Vec::new(), Attributes::new(peer(1)).to_bytes());
    let nlri = Vec::from_iter(prefixes.iter().map(|&it| it.into()));
    match are_announced {
        true => bgp::write_announcements(&mut out, &attrs, &nlri, &dialect()).unwrap(),
        false => bgp::write_withdrawals(&mut out, &nlri, &dialect()),
    }
    Record::Input(out.into())
}

/// Peer 2 has just announced the first of peer 1's two prefixes when a change ends it, and peer 1 then withdraws
/// both. Returns whose paths to them are advertised a moment later.
fn after_a_change(ending: (&str, &str)) -> [Option<IpAddr>; 2] {
    let (mut now, text) = (Instant::now(), CONFIG.replace("10.0.0.1", "10.0.0.0/24"));
    let worker = &mut lone_node_with(&text, now);
    (1..=2).for_each(|host| connect(worker, host, now));
    let mut run = |worker: &mut Worker, steps| {
        for _ in 0..steps {
            now += Duration::from_millis(1);
            worker.step(now);
            commit(worker);
        }
    };
    let both = [late(0), late(1)];
    session(worker, 1).replica.apply(routes(&both, true));
    let others = [late(2), late(3), late(4)];
    session(worker, 2).replica.apply(routes(&others, true));
    run(worker, 3 * rib::SHARDS);

    let text = text.replace(ending.0, ending.1) + "\nigp.default_cost = 1";
    let mut map = (*worker.slots().view.map).clone();
    map.settings = Arc::new(crate::settings(&Config::parse(&text).unwrap()));
    map.version.0 = worker.loc_rib().read().applied().0 + 1;
    (map.settings_version, map.policy_version) = (2, 1);
    let slots = worker.slots();
    slots.feeder.full = vec![slots.view.me];
    slots.checkpoint.is_running = true;
    session(worker, 2).replica.apply(churn(8));
    session(worker, 2).replica.apply(routes(&both[..1], true));
    worker.handle_event(Event::Map(Arc::new(map)));
    run(worker, 5);
    worker.slots().feeder.full.clear();
    session(worker, 1).replica.apply(routes(&both, false));
    run(worker, 30);

    let all = sessions(worker, hashed_slot(peer(2)).0);
    assert!(all.by_id(SessionId(2)).is_none_or(|it| it.fsm.has_ended()));
    let table = worker.loc_rib();
    both.map(|prefix| Some(table.read().get(prefix)?.best()?.source))
}

#[test]
fn a_session_that_a_change_ends_has_its_input_parsed_first() {
    let disabled = (
        "asn = 65000,",
        "asn = 65000, disabled_peers = ['10.0.0.2'],",
    );
    let lowered = ("max_prefixes = 2000", "max_prefixes = 2");
    for ending in [disabled, lowered] {
        assert_eq!(after_a_change(ending), [Some(peer(2)), None], "{ending:?}");
    }
}

#[test]
fn what_it_has_sent_meanwhile_is_not_acknowledged_ahead_of_its_end() {
    let (now, mut batch) = (Instant::now(), Vec::new());
    let mut session = taken_over(Vec::new(), now);
    let Record::Input(more) = routes(&[late(0)], true) else {
        unreachable!();
    };
    session.receive(&more, now);
    session.poll_records(&mut batch, usize::MAX, None);
    session.handle_config(&Config::parse(&CONFIG.replace("10.0.0.1", "10.0.0.2")).unwrap());
    session.poll_records(&mut batch, usize::MAX, Some(cluster::Content::Routes));
    assert!(batch.iter().any(|(_, record)| record.is_end()));
    for (_, record) in batch {
        assert!(session.cut_off_by(&record).is_none());
        session.replica.apply(record);
    }
}
