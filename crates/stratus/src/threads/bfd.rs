//! The bfd thread speaks BFD with the rack's routers, over the kernel's UDP (RFC 5881).

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, SKF_NET_OFF};
use mio::{Interest, Registry, Token, unix::SourceFd};
use node::{BfdOrder, BfdOutput, Liveness, UplinkNews};
use socket2::{SockFilter, Socket, Type};
use tracing::{info, warn};

use super::worker;
use crate::{
    pulse,
    reactor::{Mailbox, Reactor},
    spawn,
    uplinks::{TTL, socket_towards},
};

const DATAGRAMS_PER_TURN: usize = 64;
/// An uplink may last for months, so sockets that could not be opened are tried again.
const REOPEN_AFTER: Duration = Duration::from_secs(1);

/// An order, and the router that it is about.
pub(crate) type Letter = (IpAddr, BfdOrder);

/// Returns where to send the announcer's orders. Failures are reported to `steering`.
pub(crate) fn start(steering: Mailbox<worker::Letter>) -> io::Result<Mailbox<Letter>> {
    let mut reactor = Reactor::<Letter>::new("bfd")?;
    let mailbox = reactor.mailbox();
    spawn("bfd", move || {
        let mut liveness = Liveness::new(rand::random());
        let mut routers = Routers::default();
        let (mut inbox, mut deadline) = (Vec::new(), None);
        loop {
            reactor.wait(pulse::BFD.beat(deadline), &mut inbox)?;
            let (now, mut stopped) = (Instant::now(), Vec::new());
            for (router, order) in inbox.drain(..) {
                match order {
                    BfdOrder::Start => {
                        stopped.retain(|&it| it != router);
                        if let Err(error) = routers.open(router, reactor.registry(), now) {
                            warn!(%router, "the uplink has no BFD: {error}");
                        }
                    }
                    BfdOrder::Stop => stopped.push(router),
                    BfdOrder::Renew => routers.retry(router, reactor.registry(), now),
                }
                liveness.handle_order(router, order, now);
            }
            let mut has_more = false;
            for (&router, sockets) in &routers.sockets {
                has_more |= sockets.receive(|bytes| liveness.handle_datagram(router, bytes, now));
            }
            deadline = has_more
                .then_some(now)
                .into_iter()
                .chain(liveness.step(now))
                .min();
            while let Some((router, output)) = liveness.poll_output() {
                match output {
                    BfdOutput::Send(packet) => {
                        // A packet that cannot be sent is lost, which is what BFD is there to notice.
                        let _ = (routers.sockets.get(&router)).map(|it| it.send(router, &packet));
                    }
                    BfdOutput::Failed(reason) => {
                        steering.send(worker::Letter::Call(Box::new(move |worker, now| {
                            worker.handle_uplink(router, UplinkNews::Closed(reason), now)
                        })))
                    }
                }
            }
            stopped.into_iter().for_each(|router| routers.close(router));
        }
    })?;
    Ok(mailbox)
}

/// The routers that have a session.
#[derive(Default)]
struct Routers {
    sockets: BTreeMap<IpAddr, Sockets>,
    /// For those that have no sockets.
    failed_at: BTreeMap<IpAddr, Instant>,
}

impl Routers {
    fn open(&mut self, router: IpAddr, registry: &Registry, now: Instant) -> io::Result<()> {
        self.close(router);
        let opened = Sockets::open(router, registry);
        let opened = opened.inspect_err(|_| _ = self.failed_at.insert(router, now))?;
        self.sockets.insert(router, opened);
        Ok(())
    }

    fn retry(&mut self, router: IpAddr, registry: &Registry, now: Instant) {
        let is_due = (self.failed_at.get(&router)).is_some_and(|&at| now >= at + REOPEN_AFTER);
        if is_due && self.open(router, registry, now).is_ok() {
            info!(%router, "the uplink has BFD after all");
        }
    }

    fn close(&mut self, router: IpAddr) {
        self.sockets.remove(&router);
        self.failed_at.remove(&router);
    }
}

/// Packets are sent from one port and received at another.
struct Sockets {
    sender: UdpSocket,
    receiver: UdpSocket,
    /// Probes come to BFD's echo port, and steering reads them off the link. This keeps the kernel
    /// from answering each with an ICMP error.
    _probe_sink: Option<Socket>,
}

impl Sockets {
    fn open(router: IpAddr, registry: &Registry) -> io::Result<Sockets> {
        let scout = UdpSocket::from(socket_towards(router, Type::DGRAM)?);
        scout.connect((router, bfd::SINGLE_HOP_PORT))?;
        let own = scout.local_addr()?.ip();
        let at = |address, port| SocketAddr::new(address, port).into();

        let sender = socket_towards(router, Type::DGRAM)?;
        let bound = bfd::SOURCE_PORTS
            .rev()
            .find(|&port| sender.bind(&at(own, port)).is_ok());
        bound.ok_or(ErrorKind::AddrInUse)?;

        // Two routers share the port. Connecting to port 0 picks out the packets of one.
        let receiver = socket_towards(router, Type::DGRAM)?;
        receiver.set_reuse_address(true)?;
        receiver.attach_filter(&only_from_neighbours(router))?;
        receiver.bind(&at(own, bfd::SINGLE_HOP_PORT))?;
        receiver.connect(&at(router, 0))?;
        let source = &mut SourceFd(&receiver.as_raw_fd());
        registry.register(source, Token(0), Interest::READABLE)?;

        let sink = socket_towards(router, Type::DGRAM)?;
        sink.set_reuse_address(true)?;
        sink.attach_filter(&[SockFilter::new(BPF_RET as u16, 0, 0, 0)])?;
        Ok(Sockets {
            _probe_sink: sink.bind(&at(own, wire::PROBE_PORT)).ok().map(|()| sink),
            sender: sender.into(),
            receiver: receiver.into(),
        })
    }

    fn send(&self, router: IpAddr, packet: &bfd::Packet) -> io::Result<usize> {
        (self.sender).send_to(&packet.encode(), (router, bfd::SINGLE_HOP_PORT))
    }

    /// Returns whether more may be waiting. It may behind an error, which comes from anybody's ICMP.
    fn receive(&self, mut take: impl FnMut(&[u8])) -> bool {
        let mut buffer = [0; u8::MAX as usize];
        (0..DATAGRAMS_PER_TURN).all(|_| {
            let received = self.receiver.recv(&mut buffer);
            let received = received.map(|len| take(&buffer[..len]));
            !received.is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        })
    }
}

/// Drops what has crossed a router (RFC 5881 section 5), before it can take room in the socket.
fn only_from_neighbours(router: IpAddr) -> [SockFilter; 4] {
    let ttl_at = SKF_NET_OFF + if router.is_ipv4() { 8 } else { 7 };
    [
        SockFilter::new((BPF_LD | BPF_B | BPF_ABS) as u16, 0, 0, ttl_at as u32),
        SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, 1, TTL),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        links::tests::forge_port_unreachable,
        packets::tests::{ip, run_in_namespace},
    };

    #[test]
    fn sockets_that_could_not_be_opened_are_tried_again_while_the_session_lasts() {
        if run_in_namespace("could_not_be_opened_are_tried_again") {
            return;
        }
        let (reactor, now) = (Reactor::<()>::new("test").unwrap(), Instant::now());
        let [kept, stopped] = [1, 2].map(|last| IpAddr::from([127, 0, 0, last]));
        let mut routers = Routers::default();
        for router in [kept, stopped] {
            assert!(routers.open(router, reactor.registry(), now).is_err());
        }
        routers.close(stopped);
        ip("link set lo up");
        for (after, open) in [(REOPEN_AFTER / 2, &[][..]), (REOPEN_AFTER, &[kept])] {
            for router in [kept, stopped] {
                routers.retry(router, reactor.registry(), now + after);
            }
            assert!(routers.sockets.keys().eq(open));
        }
        assert!(routers.failed_at.is_empty());
    }

    #[test]
    fn a_forged_icmp_error_hides_no_bfd_packet() {
        if run_in_namespace("a_forged_icmp_error_hides_no_bfd_packet") {
            return;
        }
        ip("link set lo up");
        let (router, reactor) = ([127, 0, 0, 1].into(), Reactor::<()>::new("test").unwrap());
        let sockets = Sockets::open(router, reactor.registry()).unwrap();
        let own = SocketAddr::new(router, bfd::SINGLE_HOP_PORT);
        sockets.sender.send_to(b"up", own).unwrap();
        forge_port_unreachable(own, own);
        let mut count = 0;
        while sockets.receive(|_| count += 1) {}
        assert_eq!(count, 1);
    }
}
