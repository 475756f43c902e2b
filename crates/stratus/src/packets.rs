//! The packet socket through which the worker hears and speaks to peers.
//!
//! Frames carry a vnet header, so that one frame can hold 64 KB and leave its checksum to the card.
//! They move in batches, and outgoing ones are gathered straight from the chunks that sessions share.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
    net::IpAddr,
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use cluster::SlotId;
use mio::{Interest, Registry, Token, unix::SourceFd};
use node::Signposts;
use socket2::{Domain, Socket, Type};
use tracing::warn;
use wire::{Frame, Mac};

use crate::{
    filter::{self, Reader},
    sys::{self, BATCH},
};

/// Room for the vnet header, Ethernet, and the largest IPv6 packet.
const SLOT_BYTES: usize = 65_536 + 128;
const BUFFER_BYTES: usize = 32 << 20;
/// With less than this, a busy node drops ACKs.
const SMALL_BUFFER_BYTES: usize = 8 << 20;
/// How much is read before the worker gets its next step.
const FRAMES_PER_TURN: usize = 1024;
const BYTES_PER_TURN: usize = 2 << 20;
/// A frame that waits longer for the card is dropped, so that none outlives the node's lease by much.
const MAX_WAIT: Duration = Duration::from_millis(20);
const MAX_UNSENT: usize = 4096;
const RETRY: Duration = Duration::from_micros(200);

/// The socket on the peer-facing interface.
pub(crate) struct PacketSocket {
    socket: Socket,
    name: String,
    reader: Reader,
    own_address: IpAddr,
    interface: sys::Interface,
    buffer: Vec<u8>,
    readable: bool,
    /// Each with the time at which the node's lease allowed it.
    unsent: VecDeque<(Instant, Frame)>,
}

impl PacketSocket {
    /// Opens the socket. Packets for `own_address` are the kernel's business and are left out.
    pub(crate) fn open(name: &str, reader: Reader, own_address: IpAddr) -> anyhow::Result<Self> {
        // Without a protocol the socket hears nothing until it is bound, by when it has its filter.
        let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)
            .context("cannot open a packet socket; the node needs CAP_NET_RAW")?;
        let interface = sys::interface(&socket, name).with_context(|| {
            format!("cannot use interface {name}; check `interface` in the configuration")
        })?;
        socket.attach_filter(&filter::program(reader, own_address, &[], |_| false))?;
        listen(&socket, interface.index)
            .with_context(|| format!("cannot listen on interface {name}"))?;
        enlarge_buffers(&socket)?;
        Ok(Self {
            socket,
            name: name.to_owned(),
            reader,
            own_address,
            interface,
            buffer: vec![0; SLOT_BYTES * BATCH],
            readable: true,
            unsent: VecDeque::new(),
        })
    }

    /// From now on a frame is the porter's if all of these hand it on, and otherwise the worker's.
    pub(crate) fn sort_by(&self, all: &[Signposts]) -> io::Result<()> {
        let is_handed_on = |slot| all.iter().all(|it| it.owner(slot).is_some());
        self.sort(all.last().map_or(&[], Signposts::nodes), is_handed_on)
    }

    fn sort(&self, nodes: &[Mac], is_handed_on: impl Fn(SlotId) -> bool) -> io::Result<()> {
        let program = filter::program(self.reader, self.own_address, nodes, is_handed_on);
        self.socket.attach_filter(&program)
    }

    pub(crate) fn mac(&self) -> [u8; 6] {
        self.interface.mac
    }

    pub(crate) fn mtu(&self) -> u16 {
        u16::try_from(self.interface.mtu).unwrap_or(u16::MAX)
    }

    /// Whether the interface is up and has a carrier. It is an error if it is no longer the same one.
    pub(crate) fn has_carrier(&self) -> anyhow::Result<bool> {
        let Ok(now) = sys::interface(&self.socket, &self.name) else {
            return Ok(false);
        };
        if (now.index, now.mac) != (self.interface.index, self.interface.mac) {
            bail!("interface {} was replaced; start the node again", self.name);
        }
        Ok(now.running)
    }

    pub(crate) fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let fd = self.socket.as_raw_fd();
        registry.register(&mut SourceFd(&fd), token, Interest::READABLE)
    }

    pub(crate) fn mark_readable(&mut self) {
        self.readable = true;
    }

    /// When to come back without being woken, if there is anything left to do.
    pub(crate) fn deadline(&self) -> Option<Instant> {
        if self.readable {
            return Some(Instant::now());
        }
        (!self.unsent.is_empty()).then(|| Instant::now() + RETRY)
    }

    /// Hands over a bounded number of the frames that have arrived.
    pub(crate) fn receive(&mut self, mut handle: impl FnMut(&[u8])) {
        let (mut frames, mut bytes) = (0, 0);
        let mut lengths = [0; BATCH];
        while self.readable && frames < FRAMES_PER_TURN && bytes < BYTES_PER_TURN {
            match sys::receive_many(&self.socket, &mut self.buffer, SLOT_BYTES, &mut lengths) {
                Ok(count) => {
                    // Should an error have cut the batch short, the next frame wakes us again.
                    self.readable = count == BATCH;
                    for (slot, &length) in self.buffer.chunks(SLOT_BYTES).zip(&lengths[..count]) {
                        slot.get(..length).map(&mut handle);
                        bytes += length;
                    }
                    frames += count;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Err(error) => {
                    tracing::debug!(%error, "cannot receive on {}", self.name);
                    frames += BATCH;
                }
            }
        }
    }

    /// Takes all that `next` yields, so that nothing piles up behind it, and sends what the card has
    /// room for.
    pub(crate) fn send(&mut self, next: impl FnMut(Instant) -> Option<Frame>) {
        self.send_by(&Instant::now, next);
    }

    fn send_by(
        &mut self,
        clock: &impl Fn() -> Instant,
        mut next: impl FnMut(Instant) -> Option<Frame>,
    ) {
        let mut has_room = self.flush(clock);
        loop {
            let (now, had) = (clock(), self.unsent.len());
            let frames = std::iter::from_fn(|| next(now)).take(BATCH);
            self.unsent.extend(frames.map(|it| (now, it)));
            let more = self.unsent.len() == had + BATCH;
            self.unsent.truncate(MAX_UNSENT);
            has_room = has_room && self.flush(clock);
            if !more {
                return;
            }
        }
    }

    /// Returns whether the card had room for all.
    fn flush(&mut self, clock: &impl Fn() -> Instant) -> bool {
        loop {
            let now = clock();
            let stale = (self.unsent).partition_point(|(since, _)| now > *since + MAX_WAIT);
            self.unsent.drain(..stale);
            if self.unsent.is_empty() {
                return true;
            }
            match send_batch(&self.socket, &self.unsent) {
                Ok(sent) => drop(self.unsent.drain(..sent)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => {
                    // As if it were lost on the wire. A full queue or a dead link is not news.
                    let expected = [libc::ENOBUFS, libc::ENETDOWN, libc::ENXIO];
                    if !error.raw_os_error().is_some_and(|e| expected.contains(&e)) {
                        warn!(%error, "cannot send a frame on {}", self.name);
                    }
                    self.unsent.pop_front();
                }
            }
        }
    }
}

fn send_batch(socket: &Socket, unsent: &VecDeque<(Instant, Frame)>) -> io::Result<usize> {
    let frames = || unsent.iter().take(BATCH).map(|(_, frame)| frame);
    let mut parts = Vec::with_capacity(frames().map(|f| 1 + f.payload.len()).sum());
    for frame in frames() {
        parts.push(IoSlice::new(&frame.head));
        parts.extend(frame.payload.iter().map(|bytes| IoSlice::new(bytes)));
    }
    let mut rest = parts.as_slice();
    let gathered = frames().map_while(|frame| rest.split_off(..1 + frame.payload.len()));
    sys::send_many(socket, gathered)
}

fn listen(socket: &Socket, index: i32) -> io::Result<()> {
    sys::set_option(socket, libc::SOL_PACKET, libc::PACKET_VNET_HDR, 1)?;
    sys::set_option(socket, libc::SOL_PACKET, libc::PACKET_IGNORE_OUTGOING, 1)?;
    // Neighbour solicitations for a door go to a multicast group that the kernel knows nothing of.
    let all_multicast = libc::packet_mreq {
        mr_ifindex: index,
        mr_type: libc::PACKET_MR_ALLMULTI as u16,
        mr_alen: 0,
        mr_address: [0; 8],
    };
    let membership = libc::PACKET_ADD_MEMBERSHIP;
    sys::set_option(socket, libc::SOL_PACKET, membership, all_multicast)?;
    sys::bind_to_interface(socket, index)
}

/// With CAP_NET_ADMIN the buffers may pass the system's limit; without, they go up to it.
fn enlarge_buffers(socket: &Socket) -> io::Result<()> {
    let size = BUFFER_BYTES as libc::c_int;
    sys::set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, size)
        .or_else(|_| socket.set_recv_buffer_size(BUFFER_BYTES))?;
    sys::set_option(socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, size)
        .or_else(|_| socket.set_send_buffer_size(BUFFER_BYTES))?;
    let granted = socket.recv_buffer_size()?;
    if granted < SMALL_BUFFER_BYTES {
        warn!(
            "the packet buffer holds only {granted} bytes, so a busy node will drop packets; \
             set net.core.rmem_max to {BUFFER_BYTES}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, process::Command};

    use super::*;

    const INSIDE: &str = "STRATUS_TEST_NAMESPACE";

    fn ip(arguments: &str) {
        let status = Command::new("ip").args(arguments.split(' ')).status();
        assert!(status.unwrap().success());
    }

    /// An IPv4 frame whose payload is `parts` copies of `mark`.
    fn frame(to: [u8; 6], address: [u8; 4], mark: u8, parts: usize) -> Frame {
        let head: [&[u8]; 6] = [&[0; 10], &to, &[2; 6], &[8, 0, 0x45], &[0; 15], &address];
        Frame {
            head: head.concat().into(),
            payload: (0..parts).map(|_| vec![mark].into()).collect(),
        }
    }

    /// Sends on a clock that stands still. On the real one, a test that is kept from its processor
    /// for `MAX_WAIT` rightly loses a batch.
    fn send(socket: &mut PacketSocket, mut frames: impl Iterator<Item = Frame>) {
        let now = Instant::now();
        socket.send_by(&|| now, |_| frames.next());
    }

    /// The last bytes of the frames that have come, but for the kernel's own chatter.
    fn marks(socket: &mut PacketSocket) -> Vec<u8> {
        let mut marks = Vec::new();
        socket.mark_readable();
        socket.receive(|frame| marks.extend(frame.last().filter(|_| frame[16..22] == [2; 6])));
        marks
    }

    fn a_frame_that_a_pause_made_stale_is_dropped(a: &mut PacketSocket, b: &mut PacketSocket) {
        for (mark, pause) in [(1, MAX_WAIT + Duration::from_nanos(1)), (2, MAX_WAIT)] {
            let clock = Cell::new(Instant::now());
            let mut frame = Some(frame(b.mac(), [192, 0, 2, 2], mark, 40));
            a.send_by(&|| clock.get(), |now| {
                clock.set(now + pause);
                frame.take()
            });
        }
        assert_eq!(marks(b), [2]);
    }

    fn segments_are_sorted_by_slot(a: &mut PacketSocket, worker: &mut PacketSocket, own: IpAddr) {
        let mut porter = PacketSocket::open("vb", Reader::Porter, own).unwrap();
        let is_handed_on = |slot: SlotId| !slot.0.is_multiple_of(3);
        for socket in [&porter, &*worker] {
            socket.sort(&[Mac([2; 6])], is_handed_on).unwrap();
        }
        let source = |mark: u8| {
            let bits = u128::from(mark).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
            match mark % 2 {
                0 => IpAddr::V4((bits as u32).into()),
                _ => IpAddr::V6(bits.into()),
            }
        };
        let to = worker.mac();
        let packet = |mark: u8, protocol: u8| {
            let ip = match source(mark) {
                IpAddr::V4(from) => {
                    [&[8, 0][..], &[0; 9], &[protocol, 0, 0], &from.octets()].concat()
                }
                IpAddr::V6(from) => {
                    [&[0x86, 0xdd][..], &[0; 6], &[protocol, 0], &from.octets()].concat()
                }
            };
            Frame {
                head: [&[0; 10][..], &to, &[2; 6], &ip, &[mark; 40]]
                    .concat()
                    .into(),
                payload: Default::default(),
            }
        };
        let (tcp, icmp) = (6, 1);
        let from_a_node = frame([0xff; 6], [192, 0, 2, 2], 255, 40);
        let others = (100..110).map(|mark| packet(mark, icmp));
        let segments = (0..100).map(|mark| packet(mark, tcp));
        send(a, segments.chain(others).chain([from_a_node]));
        let (handed_on, ours): (Vec<u8>, Vec<u8>) =
            (0..110).partition(|&mark| mark < 100 && is_handed_on(cluster::slot_of(source(mark))));
        assert_eq!((marks(&mut porter), marks(worker)), (handed_on, ours));
    }

    /// The kernel reports a carrier a moment before it stops dropping what is sent.
    fn await_first_frame(from: &mut PacketSocket, to: &mut PacketSocket) {
        let arp: [&[u8]; 5] = [&[0; 10], &[0xff; 6], &[2; 6], &[8, 6], &[0; 28]];
        let (deadline, mut crossed) = (Instant::now() + Duration::from_secs(10), false);
        while !crossed {
            assert!(Instant::now() < deadline);
            let mut probe = Some(Frame {
                head: arp.concat().into(),
                payload: Default::default(),
            });
            from.send(|_| probe.take());
            to.receive(|frame| crossed |= frame[22..24] == [8, 6]);
            to.mark_readable();
        }
    }

    #[test]
    fn frames_for_us_cross_a_veth_and_others_do_not() {
        if std::env::var_os(INSIDE).is_none() {
            let mut inside = Command::new("unshare");
            inside.arg("-Urn").arg(std::env::current_exe().unwrap());
            inside.arg("cross_a_veth").env(INSIDE, "1");
            return assert!(inside.status().unwrap().success());
        }
        ip("link add va up type veth peer name vb");
        ip("link set vb up");
        let (own, service) = ([192, 0, 2, 1], [192, 0, 2, 2]);
        let [mut a, mut b] =
            ["va", "vb"].map(|name| PacketSocket::open(name, Reader::Worker, own.into()).unwrap());
        let await_carrier = |a: &PacketSocket, wanted| {
            let deadline = Instant::now() + Duration::from_secs(10);
            while a.has_carrier().unwrap() != wanted {
                assert!(Instant::now() < deadline);
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        await_carrier(&a, true);
        await_first_frame(&mut a, &mut b);

        let unwanted = [frame([4; 6], service, 1, 40), frame(b.mac(), own, 2, 40)];
        let mut wanted = vec![frame([0xff; 6], service, 3, tcp::Transmit::MAX_PIECES)];
        wanted.extend((4..200).map(|mark| frame(b.mac(), service, mark, 40)));
        send(&mut a, unwanted.into_iter().chain(wanted.clone()));
        let mut heard = Vec::new();
        b.receive(|frame| heard.push(frame[10..].to_vec()));
        heard.retain(|frame| frame[12..14] == [8, 0]);
        assert!(
            heard
                .into_iter()
                .eq(wanted.iter().map(|f| f.to_vec()[10..].to_vec()))
        );

        a_frame_that_a_pause_made_stale_is_dropped(&mut a, &mut b);
        segments_are_sorted_by_slot(&mut a, &mut b, own.into());

        ip("link set vb down");
        await_carrier(&a, false);
    }
}
