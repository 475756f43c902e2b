//! The kernel's TCP connections to the rack's routers, which `routed` steering announces through.
//!
//! The worker decides when to connect and what to say. A connection carries a few bytes a second,
//! so nothing is queued: one whose kernel buffer is full is as good as dead.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind, Read, Write},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Instant,
};

use config::Secret;
use ipnet::Ipv4Net;
use mio::{Interest, Registry, Token, net::TcpStream};
use node::{BfdOrder, UplinkNews, UplinkOrder, Worker};
use socket2::{Domain, Socket, Type};

use crate::{reactor::Mailbox, sys};

const BGP_PORT: u16 = 179;
/// The largest, so that the router may demand GTSM (RFC 5082).
pub(crate) const TTL: u32 = 255;
/// DSCP CS6, the class of routing protocols (RFC 4594).
const NETWORK_CONTROL: u32 = 0xc0;
const BYTES_PER_TURN: usize = 4096;

/// All the connections share one token: there are at most four.
pub(crate) struct Uplinks {
    token: Token,
    connections: BTreeMap<IpAddr, Connection>,
    ready: bool,
    bfd: Mailbox<(IpAddr, BfdOrder)>,
}

struct Connection {
    socket: TcpStream,
    open: bool,
}

impl Uplinks {
    pub(crate) fn new(token: Token, bfd: Mailbox<(IpAddr, BfdOrder)>) -> Self {
        Self {
            token,
            connections: BTreeMap::new(),
            ready: false,
            bfd,
        }
    }

    pub(crate) fn mark_ready(&mut self) {
        self.ready = true;
    }

    /// Tells the worker what has happened, reading a bounded amount from each connection.
    pub(crate) fn receive(&mut self, worker: &mut Worker, now: Instant) {
        if !std::mem::take(&mut self.ready) {
            return;
        }
        for (&router, connection) in &mut self.connections {
            let mut report = |news: UplinkNews<'_>| worker.handle_uplink(router, news, now);
            match connection.read(&mut report) {
                // Whatever is left can wait for the worker's next step.
                Ok(()) => self.ready = true,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => report(UplinkNews::Closed(&error.to_string())),
            }
        }
    }

    /// Carries out the worker's orders.
    pub(crate) fn obey(&mut self, worker: &mut Worker, registry: &Registry) {
        while let Some((router, order)) = worker.poll_uplink() {
            if let Err(error) = self.carry_out(router, order, registry) {
                let reason = error.to_string();
                worker.handle_uplink(router, UplinkNews::Closed(&reason), Instant::now());
            }
        }
    }

    fn carry_out(
        &mut self,
        router: IpAddr,
        order: UplinkOrder,
        registry: &Registry,
    ) -> io::Result<()> {
        match (order, self.connections.get_mut(&router)) {
            (UplinkOrder::Connect(password), _) => {
                let mut socket = connect(router, password.as_ref())?;
                let interest = Interest::READABLE | Interest::WRITABLE;
                registry.register(&mut socket, self.token, interest)?;
                let open = false;
                self.connections.insert(router, Connection { socket, open });
            }
            (UplinkOrder::Send(bytes), Some(connection)) => connection.socket.write_all(&bytes)?,
            (UplinkOrder::Send(_), None) => {}
            (UplinkOrder::Close, _) => drop(self.connections.remove(&router)),
            (UplinkOrder::Bfd(order @ BfdOrder::Renew), _) => {
                self.bfd.send_quietly((router, order))
            }
            (UplinkOrder::Bfd(order), _) => self.bfd.send((router, order)),
        }
        Ok(())
    }
}

impl Connection {
    fn read(&mut self, report: &mut impl FnMut(UplinkNews<'_>)) -> io::Result<()> {
        if !self.open && self.socket.peer_addr().is_ok() {
            self.open = true;
            let own = self.socket.local_addr()?.ip();
            report(UplinkNews::Connected(own));
            if let IpAddr::V4(own) = own
                && let Some(subnet) = subnet_of(own)
            {
                report(UplinkNews::Subnet(subnet.into()));
            }
        }
        if !self.open {
            let error = self.socket.take_error()?;
            return Err(error.unwrap_or(ErrorKind::WouldBlock.into()));
        }
        let mut buffer = [0; BYTES_PER_TURN];
        match self.socket.read(&mut buffer)? {
            0 => return Err(io::Error::other("the router closed the connection")),
            len => report(UplinkNews::Received(&buffer[..len])),
        }
        Ok(())
    }
}

fn connect(router: IpAddr, password: Option<&Secret>) -> io::Result<TcpStream> {
    let address = SocketAddr::new(router, BGP_PORT).into();
    let socket = socket_towards(router, Type::STREAM)?;
    socket.set_tcp_nodelay(true)?;
    if let Some(password) = password {
        sys::sign_with_md5(&socket, router, password.as_bytes())?;
    }
    match socket.connect(&address) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Asks the kernel which addresses around `own` it reaches without a router. Reading the netmask
/// would wait for a lock that any program on the machine can hold.
fn subnet_of(own: Ipv4Addr) -> Option<Ipv4Net> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).ok()?;
    socket.set_broadcast(true).ok()?;
    sys::set_option(&socket, libc::SOL_SOCKET, libc::SO_DONTROUTE, 1).ok()?;
    let is_host_bit = |bit: &u8| {
        let other = Ipv4Addr::from_bits(own.to_bits() ^ 1 << bit);
        socket
            .connect(&SocketAddr::from((other, BGP_PORT)).into())
            .is_ok()
    };
    let host_bits = (0..32).take_while(is_host_bit).count() as u8;
    Some(Ipv4Net::new(own, 32 - host_bits).ok()?.trunc())
}

/// A socket that does not block, and sends as a routing protocol should.
pub(crate) fn socket_towards(router: IpAddr, kind: Type) -> io::Result<Socket> {
    let domain = Domain::for_address(SocketAddr::new(router, 0));
    let socket = Socket::new(domain, kind.nonblocking(), None)?;
    if router.is_ipv4() {
        socket.set_ttl_v4(TTL)?;
        socket.set_tos_v4(NETWORK_CONTROL)?;
    } else {
        socket.set_unicast_hops_v6(TTL)?;
        socket.set_tclass_v6(NETWORK_CONTROL)?;
    }
    Ok(socket)
}

#[test]
fn the_subnet_of_an_address_ends_where_a_router_is_needed() {
    use crate::packets::tests::{ip, run_in_namespace, veth};
    if run_in_namespace("ends_where_a_router_is_needed") {
        return;
    }
    let _sockets = veth();
    ip("address add 192.0.2.126/26 dev vb");
    ip("route add default via 192.0.2.65");
    assert_eq!(
        subnet_of([192, 0, 2, 126].into()),
        "192.0.2.64/26".parse().ok()
    );
}
