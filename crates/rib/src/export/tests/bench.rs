//! One node, and peers that fail on any repeat, and on any withdrawal of what they lack.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::Range,
    sync::Arc,
};

use bgp::{AsPath, Attributes, Dialect, Families, Prefix};
use config::{Config, Role};

use super::wire::{self, Event, Held, TestPath};
use crate::{
    AdjRibOut, BatchWriter, ExportRules, Exporter, LocRib, LogIndex, Pace, Pins, PolicyVersion,
    Pulled, Recipient, ShardId, Slice, test_names as names,
};

pub(super) const ONE_STEP: Pace = Pace {
    room_bytes: 1,
    ..Pace::AT_ONCE
};
/// A client that has no session here.
pub(super) const SOURCE: u8 = 200;

pub(super) fn address(number: u8) -> IpAddr {
    [192, 0, 2, number].into()
}

pub(super) fn prefix(n: u32) -> Prefix {
    Prefix::new((10 << 24 | n << 8).to_be_bytes().into(), 24).unwrap()
}

pub(super) fn path(source: u8, origin: u32, med: u32) -> TestPath {
    let attrs = Attributes {
        as_path: AsPath::sequence([64500, origin + 1]),
        local_pref: Some(100),
        med: Some(med),
        ..Attributes::new([9; 4].into())
    };
    TestPath {
        source: address(source),
        role: Role::Client,
        id: 1,
        attrs,
        label: 100,
    }
}

/// Four prefixes in a row have the same attributes.
pub(super) fn table(numbers: Range<u32>, med: u32) -> impl Iterator<Item = (Prefix, TestPath)> {
    numbers.map(move |n| (prefix(n), path(SOURCE, n / 4, med)))
}

/// The peer of each number below that of `groups` is in a group with those keys, and all others in the first.
/// The policy `out` accepts what its terms leave, and is that of every group that names none.
/// In place of keys, `terms` and `only` begin a policy of its own, which accepts or rejects by default.
pub(super) fn config(terms: &str, groups: &[&str]) -> Config {
    let mut text = format!(
        "router = {{ asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }}
        igp.location.east = {{}}
        policy.out = {{ default = 'accept', term = [{terms}] }}
        policy.most = {{ default = 'accept', term = [{{ match.med = 77, then.action = 'reject' }}] }}
        policy.nothing.default = 'reject'\n"
    );
    let mut peers = String::from("{ address = '192.0.2.0/24', group = 'g0' },");
    for (n, keys) in groups.iter().enumerate() {
        let own = |(word, default)| Some((keys.strip_prefix(word)?, default));
        let (export, keys) = match [("terms", "accept"), ("only", "reject")]
            .into_iter()
            .find_map(own)
        {
            Some((terms, default)) => {
                text += &format!("policy.p{n} = {{ default = '{default}', term = [{terms}] }}\n");
                (format!("export = 'p{n}'"), "")
            }
            None if keys.contains("export") => (String::new(), *keys),
            None => ("export = 'out'".into(), *keys),
        };
        let all = ["role = 'client'", &export, keys]
            .into_iter()
            .filter(|it| !it.is_empty());
        text += &format!("group.g{n} = {{ {} }}\n", Vec::from_iter(all).join(","));
        peers += &format!("{{ address = '{}', group = 'g{n}' }},", address(n as u8));
    }
    Config::parse(&format!("{text}peer = [{peers}]")).unwrap()
}

pub(super) struct Peer {
    pub(super) address: IpAddr,
    pub(super) dialect: Dialect,
    pub(super) adj_rib_out: AdjRibOut,
    /// By name and path id.
    pub(super) routes: BTreeMap<(Prefix, u32), Held>,
    stale: BTreeSet<(Prefix, u32)>,
    /// What it has read since this was last emptied.
    pub(super) messages: Vec<Vec<Event>>,
    pub(super) slices: Vec<Slice>,
}

impl Peer {
    pub(super) fn new(number: u8) -> Peer {
        Peer {
            address: address(number),
            dialect: Dialect {
                families: Families::only(bgp::Family::Ipv4),
                four_byte_as: true,
                enhanced_refresh: true,
                ..Dialect::default()
            },
            adj_rib_out: AdjRibOut::default(),
            routes: BTreeMap::new(),
            stale: BTreeSet::new(),
            messages: Vec::new(),
            slices: Vec::new(),
        }
    }

    pub(super) fn with_vpn(mut self) -> Peer {
        self.dialect.families = Families::from_iter([bgp::Family::Ipv4, bgp::Family::Vpnv4]);
        self
    }

    pub(super) fn with_ids(mut self) -> Peer {
        self.dialect.add_path_out = self.dialect.families;
        self
    }

    pub(super) fn med(&self, name: Prefix) -> Option<u32> {
        self.routes.get(&(name, 0))?.0.med
    }

    /// What it has read since the last call.
    pub(super) fn take(&mut self) -> Vec<Event> {
        self.slices.clear();
        std::mem::take(&mut self.messages).concat()
    }

    pub(super) fn bytes(&self) -> usize {
        self.slices.iter().map(|it| it.bytes().len()).sum()
    }

    fn read(&mut self, slices: Vec<Slice>, is_lax: bool) {
        let messages = wire::read(&slices, &self.dialect);
        for event in messages.iter().flatten() {
            match event {
                Event::Announce(nlri, held) => {
                    let name = (nlri.prefix, nlri.path_id);
                    let is_new = self.routes.insert(name, (**held).clone()).as_ref() != Some(held);
                    assert!(self.stale.remove(&name) || is_new || is_lax, "a repeat");
                }
                Event::Withdraw(nlri) => {
                    let name = (nlri.prefix, nlri.path_id);
                    self.stale.remove(&name);
                    assert!(
                        self.routes.remove(&name).is_some() || is_lax,
                        "a needless withdrawal"
                    );
                }
                Event::BeginRefresh(family) => {
                    let names = self.routes.keys().copied();
                    (self.stale).extend(names.filter(|it| names::family(it.0) == *family));
                }
                Event::EndRefresh(family) => {
                    let is_left = |it: &(Prefix, u32)| names::family(it.0) == *family;
                    assert!(!self.stale.iter().any(is_left), "an early marker");
                }
                Event::EndOfRib(_) => {}
            }
        }
        self.messages.extend(messages);
        self.slices.extend(slices);
    }
}

pub(super) struct Bench {
    pub(super) table: LocRib,
    pub(super) exporter: Exporter,
    pub(super) rules: ExportRules,
    /// That of new decisions.
    pub(super) version: PolicyVersion,
}

impl Bench {
    pub(super) fn new(config: Config) -> Bench {
        let mut bench = Bench {
            table: LocRib::default(),
            exporter: Exporter::default(),
            rules: ExportRules::default(),
            version: PolicyVersion(0),
        };
        bench.rules.note(bench.version, &Arc::new(config));
        bench.confirm();
        bench
    }

    /// One with a table of so many prefixes, and no export policy.
    pub(super) fn loaded(count: u32) -> Bench {
        let mut bench = Bench::new(config("", &[""]));
        bench.decide(table(0..count, 0));
        bench
    }

    pub(super) fn apply(&mut self, mut batch: BatchWriter) {
        let index = LogIndex(self.table.applied().0 + 1);
        self.table.apply(index, &batch.take(), |_| true).unwrap();
        self.rules.follow(&self.table);
    }

    /// Makes decisions of one path each, which are not proven yet.
    pub(super) fn decide(&mut self, routes: impl IntoIterator<Item = (Prefix, TestPath)>) {
        self.decide_ranked(routes.into_iter().map(|(name, path)| (name, vec![path])));
    }

    pub(super) fn decide_ranked(
        &mut self,
        routes: impl IntoIterator<Item = (Prefix, Vec<TestPath>)>,
    ) {
        let mut batch = BatchWriter::default();
        for (name, paths) in routes {
            wire::announce(&mut batch, (name, self.version), &paths, &[]);
        }
        self.apply(batch);
    }

    pub(super) fn withdraw(&mut self, names: impl IntoIterator<Item = Prefix>) {
        let mut batch = BatchWriter::default();
        (names.into_iter()).for_each(|name| batch.withdraw(names::key(name)));
        self.apply(batch);
    }

    /// Forgets the past that no peer holds, as happens a few times a second.
    pub(super) fn tidy(&mut self, peers: &[&Peer]) {
        let mut pins = Pins::new(self.table.changed());
        for pin in peers.iter().flat_map(|it| it.adj_rib_out.pins()) {
            pins.add(pin.family, pin.span, pin.index, true);
        }
        self.table.keep(&pins);
        while self.table.tidy() {}
    }

    /// Has all decisions pass the withdraw barrier, and hold under the newest configuration.
    pub(super) fn confirm(&mut self) {
        let (mut batch, shards) = (BatchWriter::default(), Vec::from_iter(ShardId::all()));
        let config = self.rules.config(self.version).unwrap();
        batch.confirm(&shards, self.table.applied(), (self.version, config));
        self.apply(batch);
    }

    /// Begins a policy version, which is in force once it has been confirmed.
    pub(super) fn configure(&mut self, config: Config) {
        self.version.0 += 1;
        self.rules.note(self.version, &Arc::new(config));
    }

    /// One step of the exporter.
    pub(super) fn round(&mut self, peers: &mut [&mut Peer], pace: Pace) -> Vec<Pulled> {
        self.exporter.begin_step();
        while self.exporter.work(&self.table) {}
        let groups = |peer: &&mut Peer| self.rules.groups(peer.address, &peer.dialect).unwrap();
        let groups = Vec::from_iter(peers.iter().map(groups));
        (peers.iter().zip(&groups))
            .for_each(|(peer, it)| self.exporter.expect(it, &peer.adj_rib_out));
        let pull = |(peer, groups): (&mut &mut Peer, &Arc<_>)| {
            let (mut out, needless) = (Vec::new(), self.exporter.needless_routes());
            let to = Recipient {
                address: peer.address,
                dialect: &peer.dialect,
                groups,
            };
            let pulled = (self.exporter).pull(
                &self.table,
                &self.rules,
                to,
                &mut peer.adj_rib_out,
                pace,
                &mut out,
            );
            peer.read(out, self.exporter.needless_routes() > needless);
            pulled
        };
        peers.iter_mut().zip(&groups).map(pull).collect()
    }

    pub(super) fn pull(&mut self, peer: &mut Peer, pace: Pace) -> Pulled {
        self.round(&mut [peer], pace)[0]
    }

    /// Serves peers until none gets on. Returns whether all are up to date.
    pub(super) fn settle(&mut self, peers: &mut [&mut Peer]) -> bool {
        for _ in 0..10_000 {
            let each = self.round(peers, Pace::AT_ONCE);
            if (each.iter()).all(|it| matches!(it, Pulled::UpToDate | Pulled::Later)) {
                return !each.contains(&Pulled::Later);
            }
        }
        panic!("it never comes to rest");
    }

    /// Brings a peer up to date, and returns all that it has read since that was last taken.
    pub(super) fn drain(&mut self, peer: &mut Peer) -> Vec<Event> {
        assert!(self.settle(&mut [peer]), "it waits");
        peer.take()
    }

    pub(super) fn joined(&mut self, mut peer: Peer) -> Peer {
        self.drain(&mut peer);
        peer
    }
}

pub(super) fn announced(events: &[Event]) -> Vec<Prefix> {
    let names = events.iter().filter_map(|event| match event {
        Event::Announce(nlri, _) => Some(nlri.prefix),
        _ => None,
    });
    names.collect()
}

pub(super) fn withdrawn(events: &[Event]) -> Vec<Prefix> {
    let names = events.iter().filter_map(|event| match event {
        Event::Withdraw(nlri) => Some(nlri.prefix),
        _ => None,
    });
    names.collect()
}
