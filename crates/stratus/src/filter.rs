//! The classic BPF programs by which the kernel sorts a node's frames.
//!
//! Both of the node's packet sockets see every frame. The porter's keeps the TCP segments of the
//! slots that other nodes serve, and the worker's keeps the rest. Neither keeps frames for other
//! MACs, the other nodes' announcements of their doors, or packets for the node's own address, which
//! on a shared interface would be all traffic between nodes.

use std::net::IpAddr;

use cluster::{SLOTS, SlotId};
use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_H, BPF_IMM, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_LDX,
    BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET, BPF_W, BPF_X,
};
use socket2::SockFilter;
use wire::Mac;

const KEEP: u32 = u32::MAX;
const DROP: u32 = 0;
/// The kernel limits a program's size. To hear more nodes than these costs only some wake-ups.
const MOST_NODES: usize = 24;
const SOURCE_MAC_AT: u32 = 6;
const ETHER_TYPE_AT: u32 = 12;
/// `BPF_MISC` instructions, which copy one register to the other.
const A_TO_X: u32 = 0;
const X_TO_A: u32 = 0x80;

/// Where things lie in a frame of one address family.
struct Family {
    ether_type: u32,
    protocol_at: u32,
    source_at: u32,
    address_words: u32,
}

const IPV4: Family = Family {
    ether_type: libc::ETH_P_IP as u32,
    protocol_at: 23,
    source_at: 26,
    address_words: 1,
};

const IPV6: Family = Family {
    ether_type: libc::ETH_P_IPV6 as u32,
    protocol_at: 20,
    source_at: 22,
    address_words: 4,
};

/// Whose socket a program is for.
#[derive(Clone, Copy)]
pub(crate) enum Reader {
    Worker,
    Porter,
}

/// The program for one reader, given the slots whose frames are handed on.
pub(crate) fn program(
    reader: Reader,
    own_address: IpAddr,
    nodes: &[Mac],
    is_handed_on: impl Fn(SlotId) -> bool,
) -> Vec<SockFilter> {
    let (if_ours, if_handed_on) = match reader {
        Reader::Worker => (KEEP, DROP),
        Reader::Porter => (DROP, KEEP),
    };
    let packet_type = (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32;
    let mut program = vec![
        op(BPF_LD | BPF_W | BPF_ABS, packet_type),
        jump(BPF_JGT, libc::PACKET_MULTICAST.into(), 0, 1),
        op(BPF_RET, DROP),
    ];
    program.extend(drop_broadcasts_from(nodes));
    program.extend(drop_packets_for(own_address));
    let slots = (0..SLOTS as u16).map(SlotId);
    let ours: Vec<SlotId> = slots.filter(|&slot| !is_handed_on(slot)).collect();
    if ours.len() == SLOTS {
        program.push(op(BPF_RET, if_ours));
        return program;
    }
    program.extend(load_slot(if_ours));
    for slot in ours {
        program.extend([jump(BPF_JEQ, slot.0.into(), 0, 1), op(BPF_RET, if_ours)]);
    }
    program.push(op(BPF_RET, if_handed_on));
    program
}

/// Expects the packet's type in A.
fn drop_broadcasts_from(nodes: &[Mac]) -> Vec<SockFilter> {
    let drop_from = |&Mac([a, b, c, d, e, f]): &Mac| {
        let marks = [
            (BPF_H, SOURCE_MAC_AT, u16::from_be_bytes([a, b]).into()),
            (BPF_W, SOURCE_MAC_AT + 2, u32::from_be_bytes([c, d, e, f])),
        ];
        only_if(&marks, vec![op(BPF_RET, DROP)])
    };
    let drops = nodes.iter().take(MOST_NODES).flat_map(drop_from);
    let drops: Vec<SockFilter> = drops.collect();
    let is_unicast = jump(BPF_JEQ, libc::PACKET_HOST.into(), 0, 1);
    let mut program = vec![is_unicast, op(BPF_JMP, drops.len() as u32)];
    program.extend(drops);
    program
}

fn drop_packets_for(address: IpAddr) -> Vec<SockFilter> {
    let (family, octets) = match address {
        IpAddr::V4(address) => (IPV4, address.octets().to_vec()),
        IpAddr::V6(address) => (IPV6, address.octets().to_vec()),
    };
    let destination_at = family.source_at + 4 * family.address_words;
    let mut marks = vec![(BPF_H, ETHER_TYPE_AT, family.ether_type)];
    let words = octets.as_chunks().0.iter();
    let words = words.zip((destination_at..).step_by(4));
    marks.extend(words.map(|(word, at)| (BPF_W, at, u32::from_be_bytes(*word))));
    only_if(&marks, vec![op(BPF_RET, DROP)])
}

/// Leaves the slot of a TCP segment's source in A, as [`cluster::slot_of`] has it. Any other frame
/// ends the program with the verdict `otherwise`.
fn load_slot(otherwise: u32) -> Vec<SockFilter> {
    let mut program = vec![op(BPF_RET, otherwise)];
    for family in [IPV6, IPV4] {
        let mut sum = vec![op(BPF_LDX | BPF_IMM, 0)];
        for word in 0..family.address_words {
            sum.extend([
                op(BPF_MISC | X_TO_A, 0),
                op(BPF_ALU | BPF_MUL, ((1 << 32) % SLOTS as u64) as u32),
                op(BPF_MISC | A_TO_X, 0),
                op(BPF_LD | BPF_W | BPF_ABS, family.source_at + 4 * word),
                op(BPF_ALU | BPF_MOD, SLOTS as u32),
                op(BPF_ALU | BPF_ADD | BPF_X, 0),
                op(BPF_ALU | BPF_MOD, SLOTS as u32),
                op(BPF_MISC | A_TO_X, 0),
            ]);
        }
        // Over the other family's part, which is written already and comes after this one.
        sum.push(op(BPF_JMP, program.len() as u32));
        let marks = [
            (BPF_H, ETHER_TYPE_AT, family.ether_type),
            (BPF_B, family.protocol_at, libc::IPPROTO_TCP as u32),
        ];
        program.splice(..0, only_if(&marks, sum));
    }
    program
}

/// Runs `body` if the frame has every mark, each a size, a place and a value.
fn only_if(marks: &[(u32, u32, u32)], mut body: Vec<SockFilter>) -> Vec<SockFilter> {
    for &(size, at, value) in marks.iter().rev() {
        let test = jump(BPF_JEQ, value, 0, body.len() as u8);
        body.splice(..0, [op(BPF_LD | size | BPF_ABS, at), test]);
    }
    body
}

fn op(code: u32, constant: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, constant)
}

fn jump(test: u32, constant: u32, if_true: u8, if_false: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | test) as u16, if_true, if_false, constant)
}
