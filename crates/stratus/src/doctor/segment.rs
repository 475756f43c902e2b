//! A packet socket for tests, beside those of a running node.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::net::IpAddr;
use std::time::Instant;

use anyhow::Context;
use libc::{BPF_ABS, BPF_B, BPF_H, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, Socket, Type};
use wire::{Frame, Heard, Mac, Tester};

use crate::clock::POLL_INTERVAL;
use crate::sys;

/// The network is given so many rounds to answer, of which ten take a `POLL_INTERVAL`. Another node
/// is given a few times as many.
const ROUNDS: u32 = 25;

pub(crate) struct Segment {
    pub(super) socket: Socket,
    pub(super) interface: sys::Interface,
    tester: Tester,
}

pub(super) enum Segmentation {
    Works,
    Refused(io::Error),
    /// Behind a qdisc the kernel fails too late to tell the sender.
    Dropped,
}

/// Nodes hand frames to each other at the same time, as a VIP's holder does to an owner.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub(crate) mark: [u8; 8],
    pub(crate) others: Vec<Mac>,
    /// In each IP version, a peer's address and ours.
    pub(crate) packets: Vec<(IpAddr, IpAddr)>,
}

/// A node announces a VIP, and sees whether the gateway then sends to it. Then its holder does the same.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub(crate) mark: [u8; 8],
    pub(crate) is_holder: bool,
    pub(crate) partner: Mac,
    pub(crate) vip: IpAddr,
    pub(crate) gateway: (IpAddr, Mac),
}

impl Segment {
    pub(crate) fn open(name: &str) -> anyhow::Result<Segment> {
        let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)
            .context("cannot open a packet socket; that needs root, or CAP_NET_RAW")?;
        socket.attach_filter(&all_but_sessions())?;
        sys::set_option(&socket, libc::SOL_PACKET, libc::PACKET_VNET_HDR, 1)?;
        let interface = sys::interface(&socket, name).with_context(|| {
            format!("cannot use interface {name}; check `interface` in the configuration")
        })?;
        sys::bind_to_interface(&socket, interface.index, libc::ETH_P_ALL)?;
        let (mac, mark) = (Mac(interface.mac), rand::random());
        Ok(Segment {
            socket,
            interface,
            tester: Tester { mac, mark },
        })
    }

    /// Who answers for each address. It returns as soon as all the `expected` ones have an answer.
    pub(super) fn ask(
        &self,
        expected: &[IpAddr],
        others: &[IpAddr],
    ) -> BTreeMap<IpAddr, BTreeSet<Mac>> {
        let asked = [expected, others].concat();
        let mut found = BTreeMap::<_, BTreeSet<_>>::new();
        let frames = Vec::from_iter(asked.iter().map(|&it| self.tester.question(it)));
        self.repeat(&frames, ROUNDS, |heard| {
            if let Heard::Neighbour(address, mac) = heard
                && asked.contains(&address)
            {
                found.entry(address).or_default().insert(mac);
            }
            others.is_empty() && expected.iter().all(|it| found.contains_key(it))
        });
        found
    }

    /// What the kernel does with a frame that asks for TCP segmentation.
    pub(super) fn try_segmentation(&self, address: IpAddr) -> io::Result<Segmentation> {
        // A socket is shown what other sockets send, once that has passed the qdisc and segmentation.
        let tap = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        tap.attach_filter(&outgoing_to(self.tester.mac))?;
        sys::bind_to_interface(&tap, self.interface.index, libc::ETH_P_ALL)?;
        let frame = self.tester.segments(address).to_vec();
        for _ in 0..ROUNDS {
            if let Err(error) = self.socket.send(&frame)
                && crate::packets::is_frames_fault(&error)
            {
                return Ok(Segmentation::Refused(error));
            }
            _ = sys::wait_readable(&tap, POLL_INTERVAL / 10);
            if (&tap).read(&mut [0]).is_ok() {
                return Ok(Segmentation::Works);
            }
        }
        Ok(Segmentation::Dropped)
    }

    /// Who announces one of these addresses. It asks nobody, as a router may answer for any address.
    pub(crate) fn hear_announcement(&self, addresses: &[IpAddr]) -> Option<(IpAddr, Mac)> {
        let mut found = None;
        let rounds = if addresses.is_empty() { 0 } else { ROUNDS };
        self.repeat(&[], rounds, |heard| {
            if let Heard::Announcement(address, mac) = heard
                && addresses.contains(&address)
            {
                found = Some((address, mac));
            }
            found.is_some()
        });
        found
    }

    /// For each of the others: whether its packets have come, in each IP version, and then its bundle.
    pub(crate) fn exchange(&mut self, exchange: &Exchange) -> Vec<Vec<bool>> {
        self.exchange_of(exchange, self.mtu())
    }

    /// The same with packets of `mtu` bytes.
    pub(crate) fn exchange_of(&mut self, exchange: &Exchange, mtu: u16) -> Vec<Vec<bool>> {
        self.tester.mark = exchange.mark;
        let tester = self.tester;
        let for_one = |&to: &Mac| {
            let packets = exchange
                .packets
                .iter()
                .map(move |&(src, dst)| tester.packet(to, src, dst, mtu));
            packets.chain([tester.bundle(to)])
        };
        let expected = |&from: &Mac| {
            let packets = exchange
                .packets
                .iter()
                .map(move |&(_, dst)| Heard::Packet(dst, from));
            packets.chain([Heard::Bundle(from)])
        };
        let mut missing = BTreeSet::from_iter(exchange.others.iter().flat_map(expected));
        let frames = Vec::from_iter(exchange.others.iter().flat_map(for_one));
        // Another node may begin late. One that has been heard listens, and gets a last few.
        self.repeat(&frames, 3 * ROUNDS, |heard| {
            missing.remove(&heard) && missing.is_empty()
        });
        self.repeat(&frames, 3, |_| false);
        let result = |from| expected(from).map(|it| !missing.contains(&it)).collect();
        exchange.others.iter().map(result).collect()
    }

    /// Whether the gateway has sent to the VIP here. None if the partner has not turned up.
    ///
    /// The two tell each other on the segment itself when the holder is ready and when the other is
    /// done, so that no queue of the nodes' can keep the VIP away.
    pub(crate) fn claim(&mut self, claim: Claim) -> Option<bool> {
        self.tester.mark = claim.mark;
        let (
            tester,
            Claim {
                vip,
                gateway,
                partner,
                is_holder,
                ..
            },
        ) = (self.tester, claim);
        let signal = [tester.bundle(partner)];
        let is_signal = |heard| heard == Heard::Bundle(partner);
        // A router that answers no pings may still send a packet for the VIP back onto the segment.
        let frames = [
            tester.announcement(vip),
            tester.ping(vip, gateway),
            tester.packet(gateway.1, vip, vip, 128),
        ];
        let draw = || {
            self.repeat(
                &frames,
                ROUNDS,
                |heard| matches!(heard, Heard::Packet(to, _) if to == vip),
            )
        };
        if is_holder {
            return self.repeat(&signal, 4 * ROUNDS, is_signal).then(draw);
        }
        let has_moved = self.repeat(&[], 2 * ROUNDS, is_signal).then(draw)?;
        self.repeat(&signal, 3, |_| false);
        Some(has_moved)
    }

    /// Nodes agree on no MTU, and every Ethernet carries this one.
    fn mtu(&self) -> u16 {
        self.interface.mtu.min(1500) as u16
    }

    /// Sends the frames again and again, until `is_done`. Returns whether it came to that.
    fn repeat(
        &self,
        frames: &[Frame],
        rounds: u32,
        mut is_done: impl FnMut(Heard) -> bool,
    ) -> bool {
        let (frames, mut buffer) = (
            Vec::from_iter(frames.iter().map(Frame::to_vec)),
            vec![0; 1 << 16],
        );
        (0..rounds).any(|_| {
            // A frame that cannot be sent is one that does not arrive.
            frames.iter().for_each(|frame| _ = self.socket.send(frame));
            let end = Instant::now() + POLL_INTERVAL / 10;
            while let Some(left) = end.checked_duration_since(Instant::now()) {
                match (&self.socket).read(&mut buffer) {
                    Ok(len) if self.tester.read(&buffer[..len]).is_some_and(&mut is_done) => {
                        return true;
                    }
                    Ok(_) => {}
                    Err(_) => _ = sys::wait_readable(&self.socket, left),
                }
            }
            false
        })
    }
}

/// Takes only the frames that this machine sends to `mac`, by its last four bytes.
fn outgoing_to(Mac([_, _, end @ ..]): Mac) -> [SockFilter; 6] {
    let load = |at| SockFilter::new((BPF_LD | BPF_ABS | BPF_W) as u16, 0, 0, at);
    let skip_unless = |value, count| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, count, value);
    let take = |bytes| SockFilter::new(BPF_RET as u16, 0, 0, bytes);
    [
        load((libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32),
        skip_unless(libc::PACKET_OUTGOING.into(), 3),
        load(2),
        skip_unless(u32::from_be_bytes(end), 1),
        take(1),
        take(0),
    ]
}

/// Keeps out TCP, and bundles that have frames in them, so that a busy node's traffic is not copied.
/// Like the workers' filter, it also drops the frames of other VLANs, whose tags the kernel has stripped.
fn all_but_sessions() -> [SockFilter; 17] {
    let load = |size: u32, at| SockFilter::new((BPF_LD | BPF_ABS | size) as u16, 0, 0, at);
    let skip = |value: i32, if_so, if_not| {
        SockFilter::new((BPF_JMP | BPF_JEQ) as u16, if_so, if_not, value as u32)
    };
    let take = |bytes| SockFilter::new(BPF_RET as u16, 0, 0, bytes);
    let (ether_type_at, body_at) = (12, 14);
    let load_fact = |fact: i32| load(BPF_W, (libc::SKF_AD_OFF + fact) as u32);
    [
        load_fact(libc::SKF_AD_VLAN_TAG_PRESENT),
        skip(0, 3, 0),
        load_fact(libc::SKF_AD_VLAN_TAG),
        // VLAN 0 only carries a priority.
        SockFilter::new((BPF_JMP | BPF_JSET) as u16, 0, 1, 0xfff),
        take(0),
        load(BPF_H, ether_type_at),
        skip(libc::ETH_P_IP, 0, 2),
        load(BPF_B, body_at + 9),
        skip(libc::IPPROTO_TCP, 7, 6),
        skip(libc::ETH_P_IPV6, 0, 2),
        load(BPF_B, body_at + 6),
        skip(libc::IPPROTO_TCP, 4, 3),
        skip(wire::ETHER_TYPE_BUNDLE.into(), 0, 2),
        load(BPF_B, body_at),
        skip(0, 0, 1),
        take(u32::MAX),
        take(0),
    ]
}
