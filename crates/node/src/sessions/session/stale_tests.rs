//! Stale routes on an owner and its standby, which parses each message later, and so knows of later markers.

use std::collections::BTreeSet;

use bgp::{Attributes, Families, Family, Nlri, Prefix, RefreshKind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::tests::{CONFIG, dialect, taken_over};
use super::*;
use crate::sessions::journal::Phase;
use crate::view::View;

/// One session's two copies, and the shards. Its routes are the paths to one prefix.
struct Pair {
    owner: Session,
    standby: Replica,
    feed: Changes,
    /// The path ids that the shards have.
    held: BTreeSet<u32>,
    now: Instant,
}

fn replica(now: Instant) -> Replica {
    let mut replica = taken_over(Vec::new(), now).replica;
    if let Phase::Established(agreed) = &mut replica.phase {
        (agreed.dialect.enhanced_refresh, agreed.dialect.families) = (true, Families::ALL);
    }
    replica
}

fn path(path_id: u32) -> [Nlri; 1] {
    let prefix = Prefix::from(IpAddr::from([192, 0, 2, 1]));
    [Nlri { prefix, path_id }]
}

fn announcement(path_id: u32) -> Vec<u8> {
    let (mut out, attrs) = (Vec::new(), Attributes::new([10, 0, 0, 1].into()).to_bytes());
    bgp::write_announcements(&mut out, &attrs, &path(path_id), &dialect()).unwrap();
    out
}

fn marker(kind: RefreshKind) -> Vec<u8> {
    kind.encode(Family::Ipv4).to_vec()
}

impl Pair {
    fn new() -> Pair {
        let (now, config) = (Instant::now(), Config::parse(CONFIG).unwrap());
        let (owner, mut feed) = (
            Session::resume(replica(now), &config, 1500, now),
            Changes::new(),
        );
        feed.set_map(&View::lone(config).map);
        Pair {
            owner,
            standby: replica(now),
            feed,
            held: BTreeSet::new(),
            now,
        }
    }

    fn receive(&mut self, bytes: Vec<u8>) {
        let record = Record::Input(bytes.into());
        self.standby.apply(record.clone());
        self.owner.replica.apply(record);
        let feed = Some(&mut self.feed);
        (self.owner).parse(&mut Parser::default(), feed, usize::MAX, self.now);
    }

    fn commit(&mut self) {
        let mut batch = Vec::new();
        self.owner.poll_records(&mut batch, 0, None);
        for (_, record) in batch {
            self.standby.apply(record.clone());
            self.owner.replica.apply(record);
        }
    }

    fn sweep(&mut self) {
        self.owner.sweep(&mut self.feed, usize::MAX);
    }

    fn deliver(&mut self) {
        for (_, frame) in self.feed.take().0 {
            let read = rib::read_routes(&frame, |attrs, route| {
                let path_id = route.parse::<bgp::Ipv4>().unwrap().path_id;
                _ = match attrs {
                    Some(_) => self.held.insert(path_id),
                    None => self.held.remove(&path_id),
                };
            });
            assert_eq!(read, Ok(()));
        }
    }

    fn begin_checkpoint(&mut self) {
        self.owner.begin_checkpoint();
        self.deliver();
    }

    fn follow(&mut self) {
        (self.standby).follow_guarded(&mut Parser::default(), usize::MAX);
        self.standby.purge(usize::MAX);
    }

    /// The two change places, and what is in the feed is lost.
    fn swap(mut self) -> Pair {
        self.feed.take();
        let config = Config::parse(CONFIG).unwrap();
        let mut owner = Session::resume(self.standby, &config, 1500, self.now);
        owner.replay(self.now);
        owner.refeed(&mut self.feed, usize::MAX);
        let standby = self.owner.step_down(self.now);
        Pair {
            owner,
            standby,
            ..self
        }
    }

    fn settle(&mut self) {
        self.commit();
        self.sweep();
        self.begin_checkpoint();
        self.owner.end_checkpoint();
        self.commit();
        self.sweep();
        self.follow();
    }
}

#[test]
fn a_standby_keeps_a_route_that_a_second_refresh_has_ended_until_the_shards_have_lost_it() {
    let [begin, end] = [RefreshKind::Begin, RefreshKind::End].map(marker);
    let mut pair = Pair::new();
    pair.receive([&begin[..], &announcement(1), &end].concat());
    pair.commit();
    pair.sweep();
    pair.begin_checkpoint();
    pair.receive([begin, end].concat());
    pair.owner.end_checkpoint();
    pair.commit();
    pair.follow();
    assert_eq!(pair.held, [1].into());

    let mut pair = pair.swap();
    pair.settle();
    assert_eq!(pair.held, [].into());
    assert!(pair.owner.replica.routes.is_empty() && pair.standby.routes.is_empty());
}

#[test]
fn refreshes_end_in_the_right_routes_whenever_the_session_moves() {
    for seed in 0..300 {
        let (mut rng, mut pair) = (StdRng::seed_from_u64(seed), Pair::new());
        let (mut live, mut resent) = (BTreeSet::new(), None::<BTreeSet<u32>>);
        for _ in 0..100 {
            let id = rng.random_range(1..6);
            match rng.random_range(0..17) {
                0 | 1 => {
                    pair.receive(announcement(id));
                    live.insert(id);
                    resent.iter_mut().for_each(|it| _ = it.insert(id));
                }
                2 => {
                    let mut bytes = Vec::new();
                    bgp::write_withdrawals(&mut bytes, &path(id), &dialect());
                    pair.receive(bytes);
                    live.remove(&id);
                }
                3 | 4 => {
                    pair.receive(marker(RefreshKind::Begin));
                    resent = Some(BTreeSet::new());
                }
                5 | 6 => {
                    pair.receive(marker(RefreshKind::End));
                    if let Some(resent) = resent.take() {
                        live.retain(|id| resent.contains(id));
                    }
                }
                7 => {
                    let kind = [RefreshKind::Begin, RefreshKind::End][id as usize % 2];
                    pair.receive(kind.encode(Family::Ipv6).to_vec());
                }
                8..=10 => pair.commit(),
                11 | 12 => pair.sweep(),
                13 => pair.begin_checkpoint(),
                14 => pair.owner.end_checkpoint(),
                15 => pair.follow(),
                _ => pair = pair.swap(),
            }
        }
        pair.settle();
        assert_eq!(pair.held, live, "seed {seed}");
        let lengths = [&pair.owner.replica, &pair.standby].map(|it| it.routes.len());
        assert_eq!(lengths, [live.len(); 2], "seed {seed}");
    }
}
