//! Choosing slots for the configured peers, so that each update group is encoded on few nodes.
//!
//! Peers whose settings give them the same routes are a *class*. A small class gets a few consecutive slots, which
//! mostly have one owner. All other peers are hashed over all slots. No answer rests on the choice: the log takes
//! it only for addresses that have no slot yet.

use std::collections::BTreeMap;

use cluster::{SLOTS, SlotRange, SlotTable};
use config::{Config, Group, LocationId, Peer, Role};
use ipnet::IpNet;

/// A class with more addresses is hashed. Every node has enough of its peers to pay for the encoding,
/// and a wide range says nothing of how many will come.
const MOST_ADDRESSES: u32 = 1024;
/// So is one that has more than one part in so many of the rest. Classes differ in cost and in how many
/// of their peers connect, and only many of them even that out.
const LEAST_CLASSES: u32 = 8;
/// Nothing tells which clients will send full tables, and no slot can be divided. With so many slots
/// the leader can still part them. Each further slot puts more classes on two nodes.
const LEAST_SLOTS: u8 = 4;

/// The `[[peer]]` entries of one class.
#[derive(Default)]
struct Class {
    entries: Vec<IpNet>,
    /// How many of its addresses may be connected at once.
    addresses: u32,
}

impl Class {
    /// The range that most of its entries already have, unless those are hashed.
    fn range_in(&self, table: &SlotTable) -> Option<SlotRange> {
        let mut counts = BTreeMap::<SlotRange, usize>::new();
        let ranges = (self.entries.iter()).filter_map(|entry| table.range_of(entry.addr()));
        for range in ranges.filter(|&range| range != SlotRange::ALL) {
            *counts.entry(range).or_default() += 1;
        }
        Some(counts.into_iter().max_by_key(|&(_, count)| count)?.0)
    }
}

/// A table with every address that `config` admits. New peers join their class where it lies `in_force`.
pub fn plan_slots(config: &Config, in_force: &SlotTable) -> SlotTable {
    let classes = small_classes(config);
    let mut ranges = BTreeMap::from_iter(config.peers().map(|(entry, _)| (entry, SlotRange::ALL)));
    for (class, range) in classes.iter().zip(ranges_of(&classes, in_force)) {
        ranges.extend(class.entries.iter().map(|&entry| (entry, range)));
    }
    // The longest prefix wins, and prefixes of one length and one family do not overlap.
    let mut by_length = BTreeMap::<_, Vec<_>>::new();
    for (entry, range) in ranges {
        let blocks = by_length.entry((host_bits(entry), entry.addr().is_ipv6()));
        (blocks.or_default()).push((entry.network()..=entry.broadcast(), range));
    }
    let tables = by_length.into_values().map(SlotTable::of);
    tables.fold(SlotTable::default(), |table, wider| table.extended(&wider))
}

/// The same for the configuration with which a generation begins.
pub fn first_slots(text: &str) -> SlotTable {
    let planned = Config::shared(text).map(|config| plan_slots(&config, &SlotTable::default()));
    planned.unwrap_or_else(|_| SlotTable::hashed())
}

/// The classes that are worth keeping together. Those with one policy or one location are neighbours.
fn small_classes(config: &Config) -> Vec<Class> {
    // A lone node has every update group anyway, and the kernel finds a hashed peer's thread.
    if config.nodes.len() <= 1 {
        return Vec::new();
    }
    let mut classes = BTreeMap::<_, Class>::new();
    for (entry, peer) in config
        .peers()
        .filter(|(_, peer)| has_own_export(&peer.group))
    {
        let class = classes.entry(class_key(&peer.group)).or_default();
        class.entries.push(entry);
        class.addresses = class.addresses.saturating_add(addresses(peer));
    }
    classes.retain(|_, class| class.addresses <= MOST_ADDRESSES);
    let mut sizes = Vec::from_iter(classes.values().map(|class| class.addresses));
    sizes.sort_unstable();
    let mut total: u32 = sizes.iter().sum();
    while let Some(largest) = sizes.pop_if(|size| *size * LEAST_CLASSES > total) {
        total -= largest;
    }
    let largest = sizes.last().copied().unwrap_or(0);
    Vec::from_iter(
        classes
            .into_values()
            .filter(|class| class.addresses <= largest),
    )
}

/// Upstreams and other reflectors send full tables, which must be spread. So may the clients that have neither a policy
/// nor a location, and those cost a node only one update group, and the cheapest.
fn has_own_export(group: &Group) -> bool {
    group.role == Role::Client
        && (group.export.constant().is_none() || group.location != LocationId::OWN)
}

/// The settings that usually tell update groups apart. What an OPEN adds is not known yet.
fn class_key(group: &Group) -> impl Ord + use<> {
    let families = Vec::from_iter(group.families.iter());
    (
        group.export.fingerprint(),
        group.location,
        group.add_path.send,
        families,
    )
}

fn host_bits(entry: IpNet) -> u8 {
    entry.max_prefix_len() - entry.prefix_len()
}

fn addresses(peer: &Peer) -> u32 {
    (2_u32.saturating_pow(host_bits(peer.range).into())).clamp(1, peer.max_sessions.max(1))
}

/// The range of each class. Those that have none yet fill the slots that have less than their share, in order.
fn ranges_of(classes: &[Class], in_force: &SlotTable) -> Vec<SlotRange> {
    let known = Vec::from_iter(classes.iter().map(|class| class.range_in(in_force)));
    let total: f64 = classes.iter().map(|class| f64::from(class.addresses)).sum();
    let share = total / SLOTS as f64;
    let (mut room, mut new_total) = ([share; SLOTS], total);
    for (class, range) in classes.iter().zip(&known) {
        let Some(range) = range else { continue };
        let load = f64::from(class.addresses) / f64::from(range.count);
        range
            .slots()
            .for_each(|slot| room[usize::from(slot.0)] -= load);
        new_total -= f64::from(class.addresses);
    }
    let mut all_room = 0.0;
    let room_up_to = room.map(|room| {
        all_room += room.max(0.0);
        all_room
    });
    // Classes that are added one at a time must not all begin at the same slot.
    let golden_ratio = (5_f64.sqrt() - 1.0) / 2.0;
    let mut filled = known.iter().flatten().count() as f64 * golden_ratio;
    let mut place = |class: &Class| {
        let addresses = f64::from(class.addresses);
        let middle = (filled + addresses / new_total / 2.0).fract() * all_room;
        filled += addresses / new_total;
        let middle = room_up_to.partition_point(|&room| room <= middle);
        let count = ((addresses / share).ceil() as u8).max(LEAST_SLOTS);
        let first = ((middle + SLOTS - usize::from(count / 2)) % SLOTS) as u8;
        SlotRange { first, count }
    };
    let ranges = classes.iter().zip(known);
    Vec::from_iter(ranges.map(|(class, range)| range.unwrap_or_else(|| place(class))))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fmt::Write;
    use std::net::{IpAddr, Ipv4Addr};

    use cluster::hashed_slot;

    use super::*;

    const NODES: usize = 6;

    /// Each entry is a client with the policy of that number.
    fn config(entries: impl IntoIterator<Item = (String, u32)>, more: &str) -> Config {
        let mut text =
            "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1', '1::1'] }
            steering.interface = 'eth1'
            group.plain.role = 'client'
            group.upstream = { role = 'ebgp', import = 'p0', export = 'p0' }\n"
                .to_owned();
        for node in 0..NODES {
            _ = writeln!(
                text,
                "[[node]]\nname = 'n{node}'\naddress = '9.0.0.{}:7179'",
                node + 1
            );
        }
        let mut policies = BTreeSet::new();
        for (address, policy) in entries {
            _ = writeln!(text, "[[peer]]\naddress = '{address}'\ngroup = 'g{policy}'");
            policies.insert(policy);
        }
        for policy in policies {
            _ = writeln!(
                text,
                "[group.g{policy}]\nrole = 'client'\nexport = 'p{policy}'\n[policy.p{policy}]\ndefault = 'accept'
                term = [{{ match.community = ['1:{policy}'], then.action = 'reject' }}]"
            );
        }
        Config::parse(&(text + more)).unwrap()
    }

    fn host(number: u32) -> IpAddr {
        Ipv4Addr::from_bits(0x0a00_0001 + number).into()
    }

    fn clients(peers: &[(IpAddr, u32)]) -> Config {
        config(
            peers
                .iter()
                .map(|&(peer, policy)| (peer.to_string(), policy)),
            "",
        )
    }

    fn fresh(config: &Config) -> SlotTable {
        plan_slots(config, &SlotTable::default())
    }

    /// The most peers and the most policies that a node has.
    fn busiest(table: &SlotTable, peers: &[(IpAddr, u32)]) -> (usize, usize) {
        let mut nodes = vec![Vec::new(); NODES];
        for &(peer, policy) in peers {
            nodes[usize::from(table.slot_of(peer).0) * NODES / SLOTS].push(policy);
        }
        let policies = nodes.iter().map(|node| BTreeSet::from_iter(node).len());
        (
            nodes.iter().map(Vec::len).max().unwrap(),
            policies.max().unwrap(),
        )
    }

    #[test]
    fn a_node_gets_its_share_of_the_clients_and_of_the_policies() {
        for policies in [8, 50, 100, 600] {
            let peers = Vec::from_iter((0..2400).map(|number| (host(number), number % policies)));
            let (most_peers, most_policies) = busiest(&fresh(&clients(&peers)), &peers);
            assert!(most_peers <= 430, "{policies}: {most_peers}");
            let share = policies as usize / NODES;
            assert!(
                most_policies <= share + share / 10 + 3,
                "{policies}: {most_policies}"
            );
        }
    }

    #[test]
    fn each_sites_range_stays_together_in_either_family() {
        let ranges = (0..48).map(|site| match site % 2 {
            0 => (format!("10.0.{site}.0/24"), site),
            _ => (format!("2001:db8:{site}::/120"), site),
        });
        let config = config(ranges, "");
        let mut peers = Vec::new();
        for ((range, _), site) in config.peers().zip(0..) {
            peers.extend(range.hosts().take(50).map(|peer| (peer, site)));
        }
        let (most_peers, most_policies) = busiest(&fresh(&config), &peers);
        assert!(
            most_peers <= 430 && most_policies <= 10,
            "{most_peers}, {most_policies}"
        );
    }

    #[test]
    fn upstreams_wide_ranges_and_large_classes_are_hashed_beside_small_ones() {
        let small = (0..100).map(|number| (host(number).to_string(), number % 20));
        let large = (100..400).map(|number| (host(number).to_string(), 20));
        let wide = [("10.0.0.0/16".to_owned(), 21)];
        let more = "[[peer]]\naddress = '11.0.0.1'\ngroup = 'upstream'\nasn = 2
            [[peer]]\naddress = '11.0.0.2'\ngroup = 'plain'";
        let table = fresh(&config(small.chain(large).chain(wide), more));
        assert!((0..100).all(|number| table.range_of(host(number)) != Some(SlotRange::ALL)));
        for peer in (100..9000)
            .map(host)
            .chain([[11, 0, 0, 1].into(), [11, 0, 0, 2].into()])
        {
            assert_eq!(table.range_of(peer), Some(SlotRange::ALL), "{peer}");
        }
    }

    #[test]
    fn a_few_classes_are_hashed() {
        let peers = Vec::from_iter((0..700).map(|number| (host(number), number % 7)));
        let table = fresh(&clients(&peers));
        assert!(
            peers
                .iter()
                .all(|&(peer, _)| table.slot_of(peer) == hashed_slot(peer))
        );
    }

    #[test]
    fn classes_that_are_added_one_at_a_time_spread_and_later_peers_join_them() {
        let (mut peers, mut table) = (Vec::new(), SlotTable::default());
        for policy in 0..60 {
            peers.extend((0..10).map(|number| (host(10 * policy + number), policy)));
            table = table.extended(&plan_slots(&clients(&peers), &table));
        }
        peers.extend((600..1200).map(|number| (host(number), number % 60)));
        table = table.extended(&plan_slots(&clients(&peers), &table));
        // The first seven were hashed, as they were too few.
        let (most_peers, most_policies) = busiest(&table, &peers);
        assert!(
            most_peers <= 250 && most_policies <= 7 + 14,
            "{most_peers}, {most_policies}"
        );
    }
}
