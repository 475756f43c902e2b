//! The Loc-RIB takes every route, however many lie in one shard (bug 23). The crate's own tests have tiny limits.

use bgp::{Attributes, Family, Prefix};
use config::Role;
use stratus_rib::{BatchWriter, DecisionWriter, LocRib, LogIndex, Path, shard_of};

#[test]
#[ignore = "it takes a gigabyte, and needs --release"]
fn a_shard_takes_more_than_16_million_routes() {
    const BATCH: u128 = 1 << 16;
    const BATCHES: u128 = 260;
    let blocks = (0x2a00_0000..).map(|it: u128| it << 96);
    let prefix = |bits| Prefix::from_bits(Family::Ipv6, bits, 48).unwrap();
    let blocks = blocks.filter(|&it| shard_of(prefix(it)).index() == 7);
    let attrs = Attributes::new("2001:db8::1".parse().unwrap()).to_bytes();
    let path = Path {
        source: [10, 0, 0, 1].into(),
        role: Role::Client,
        attrs: &attrs,
    };
    let (mut table, mut writer) = (LocRib::default(), DecisionWriter::default());
    for (index, block) in (1..=BATCHES as u64).zip(blocks) {
        let mut batch = BatchWriter::default();
        let names = || (0..BATCH).map(|it| prefix(block | it << 80));
        names().for_each(|it| batch.announce(it, writer.single(path)));
        (table.apply(LogIndex(index), &batch.take(), |_| true)).unwrap();
        assert!(names().all(|it| table.get(it).is_some()));
    }
    assert_eq!(table.len() as u128, BATCH * BATCHES);
}
