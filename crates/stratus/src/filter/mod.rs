//! The classic BPF program by which the kernel sorts a node's frames into queues.
//!
//! A queue that overflows drops frames blindly. So each kind of frame has a [`Queue`] of its own,
//! and a flood costs only its own kind. The program needs no privilege beyond the packet socket's,
//! but has at most 4,096 instructions and no tables. Peers and connections therefore go into Bloom
//! filters. What passes those by chance meets the exact checks of the worker.

mod bloom;
mod code;
mod collectors;
mod queue;
#[cfg(test)]
mod tests;

use std::net::IpAddr;

use cluster::{SLOT_MODULUS, SLOT_MULTIPLIER, SLOTS, SlotId, hashed_slot};
use ipnet::IpNet;
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_AND, BPF_IMM, BPF_IND, BPF_LD, BPF_LDX, BPF_LSH, BPF_MOD, BPF_MSH,
    BPF_MUL, BPF_RET, BPF_RSH, BPF_SUB, BPF_XOR,
};
use node::{FilterSpec, Flow, TagKey, Trust};
use wire::Mac;

use code::*;
pub(crate) use collectors::of_collectors;
pub(crate) use queue::Queue;

/// With more nodes than these, their frames are not told from others by their MACs.
const MOST_NODES: usize = 24;
/// So many of each family's widest ranges are compared one by one.
const WIDE_RANGES: usize = 16;
/// What the Bloom filters may take together, at two and a half instructions a word.
const BLOOM_WORDS: usize = 991;
const WORDS_PER_MEMBER: usize = 4;
/// A few members get so many words beside a crowd in another filter.
const LEAST_SHARE_WORDS: usize = 16;
/// The room that the filter of exceptions takes from the others, for its code and its least share.
const EXCEPTIONS_OVERHEAD_WORDS: usize = 44;

/// The cells in which each family's part leaves what it has found.
const PORTS: u32 = 0;
const FLAGS: u32 = 1;
const IN_WIDE_RANGE: u32 = 2;
const ADDRESS_HASH: u32 = 3;
const FLOW_HASH: u32 = 4;
const SLOT: u32 = 5;
const IS_NOISY: u32 = 6;
const FIRST_SEQ_BYTE: u32 = 7;
const SLOT_BIT: u32 = 8;
const ACK_NUMBER: u32 = 9;
const TAG_HASHES: [u32; 2] = [10, 11];
const IS_HANDED_ON: u32 = 12;
const IS_MORE_THAN_ACK: u32 = 13;

const SOURCE_MAC_AT: u32 = (libc::SKF_LL_OFF + 6) as u32;
const NEXT_HEADER_AT: u32 = 6;
const FRAGMENT_AT: u32 = 6;

const FIN: u32 = 0x01;
const SYN: u32 = 0x02;
const RST: u32 = 0x04;
const ACK: u32 = 0x10;
/// Stands for the flags of a segment that lies behind extension headers, where it is not looked at.
const EXTENDED: u32 = 0x100;
/// The same for a fragment, which may have no TCP header at all.
const FRAGMENT: u32 = 0x200;

/// What the program is made from.
#[derive(Default)]
pub(crate) struct Rules {
    pub(crate) services: Vec<IpAddr>,
    /// Each with its MAC, if that is pinned.
    pub(crate) gateways: Vec<(IpAddr, Option<Mac>)>,
    pub(crate) nodes: Vec<Mac>,
    pub(crate) probe_mark: u32,
    pub(crate) bfd_mark: u8,
    pub(crate) tag_keys: [TagKey; 2],
    pub(crate) peers: Vec<IpNet>,
    pub(crate) flows: Vec<(Flow, Trust)>,
    /// In rising order.
    pub(crate) loud: Vec<Flow>,
    pub(crate) noisy: Vec<IpAddr>,
    pub(crate) handed_on: Vec<SlotId>,
    /// The program can compute only a peer's hashed slot. For these connections, of peers that are placed by update
    /// group, `handed_on` says the opposite of what it does for their real slot. Any reader passes on what is not its own.
    pub(crate) exceptions: Vec<Flow>,
    /// The slots whose segments go straight to their groups, and how many groups have a queue of their own.
    pub(crate) own: Vec<SlotId>,
    pub(crate) groups: usize,
}

impl Rules {
    pub(crate) fn of(spec: &FilterSpec, groups: usize) -> Rules {
        let FilterSpec {
            config,
            gateways,
            forwarding_table,
            ..
        } = spec;
        let pinned = |gateway| config.steering.gateway_macs.get(gateway).copied().map(Mac);
        // A peer that has left the configuration still has to close its connection.
        let connected = spec.flows().map(|(flow, _)| flow.remote.ip().into());
        let slots = (0..SLOTS as u16).map(SlotId);
        let is_handed_on = |slot| forwarding_table.owner(slot).is_some();
        let is_exception = |flow: &Flow| {
            let peer = flow.remote.ip();
            is_handed_on(forwarding_table.slot_of(peer)) != is_handed_on(hashed_slot(peer))
        };
        Rules {
            services: forwarding_table.addresses().to_vec(),
            gateways: gateways.iter().map(|it| (*it, pinned(it))).collect(),
            noisy: spec.noisy.clone(),
            probe_mark: spec.probe_mark,
            bfd_mark: spec.bfd_mark,
            tag_keys: spec.tag_keys,
            nodes: forwarding_table.nodes().to_vec(),
            peers: config
                .peers()
                .map(|(range, _)| range)
                .chain(connected)
                .collect(),
            flows: spec.flows().collect(),
            loud: spec.loud.clone(),
            own: spec.own_slots.clone(),
            groups,
            handed_on: slots.filter(|&slot| is_handed_on(slot)).collect(),
            exceptions: (spec.flows().map(|(flow, _)| flow))
                .filter(is_exception)
                .collect(),
        }
    }

    /// `seed` decides which outsiders pass for members, and must be secret.
    pub(crate) fn program(&self, seed: u32) -> Vec<libc::sock_filter> {
        let peers = IpNet::aggregate(&self.peers);
        let [ipv4, ipv6] = [true, false].map(|is_ipv4| Ranges::new(&peers, is_ipv4));
        let addresses = Vec::from_iter(ipv4.hashes(seed).chain(ipv6.hashes(seed)));
        let ipv6 = [self.ipv6(), self.examine(&ipv6, seed), note_extensions()].concat();
        let note_fragment = if_ipv4_fragment([constant(FRAGMENT), store(FLAGS)].concat());
        let ipv4 = [
            self.ipv4(),
            self.examine(&ipv4, seed),
            note_fragment,
            skip(2 + ipv6.len()),
        ]
        .concat();
        let ipv6 = [
            unless_is(libc::ETH_P_IPV6 as u32, Queue::Dropped.pick()),
            ipv6,
        ];
        [
            self.ethernet(),
            load_fact(libc::SKF_AD_PROTOCOL),
            if_is(wire::ETHER_TYPE_BUNDLE.into(), self.bundle()),
            if_is(libc::ETH_P_ARP as u32, self.arp()),
            if_is(libc::ETH_P_IP as u32, ipv4),
            ipv6.concat(),
            self.segment(&addresses, seed),
        ]
        .concat()
    }

    /// Drops frames for other MACs and other VLANs, and the other nodes' announcements.
    fn ethernet(&self) -> Code {
        let drop = || Queue::Dropped.pick();
        // VLAN 0 only carries a priority.
        let tagged = [load_fact(libc::SKF_AD_VLAN_TAG), if_any_bit(0xfff, drop())];
        [
            load_fact(libc::SKF_AD_VLAN_TAG_PRESENT),
            unless_is(0, tagged.concat()),
            load_fact(libc::SKF_AD_PKTTYPE),
            if_at_least(libc::PACKET_OTHERHOST.into(), drop()),
            unless_is(
                libc::PACKET_HOST.into(),
                self.if_from_a_node(Queue::Dropped),
            ),
        ]
        .concat()
    }

    fn if_from_a_node(&self, queue: Queue) -> Code {
        let nodes = self.nodes.iter().take(MOST_NODES);
        nodes
            .flat_map(|&mac| if_all(is_mac(mac, BPF_ABS, SOURCE_MAC_AT), queue.pick()))
            .collect()
    }

    fn bundle(&self) -> Code {
        match self.nodes.len() {
            1..=MOST_NODES => {
                [self.if_from_a_node(Queue::Sessions), Queue::Dropped.pick()].concat()
            }
            _ => Queue::Sessions.pick(),
        }
    }

    /// Runs `body` if a gateway's address lies at `at`, and its pinned MAC, if any, at X.
    fn if_gateway(&self, is_ipv4: bool, at: u32, body: Code) -> Code {
        let found = self
            .gateways
            .iter()
            .filter(|(it, _)| it.is_ipv4() == is_ipv4);
        let test = |&(gateway, pinned): &(IpAddr, Option<Mac>)| {
            let tests = is_in(gateway.into(), at).into_iter();
            if_all(
                tests.chain(pinned.into_iter().flat_map(|it| is_mac(it, BPF_IND, 0))),
                body.clone(),
            )
        };
        found.flat_map(test).collect()
    }

    fn arp(&self) -> Code {
        // A VRRP router names its virtual MAC in the message, and sends that from its own (RFC 9568 section 8.1.2).
        let (operation_at, reply, sender_mac_at, sender_at) = (6, 2, 8, 14);
        let answer = if_all(
            [(load(BPF_H, operation_at), reply)],
            Queue::GatewayAnswers.pick(),
        );
        let from_gateway = [answer, Queue::GatewayQuestions.pick()].concat();
        [
            op(BPF_LDX | BPF_IMM, sender_mac_at),
            self.if_gateway(true, sender_at, from_gateway),
            Queue::Discovery.pick(),
        ]
        .concat()
    }

    /// Given the protocol, and the place of its header in X, drops all UDP but probes and BFD.
    fn if_udp(&self) -> Code {
        let (port_at, body_at, discriminator_at) = (2, 8, 16);
        let field = |size, at| op(BPF_LD | size | BPF_IND, at);
        let probe = [
            field(BPF_W, body_at),
            if_is(self.probe_mark, Queue::Probes.pick()),
            Queue::Dropped.pick(),
        ];
        let unless = |body, port: u16| unless_is(port.into(), body);
        let udp = [
            field(BPF_H, port_at),
            if_is(wire::PROBE_PORT.into(), probe.concat()),
            ([bfd::SINGLE_HOP_PORT, bfd::MULTIHOP_PORT].into_iter())
                .fold(Queue::Dropped.pick(), unless),
            field(BPF_B, discriminator_at),
            if_is(self.bfd_mark.into(), Queue::Bfd.pick()),
            Queue::BfdNewcomers.pick(),
        ];
        if_is(libc::IPPROTO_UDP as u32, udp.concat())
    }

    /// Goes on only with a TCP segment, and leaves the place of its header in X. For a fragment that
    /// is the place of the IP header, as reading past the end of a frame would drop it.
    fn ipv4(&self) -> Code {
        let (protocol_at, fragmentation_needed) = (9, 0x0304);
        let kind = op(BPF_LD | BPF_H | BPF_IND, 0);
        let icmp = [
            kind,
            if_is(fragmentation_needed, Queue::TooBig.pick()),
            Queue::Pings.pick(),
        ];
        [
            op(BPF_LDX | BPF_B | BPF_MSH, 0),
            if_ipv4_fragment(
                [
                    load(BPF_B, protocol_at),
                    unless_is(libc::IPPROTO_TCP as u32, Queue::Dropped.pick()),
                    op(BPF_LDX | BPF_IMM, 0),
                ]
                .concat(),
            ),
            load(BPF_B, protocol_at),
            if_is(libc::IPPROTO_ICMP as u32, icmp.concat()),
            self.if_udp(),
            unless_is(libc::IPPROTO_TCP as u32, Queue::Dropped.pick()),
        ]
        .concat()
    }

    /// Likewise, and also with whatever lies behind extension headers.
    fn ipv6(&self) -> Code {
        let (hop_limit_at, source_at, header_bytes, target_at) = (7, 8, 40, 48);
        let (too_big, solicitation, advertisement) = (2, 135, 136);
        // The MAC in an advertisement's one option counts, as in ARP (RFC 9568 section 8.2.2).
        let (length_at, with_one_option, option_mac_at) = (4, 32, 66);
        let to_option = op(BPF_LDX | BPF_IMM, option_mac_at);
        let to_option = if_all([(load(BPF_H, length_at), with_one_option)], to_option);
        let discovery = |at, queue: Queue| {
            [
                // RFC 4861 sections 7.1.1 and 7.1.2. Anybody can have the gateway forward the rest.
                load(BPF_B, hop_limit_at),
                unless_is(255, Queue::Dropped.pick()),
                self.if_gateway(false, at, queue.pick()),
                Queue::Discovery.pick(),
            ]
            .concat()
        };
        let answer = [to_option, discovery(target_at, Queue::GatewayAnswers)];
        let icmp = [
            op(BPF_LDX | BPF_IMM, SOURCE_MAC_AT),
            load(BPF_B, header_bytes),
            if_is(too_big, Queue::TooBig.pick()),
            if_is(solicitation, discovery(source_at, Queue::GatewayQuestions)),
            if_is(advertisement, answer.concat()),
            Queue::Pings.pick(),
        ];
        let wanted = [
            libc::IPPROTO_TCP,
            libc::IPPROTO_HOPOPTS,
            libc::IPPROTO_ROUTING,
            libc::IPPROTO_DSTOPTS,
            libc::IPPROTO_FRAGMENT,
        ];
        let unless = |body, protocol| unless_is(protocol as u32, body);
        [
            op(BPF_LDX | BPF_IMM, header_bytes),
            load(BPF_B, NEXT_HEADER_AT),
            if_is(libc::IPPROTO_ICMPV6 as u32, icmp.concat()),
            self.if_udp(),
            wanted.into_iter().rfold(Queue::Dropped.pick(), unless),
            if_is(libc::IPPROTO_FRAGMENT as u32, op(BPF_LDX | BPF_IMM, 0)),
        ]
        .concat()
    }

    /// Fills the cells, given a segment of one family with the place of its header in X.
    fn examine(&self, ranges: &Ranges, seed: u32) -> Code {
        let (source_at, length) = if ranges.is_ipv4 { (12, 4) } else { (8, 16) };
        let services = (self.services.iter()).filter(|it| it.is_ipv4() == ranges.is_ipv4);
        let drop_others = services.fold(Queue::Dropped.pick(), |rest, &it| {
            let is_for_us = is_in(it.into(), source_at + length);
            [if_all(is_for_us, skip(rest.len())), rest].concat()
        });
        let source = || {
            (source_at..source_at + length)
                .step_by(4)
                .map(|at| load(BPF_W, at))
        };
        let hash_flow = |seed, cell| {
            let hash = bloom::hash_code(seed, source().chain([recall(PORTS)]));
            [hash, store(cell)].concat()
        };
        let mark = |cell, ranges: &[IpNet]| {
            let set = |&it| if_all(is_in(it, source_at), [constant(1), store(cell)].concat());
            [
                constant(0),
                store(cell),
                ranges.iter().flat_map(set).collect(),
            ]
            .concat()
        };
        let noisy = self
            .noisy
            .iter()
            .filter(|it| it.is_ipv4() == ranges.is_ipv4);
        let noisy: Vec<IpNet> = noisy.map(|&it| it.into()).collect();
        let masked = source()
            .zip(ranges.mask())
            .map(|(word, mask)| [word, alu(BPF_AND, mask)].concat());
        // The address's residue, word by word, as `cluster::hashed_slot` has it.
        let carry = alu(BPF_MUL, ((1 << 32) % u64::from(SLOT_MODULUS)) as u32);
        let reduce = alu(BPF_MOD, SLOT_MODULUS);
        let add = |word| {
            [
                carry.clone(),
                store(SLOT),
                word,
                reduce.clone(),
                alu_cell(BPF_ADD, SLOT),
                reduce.clone(),
            ]
            .concat()
        };
        [
            drop_others,
            [op(BPF_LD | BPF_W | BPF_IND, 0), store(PORTS)].concat(),
            // BMP has a socket of its own.
            [
                alu(BPF_AND, 0xffff),
                if_is(bmp::LOCAL_PORT.into(), Queue::Dropped.pick()),
            ]
            .concat(),
            [op(BPF_LD | BPF_B | BPF_IND, 4), store(FIRST_SEQ_BYTE)].concat(),
            [op(BPF_LD | BPF_W | BPF_IND, 8), store(ACK_NUMBER)].concat(),
            [
                op(BPF_LD | BPF_B | BPF_IND, 13),
                alu(BPF_AND, SYN | ACK | RST),
                store(FLAGS),
            ]
            .concat(),
            note_more_than_ack(ranges.is_ipv4),
            mark(IN_WIDE_RANGE, &ranges.wide),
            mark(IS_NOISY, &noisy),
            [bloom::hash_code(seed, masked), store(ADDRESS_HASH)].concat(),
            hash_flow(seed, FLOW_HASH),
            hash_flow(self.tag_keys[0].words().0, TAG_HASHES[0]),
            hash_flow(self.tag_keys[1].words().0, TAG_HASHES[1]),
            [constant(0), source().flat_map(add).collect()].concat(),
            [
                alu(BPF_MUL, SLOT_MULTIPLIER),
                reduce.clone(),
                alu(BPF_MUL, SLOTS as u32),
                alu(libc::BPF_DIV, SLOT_MODULUS),
                store(SLOT),
            ]
            .concat(),
        ]
        .concat()
    }

    /// Picks a segment's queue from the cells.
    fn segment(&self, addresses: &[u32], seed: u32) -> Code {
        let hash = |&Flow { remote, local_port }| {
            let ports = u32::from(remote.port()) << 16 | u32::from(local_port);
            bloom::hash(seed, words(remote.ip()).into_iter().chain([ports]))
        };
        let [mut flows, mut flooded, mut loud]: [Vec<u32>; 3] = Default::default();
        for (flow, trust) in &self.flows {
            match trust {
                Trust::Full => flows.push(hash(flow)),
                Trust::Near(position) => {
                    let key = |byte: u8| bloom::hash(seed, [hash(flow), byte.into()]);
                    flooded.extend(position.first_seq_bytes().map(key));
                    loud.extend(self.loud.binary_search(flow).ok().map(|_| hash(flow)));
                }
                Trust::Ended => {}
            }
        }
        let exceptions = Vec::from_iter(self.exceptions.iter().map(hash));
        let all = addresses.len() + flows.len() + flooded.len() + loud.len() + exceptions.len();
        let all_words =
            BLOOM_WORDS - EXCEPTIONS_OVERHEAD_WORDS * usize::from(!exceptions.is_empty());
        let share = |members: &[u32]| {
            let fair = all_words * members.len() / all.max(1);
            let words = fair.max(LEAST_SHARE_WORDS);
            words.min(WORDS_PER_MEMBER * members.len()).max(1)
        };
        let if_syn = |queue: Queue| [recall(FLAGS), if_is(SYN, queue.pick())].concat();
        let stranger = [if_syn(Queue::Strangers), Queue::Dropped.pick()].concat();
        let listed = [
            recall(ADDRESS_HASH),
            bloom::unless_member(addresses, share(addresses), stranger),
        ];
        let unknown = [
            recall(IS_NOISY),
            unless_is(0, Queue::Noisy.pick()),
            Queue::Newcomers.pick(),
        ]
        .concat();
        let answer = [
            // Whoever has an address is told its tags.
            recall(IS_NOISY),
            unless_is(0, Queue::NoisyAnswers.pick()),
            Queue::Answers.pick(),
        ];
        let if_tagged = |key: usize| {
            [
                recall(TAG_HASHES[key]),
                bloom::mix_code(self.tag_keys[key].words().1.map(constant)),
                [alu_cell(BPF_XOR, ACK_NUMBER), alu(BPF_AND, TagKey::MASK)].concat(),
                if_is(0, answer.concat()),
            ]
            .concat()
        };
        let unlisted = [if_tagged(0), if_tagged(1), unknown.clone()];
        let untrusted = [
            recall(FLAGS),
            if_any_bit(RST, Queue::Resets.pick()),
            bloom::hash_code(seed, [recall(FLOW_HASH), recall(FIRST_SEQ_BYTE)]),
            bloom::unless_member(&flooded, share(&flooded), unlisted.concat()),
            recall(FLOW_HASH),
            bloom::unless_member(&loud, share(&loud), Queue::Flooded.pick()),
            Queue::Loud.pick(),
        ];
        let toggle = [recall(IS_HANDED_ON), alu(BPF_XOR, 1), store(IS_HANDED_ON)].concat();
        let forward = [
            recall(IS_MORE_THAN_ACK),
            if_is(0, Queue::ForwardedAcks.pick()),
            Queue::Forwarder.pick(),
        ]
        .concat();
        let if_handed_on = match exceptions.is_empty() {
            true => if_slot_is_in(&self.handed_on, forward),
            false => [
                [constant(1), store(IS_HANDED_ON)].concat(),
                if_slot_is_in(&self.handed_on, toggle.clone()),
                recall(FLOW_HASH),
                bloom::unless_member(&exceptions, share(&exceptions), toggle),
                recall(IS_HANDED_ON),
                unless_is(0, forward),
            ]
            .concat(),
        };
        // As `Threads::group_of` has it.
        let group = [
            recall(SLOT),
            alu(BPF_MOD, self.groups as u32),
            alu(BPF_ADD, Queue::ALL.len() as u32),
            op(BPF_RET | BPF_A, 0),
        ];
        let if_own = (self.groups > 0).then(|| if_slot_is_in(&self.own, group.concat()));
        [
            [recall(IN_WIDE_RANGE), if_is(0, listed.concat())].concat(),
            [recall(FLAGS), if_is(FRAGMENT, Queue::Fragments.pick())].concat(),
            recall(IS_NOISY),
            unless_is(0, if_syn(Queue::NoisySyns)),
            if_syn(Queue::Syns),
            if_is(EXTENDED, unknown),
            [
                recall(FLOW_HASH),
                bloom::unless_member(&flows, share(&flows), untrusted.concat()),
            ]
            .concat(),
            if_handed_on,
            if_own.unwrap_or_default(),
            Queue::Sessions.pick(),
        ]
        .concat()
    }
}

/// Given the place of the TCP header in X, leaves zero in its cell only for a segment without data, SYN, FIN or RST.
fn note_more_than_ack(is_ipv4: bool) -> Code {
    let (offset_and_flags_at, offset_mask) = (12, 0xf000);
    let tcp_bytes = match is_ipv4 {
        true => [load(BPF_H, 2), alu_x(BPF_SUB)].concat(),
        false => load(BPF_H, 4),
    };
    [
        // The data offset counts words, and begins at bit 12.
        [tcp_bytes, alu(BPF_LSH, 10), store(IS_MORE_THAN_ACK)].concat(),
        op(BPF_LD | BPF_H | BPF_IND, offset_and_flags_at),
        alu(BPF_AND, offset_mask | FIN | SYN | RST),
        alu_cell(BPF_XOR, IS_MORE_THAN_ACK),
        store(IS_MORE_THAN_ACK),
    ]
    .concat()
}

fn if_slot_is_in(slots: &[SlotId], body: Code) -> Code {
    let mut bits = [0; SLOTS.div_ceil(32)];
    for slot in slots {
        bits[usize::from(slot.0) / 32] |= 1 << (slot.0 % 32);
    }
    [
        [recall(SLOT), alu(BPF_AND, 31), copy_to_x()].concat(),
        [constant(1), alu_x(BPF_LSH), store(SLOT_BIT)].concat(),
        [recall(SLOT), alu(BPF_RSH, 5), look_up(&bits)].concat(),
        [recall(SLOT_BIT), alu_x(BPF_AND), unless_is(0, body)].concat(),
    ]
    .concat()
}

/// Corrects the cells of an IPv6 packet whose TCP header is not where it was looked for.
fn note_extensions() -> Code {
    let note = |flags| [constant(flags), store(FLAGS)].concat();
    [
        load(BPF_B, NEXT_HEADER_AT),
        unless_is(libc::IPPROTO_TCP as u32, note(EXTENDED)),
        load(BPF_B, NEXT_HEADER_AT),
        if_is(libc::IPPROTO_FRAGMENT as u32, note(FRAGMENT)),
    ]
    .concat()
}

fn if_ipv4_fragment(body: Code) -> Code {
    let more_and_offset = 0x3fff;
    [load(BPF_H, FRAGMENT_AT), if_any_bit(more_and_offset, body)].concat()
}

/// The addresses of one family's peers, in a form that fits the program however many there are.
struct Ranges {
    is_ipv4: bool,
    wide: Vec<IpNet>,
    /// The rest, the widest first. All are widened to that length, so that one hash finds them.
    narrow: Vec<IpNet>,
}

impl Ranges {
    fn new(peers: &[IpNet], is_ipv4: bool) -> Ranges {
        let mut wide = peers.to_vec();
        wide.retain(|range| range.addr().is_ipv4() == is_ipv4);
        wide.sort_by_key(IpNet::prefix_len);
        let narrow = wide.split_off(wide.len().min(WIDE_RANGES));
        Ranges {
            is_ipv4,
            wide,
            narrow,
        }
    }

    fn mask(&self) -> Vec<u32> {
        (self.narrow.first()).map_or(Vec::new(), |widest| words(widest.netmask()))
    }

    fn hashes(&self, seed: u32) -> impl Iterator<Item = u32> {
        let mask = self.mask();
        self.narrow.iter().map(move |range| {
            let masked = words(range.addr()).into_iter().zip(&mask);
            bloom::hash(seed, masked.map(|(word, mask)| word & mask))
        })
    }
}

fn words(address: IpAddr) -> Vec<u32> {
    match address {
        IpAddr::V4(address) => vec![address.to_bits()],
        IpAddr::V6(address) => [96, 64, 32, 0]
            .map(|shift| (address.to_bits() >> shift) as u32)
            .into(),
    }
}

/// The tests of whether the address at `at` lies in `range`.
fn is_in(range: IpNet, at: u32) -> Vec<(Code, u32)> {
    let parts = words(range.network())
        .into_iter()
        .zip(words(range.netmask()));
    let test = |((value, mask), at)| match mask {
        0 => None,
        u32::MAX => Some((load(BPF_W, at), value)),
        _ => Some(([load(BPF_W, at), alu(BPF_AND, mask)].concat(), value)),
    };
    parts.zip((at..).step_by(4)).filter_map(test).collect()
}

/// The tests of whether this MAC lies at `at`, which `mode` makes absolute or relative to X.
fn is_mac(Mac([a, b, c, d, e, f]): Mac, mode: u32, at: u32) -> [(Code, u32); 2] {
    let load = |size, at| op(BPF_LD | size | mode, at);
    [
        (load(BPF_W, at + 2), u32::from_be_bytes([c, d, e, f])),
        (load(BPF_H, at), u16::from_be_bytes([a, b]).into()),
    ]
}
