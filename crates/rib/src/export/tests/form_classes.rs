//! Update groups that take a step together are sent what each would be sent alone, whichever setting they differ in.

use std::collections::BTreeSet;

use bgp::{AsPath, Family, LLGR_STALE, NO_EXPORT};
use config::{Config, LocationId, Role};

use super::{
    bench::*,
    wire::{self, TestPath},
};
use crate::{BatchWriter, Exporter};

/// Each differs from some other in one setting. Words in a comment are about its peer.
const GROUPS: &[&str] = &[
    "role = 'client'",
    "role = 'non-client'",
    "role = 'client'\nnext_hop = 'self'",
    "role = 'client'\nlocation = 'east'",
    "role = 'client'\nlocation = 'east'\nexport = 'some'",
    "role = 'client'\nexport = 'some'",
    "role = 'client'\nexport = 'edit'",
    "role = 'client'\nexport = 'edit'\nlocation = 'east'",
    "role = 'client'\nadd_path.send = 2",
    "role = 'client'\nadd_path.send = 3",
    "role = 'client'\ngraceful_restart = true\nlong_lived_stale_time = 60",
    "role = 'client'\ngraceful_restart = true\nlong_lived_stale_time = 60 # takes stale routes",
    "role = 'client'\ncluster_id = '0.0.0.7'\nclient_to_client = false",
    "role = 'client' # drained",
    "role = 'ebgp'",
    "role = 'ebgp' # drained",
    "role = 'ebgp'\nlocal_role = 'customer'",
    "role = 'ebgp'\nlocal_role = 'provider'",
    "role = 'ebgp'\nremove_private_as = 'all'",
    "role = 'ebgp'\nremove_private_as = 'replace'",
    "role = 'ebgp'\nattributes.allow = [40]",
    "role = 'ebgp'\nlocal_as = 100",
    "role = 'ebgp'\nlocal_as = 100\nreplace_as = true",
];
const PREFIXES: u32 = 4;
const CHANGES: usize = 24;

fn config_of_all() -> Config {
    let drained = (0..).zip(GROUPS).filter(|it| it.1.contains("drained"));
    let drained = Vec::from_iter(drained.map(|it| address(it.0).to_string()));
    let mut text = format!(
        "router = {{ asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'], drained_peers = {drained:?} }}
        igp.location.east = {{}}
        policy.all.default = 'accept'
        policy.some = {{ default = 'accept', term = [{{ match.med = 1, then.action = 'reject' }}] }}
        policy.edit = {{ default = 'accept', term = [{{ match.prefix = ['{}'], then.med = 9 }}] }}\n",
        prefix(1)
    );
    for (number, keys) in (0..).zip(GROUPS) {
        let export = match keys.contains("export") {
            true => "",
            false => "export = 'all'",
        };
        let asn = if keys.contains("ebgp") { 400 } else { 65000 };
        text += &format!(
            "[group.g{number}]\n{keys}\n{export}\n[[peer]]\naddress = '{}'\ngroup = 'g{number}'\nasn = {asn}\n",
            address(number)
        );
    }
    Config::parse(&text).unwrap()
}

fn peer(number: usize) -> Peer {
    let (keys, mut peer) = (GROUPS[number], Peer::new(number as u8));
    peer.dialect.external = keys.contains("ebgp");
    peer.dialect.takes_stale = keys.contains("takes stale");
    match keys.contains("add_path") {
        true => peer.with_ids(),
        false => peer,
    }
}

/// Each has something that one of the settings acts on. Some come from the peers themselves.
fn paths() -> Vec<TestPath> {
    let sources = [SOURCE, 0, 1, 14, 3, SOURCE + 1, 8, SOURCE + 2];
    let mut all = Vec::from_iter((0..).zip(sources).map(|(n, it)| path(it, n, n % 3)));
    all[0].attrs.as_path = AsPath::sequence([64600, 300]);
    all[0].attrs.others = vec![0xc0, 40, 10, 1, 0, 7, 0, 0, 0, 0, 0, 0, 5];
    all[7].attrs.communities = vec![LLGR_STALE];
    all[2].role = Role::NonClient;
    all[3].role = Role::Ebgp;
    all[4].attrs.cluster_list = vec![[0, 0, 0, 7].into()];
    all[5].attrs.others = vec![0xc0, 35, 4, 0, 0, 0, 9];
    all[6].attrs.communities = vec![NO_EXPORT];
    (1..).zip(&mut all).for_each(|(id, path)| path.id = id);
    all
}

/// Gives each prefix three paths, in two orders. Neighbours share them, and few differ from the last time.
fn change(bench: &mut Bench, turn: usize, elsewhere: &BTreeSet<LocationId>) {
    let (all, mut batch) = (paths(), BatchWriter::default());
    for number in 0..PREFIXES {
        let shift = number as usize / 2 * 3;
        let picks = [turn / 3, turn / 3 + 1 + turn % 2, turn / 3 + 3 + turn % 3];
        let paths = picks.map(|it| all[(it + shift) % all.len()].clone());
        let order: &[usize] = [&[1, 0, 2], &[2, 1, 0], &[0, 2, 1]][(turn / 2 + shift) % 3];
        let orders = Vec::from_iter(elsewhere.iter().map(|&it| (it, order)));
        wire::announce(&mut batch, (prefix(number), bench.version), &paths, &orders);
    }
    bench.apply(batch);
}

#[test]
fn no_group_is_sent_what_was_made_for_another() {
    let (config, count) = (config_of_all(), GROUPS.len());
    let ranking = |it| (config.peer(address(it as u8)).unwrap().group).ranking_in(Family::Ipv4);
    let mut elsewhere = BTreeSet::from_iter((0..count).map(ranking));
    elsewhere.remove(&LocationId::OWN);
    let mut bench = Bench::new(config);

    // Only neighbours in a step share a policy's results, so every two take steps by themselves.
    let alone = (0..count).map(|it| vec![it]);
    let pairs = (0..count).flat_map(|one| (0..one).map(move |other| vec![one, other]));
    let companies = alone.chain(pairs).chain([Vec::from_iter(0..count)]);
    let mut companies = Vec::from_iter(companies.map(|numbers| {
        let peers = Vec::from_iter(numbers.iter().copied().map(peer));
        (numbers, peers, Exporter::default())
    }));

    for turn in 0..CHANGES {
        change(&mut bench, turn, &elsewhere);
        // The decisions in between keep their fallbacks.
        if turn % 4 == 3 {
            bench.confirm();
        }
        for (_, peers, exporter) in &mut companies {
            std::mem::swap(&mut bench.exporter, exporter);
            assert!(bench.settle(&mut Vec::from_iter(peers)));
            std::mem::swap(&mut bench.exporter, exporter);
        }
        assert!(
            companies[..count]
                .iter()
                .any(|it| !it.1[0].routes.is_empty())
        );
        for (numbers, peers, _) in &companies[count..] {
            let names = Vec::from_iter(numbers.iter().map(|&it| GROUPS[it]));
            for (&number, peer) in numbers.iter().zip(peers) {
                let (alone, name) = (&companies[number].1[0], GROUPS[number]);
                assert!(peer.routes == alone.routes, "{name:?} among {names:?}");
            }
        }
    }
}
