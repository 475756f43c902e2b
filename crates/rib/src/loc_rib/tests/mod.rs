//! The table by itself. `decision/tests/gaps` judges it with real shards and a real exporter.

mod accounts;
mod confirmations;
mod memory;
mod model;
mod search;

use std::{net::IpAddr, ops::Range};

use bgp::{AsPath, Attributes, Family, Ipv6, Prefix};
use config::Role;

use super::*;
use crate::{BatchWriter, DecisionWriter, Path, shard_of};

fn peer(number: u8) -> IpAddr {
    [10, 0, 0, number].into()
}

/// All of them lie in one shard.
fn aimed(number: usize) -> Prefix {
    Prefix::from_bits(Family::Ipv6, 0x2001_0db8 << 96 | (number as u128) << 80, 48).unwrap()
}

fn ipv6(table: &LocRib) -> &Table<Ipv6> {
    &table.tables.ipv6
}

fn commit(table: &mut LocRib, batch: &mut BatchWriter) {
    let index = LogIndex(table.applied().0 + 1);
    table.apply(index, &batch.take(), |_| true).unwrap();
}

/// Commits a batch whose decisions pass at once.
fn commit_passed(table: &mut LocRib, batch: &mut BatchWriter) {
    batch.state_barrier(LogIndex(table.applied().0 + 1), &[shard_of(aimed(0))]);
    commit(table, batch);
}

/// A batch that gives the prefixes a new decision with attributes of `len` bytes.
fn announcement(table: &LocRib, from: u8, numbers: Range<usize>, len: usize) -> BatchWriter {
    let mut attrs = vec![0; len];
    attrs[..8].copy_from_slice(&table.applied().0.to_be_bytes());
    let path = Path {
        source: peer(from),
        role: Role::Client,
        attrs: &attrs,
    };
    let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::default());
    numbers.for_each(|number| batch.announce(aimed(number), writer.single(path)));
    batch
}

fn announce(table: &mut LocRib, from: u8, numbers: Range<usize>, len: usize) {
    commit_passed(table, &mut announcement(table, from, numbers, len));
}

fn withdraw(table: &mut LocRib, numbers: Range<usize>) {
    let mut batch = BatchWriter::default();
    numbers.for_each(|number| batch.withdraw(aimed(number)));
    commit(table, &mut batch);
}

/// Lets it forget all but these views of the whole table, each with whether it may be shed.
fn rest_with(table: &mut LocRib, views: &[(LogIndex, bool)]) {
    let mut pins = Pins::new(table.changed());
    for &(index, may_shed) in views {
        pins.add(Family::Ipv6, Span::ALL, index, may_shed);
    }
    for _ in 0..4 {
        table.keep(&pins);
        while table.tidy() {}
    }
}

fn rest(table: &mut LocRib) {
    rest_with(table, &[]);
}

fn counts(table: &LocRib) -> Vec<(IpAddr, usize)> {
    Vec::from_iter(table.accounts().map(|(peer, it)| (peer, it.prefixes)))
}

/// Attributes that name an origin AS and a tag.
fn tagged(origin: u32, tag: u32) -> Vec<u8> {
    let attrs = Attributes {
        as_path: AsPath::sequence([origin]),
        med: Some(tag),
        ..Attributes::new([10, 1, 1, 1].into())
    };
    attrs.to_bytes()
}
