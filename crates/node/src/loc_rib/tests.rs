//! A node that has skipped part of the log copies the table.

use std::net::IpAddr;
use std::time::Duration;

use bgp::{Attributes, Prefix};
use bytes::Bytes;
use cluster::{Event, Lane, LogIndex};
use config::{Config, Role};
use rib::{BatchWriter, DecisionWriter, LocRib, Path};
use std::sync::RwLockReadGuard;

use super::*;
use crate::bus::SharedLocRib;
use crate::messages::copy_message::CopyMessage;
use crate::sessions::session::tests::CONFIG;
use crate::{Setup, Worker};

/// A worker that owns nothing, and the node that it copies from, which decides everything.
struct Pair {
    worker: Worker,
    loc_rib: SharedLocRib,
    donor: Decisions,
    view: View,
    index: LogIndex,
    now: Instant,
}

impl Pair {
    fn new() -> Pair {
        let mut view = View::lone(Config::parse(CONFIG).unwrap());
        let map = Arc::make_mut(&mut view.map);
        let node = cluster::Node {
            name: "b".into(),
            ..map.nodes[&view.me].clone()
        };
        let setup = Setup {
            name: node.name.clone(),
            mac: node.mac,
            mtu: 1500,
            seed: 1,
        };
        map.nodes.insert(NodeId::of(&node.name), node);
        let now = Instant::now();
        let mut worker = Worker::new(setup, now);
        worker.handle_event(Event::Map(view.map.clone()));
        Pair {
            loc_rib: worker.loc_rib(),
            worker,
            donor: Decisions::default(),
            index: view.map.version.index(),
            view,
            now,
        }
    }

    fn table(&self) -> RwLockReadGuard<'_, LocRib> {
        self.loc_rib.read()
    }

    fn commit(&mut self, batch: Bytes) {
        self.index.0 += 1;
        let (index, proposer, seen) = (self.index, self.view.me, self.view.map.version);
        let event = Event::Decisions {
            index,
            proposer,
            seen,
            batch: batch.clone(),
        };
        self.worker.handle_event(event);
        self.worker.step(self.now);
        self.donor.push(Entry::Batch {
            index,
            proposer,
            seen,
            batch,
            map: self.view.map.clone(),
        });
        self.donor.step(&self.view, &rib::run_in_turn(), self.now);
    }

    fn decide(&mut self, prefix: Prefix, med: Option<u32>) {
        let (mut batch, source) = (BatchWriter::default(), IpAddr::from([10, 0, 0, 1]));
        let attrs = Attributes {
            med,
            ..Attributes::new(source)
        };
        let (role, attrs) = (Role::Client, &attrs.to_bytes()[..]);
        let path = Path {
            source,
            role,
            attrs,
        };
        match med {
            Some(_) => batch.announce(prefix, DecisionWriter::default().single(path)),
            None => batch.withdraw(prefix),
        }
        self.commit(batch.take());
    }

    fn exchange(&mut self) {
        self.now += Duration::from_millis(50);
        self.worker.step(self.now);
        while let Some((_, lane, question)) = self.worker.poll_message() {
            if lane == Lane::Feed {
                let question = CopyMessage::from_frame(self.worker.me(), &question, self.now);
                (self.donor).handle_copy(&question.unwrap(), &self.view, self.now);
            }
        }
        while let Some(answer) = self.donor.poll_message() {
            let (_, answer) = answer.into_frame(self.now);
            (self.worker).handle_message(self.view.me, Lane::Feed, answer, self.now);
        }
    }
}

#[test]
fn a_table_is_copied_while_the_log_goes_on() {
    let mut pair = Pair::new();
    let prefixes = Vec::from_iter((0..200).map(|net| Prefix::from(IpAddr::from([20, net, 0, 0]))));
    prefixes.iter().for_each(|&to| pair.decide(to, Some(1)));
    let (index, map) = (pair.index, pair.view.map.clone());
    pair.worker.handle_event(Event::Snapshot { index, map });
    assert!(!pair.table().is_ready());

    let mut changes = prefixes.iter().zip(0..);
    while !pair.table().is_ready() {
        let (&prefix, number) = changes.next().expect("the copy never ends");
        pair.decide(prefix, (number % 2 == 0).then_some(2));
        pair.exchange();
    }
    pair.exchange();
    for prefix in prefixes {
        assert_eq!(
            pair.table().get(prefix),
            pair.donor.table.read().get(prefix)
        );
    }
}

/// Bug 622: each step left a letter for the deciding thread, whose mailbox filled if it stalled.
#[test]
fn waiting_for_a_copy_is_no_news_to_other_stages() {
    let (Pair { view, now, .. }, mut decisions) = (Pair::new(), Decisions::default());
    decisions.start_after(LogIndex(5));
    let applied = decisions.step(&view, &rib::run_in_turn(), now);
    assert!(!(decisions.is_complete() || applied.any || applied.ends_a_wait));
}
