//! The one or two networks between a pair of nodes, and which of them their connections use.
//!
//! Every heartbeat goes over both, so the loss of one silences no node. A path has failed once
//! several heartbeats in a row have come only by the other, which no pause of a node can bring about.
//! Each heartbeat says which path has failed at its sender, as only the calling end moves a connection.

use std::{
    io::ErrorKind,
    net::SocketAddr,
    time::{Duration, Instant},
};

use config::NodeAddress;
use socket2::{Domain, Socket, Type};
use tokio::{net::TcpStream, sync::watch, task::JoinSet, time::timeout_at};

use super::dialer::CALL_INTERVAL;

const MISSED_HEARTBEATS: usize = 8;
/// A switch that restarts may come and go for a while, and each move resends what was in flight.
pub(super) const RETURN_AFTER: Duration = Duration::from_secs(10);
/// One call sends so many SYNs on a path, a `CALL_INTERVAL` apart, and ends before the kernel would resend the first.
const SYNS_PER_CALL: usize = 9;

/// Where a node listens to the others. As it is configured, the first may be a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Addresses<First = SocketAddr> {
    pub(crate) first: First,
    pub(crate) second: Option<SocketAddr>,
}

impl<First> From<First> for Addresses<First> {
    fn from(first: First) -> Self {
        let second = None;
        Addresses { first, second }
    }
}

impl Addresses<NodeAddress> {
    pub(crate) fn of(node: &config::Node) -> Self {
        let (first, second) = (node.address.clone(), node.second_address);
        Addresses { first, second }
    }

    /// These addresses, with the first resolved.
    pub(super) fn at(&self, first: SocketAddr) -> Addresses {
        let second = self.second;
        Addresses { first, second }
    }
}

impl Addresses {
    pub(crate) fn iter(self) -> impl Iterator<Item = SocketAddr> {
        [self.first].into_iter().chain(self.second)
    }

    /// Our end and the `other` node's, of each path that both have.
    pub(super) fn paths_to(self, other: Addresses) -> Vec<[SocketAddr; 2]> {
        Vec::from_iter(self.iter().zip(other.iter()).map(Into::into))
    }

    /// Listens on each, with room for every node's connections at once. A network that is down may have
    /// taken its address from the machine, so only one of them has to be there.
    pub(crate) fn listen(self) -> anyhow::Result<Vec<std::net::TcpListener>> {
        // Each link opens its own socket for heartbeats later, so the port must be free for UDP too.
        let is_any_here = self.iter().any(|it| std::net::UdpSocket::bind(it).is_ok());
        let listen = |address: SocketAddr| {
            socket(address, Type::DGRAM, is_any_here)?.bind(&address.into())?;
            let listener = socket(address, Type::STREAM, is_any_here)?;
            listener.set_reuse_address(true)?;
            listener.bind(&address.into())?;
            listener.listen(1024).map(|()| listener.into())
        };
        let each = self.iter().zip(["address", "second_address"]);
        each.map(|(address, key)| {
            let context = format!("cannot listen on {address}, this node's `{key}`");
            anyhow::Context::context(listen(address), context)
        })
        .collect()
    }
}

/// A socket that does not block, for an address that `may_be_absent` from the machine.
pub(super) fn socket(
    address: SocketAddr,
    kind: Type,
    may_be_absent: bool,
) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind.nonblocking(), None)?;
    // Linux takes this option for IPv6 too.
    socket.set_freebind_v4(may_be_absent).map(|()| socket)
}

/// Sends a fresh SYN at every interval, where the kernel would wait a second, and takes the first
/// answer. Earlier attempts are kept, because the other node may simply be far away. The `preferred`
/// path has one interval's start. Returns the connection, and the number of its path.
pub(super) async fn connect(
    paths: &[[SocketAddr; 2]],
    preferred: usize,
) -> anyhow::Result<(TcpStream, usize)> {
    let mut attempts = JoinSet::new();
    for round in 0..SYNS_PER_CALL {
        for (number, &[_, address]) in paths.iter().enumerate() {
            if round > 0 || number == preferred % paths.len() {
                attempts.spawn(async move { (TcpStream::connect(address).await, number) });
            }
        }
        let next = tokio::time::Instant::now() + CALL_INTERVAL;
        while let Ok(Some(outcome)) = timeout_at(next, attempts.join_next()).await {
            match outcome? {
                (Err(error), _)
                    if paths.len() > 1 && error.kind() != ErrorKind::ConnectionRefused => {}
                (socket, number) => return Ok((socket?, number)),
            }
        }
    }
    anyhow::bail!("no answer")
}

/// Returns once a path other than the `used` one is `wanted`, and answers a SYN.
pub(super) async fn time_to_leave(
    used: usize,
    paths: &[[SocketAddr; 2]],
    wanted: &mut watch::Receiver<usize>,
) {
    while wanted.changed().await.is_ok() {
        let other = *wanted.borrow();
        if other != used && connect(&paths[other..=other], 0).await.is_ok() {
            return;
        }
    }
}

/// Judges two paths by the heartbeats that come over them.
#[derive(Default)]
pub(super) struct PathWatch {
    /// How many in a row each has failed to bring.
    missed: [usize; 2],
    /// The one that does not bring our heartbeats to the other end, as that last said.
    pub(super) failed_outbound: Option<usize>,
    first_works_since: Option<Instant>,
}

impl PathWatch {
    /// Takes how many heartbeats each path has brought since the last call.
    pub(super) fn note(&mut self, heard: [usize; 2], now: Instant) {
        for (number, missed) in self.missed.iter_mut().enumerate() {
            *missed = match heard[number] {
                0 => missed.saturating_add(heard[1 - number]),
                _ => 0,
            };
        }
        if [self.failed(), self.failed_outbound].contains(&Some(0)) {
            self.first_works_since = None;
        } else if heard[0] > 0 {
            self.first_works_since.get_or_insert(now);
        }
    }

    pub(super) fn failed(&self) -> Option<usize> {
        self.missed.iter().position(|&it| it >= MISSED_HEARTBEATS)
    }

    /// The path that connections should take, or None if they should stay where they are.
    pub(super) fn wanted(&self, now: Instant) -> Option<usize> {
        let is_first_steady = (self.first_works_since).is_some_and(|it| it + RETURN_AFTER <= now);
        let other = self
            .failed()
            .or(self.failed_outbound)
            .map(|failed| 1 - failed);
        other.or(is_first_steady.then_some(0))
    }
}

#[test]
fn connections_leave_a_silent_path_at_once_and_return_only_to_a_steady_one() {
    let (mut watch, start) = (PathWatch::default(), Instant::now());
    for (seconds, heard, wanted) in [
        (0, [1, 1], None),
        (1, [0, 7], None),
        (5, [0, 0], None),
        (6, [0, 1], Some(1)),
        (7, [1, 1], None),
        (16, [0, 8], Some(1)),
        (17, [1, 1], None),
        (18, [8, 0], Some(0)),
        (26, [1, 1], None),
        (27, [1, 1], Some(0)),
    ] {
        let now = start + Duration::from_secs(seconds);
        watch.note(heard, now);
        assert_eq!(watch.wanted(now), wanted, "at {seconds} s");
    }
}

#[test]
fn connections_also_leave_a_path_that_has_failed_only_outbound() {
    let (mut watch, start) = (PathWatch::default(), Instant::now());
    for (seconds, failed, wanted) in [
        (0, None, None),
        (20, Some(0), Some(1)),
        (21, None, None),
        (31, None, Some(0)),
    ] {
        let now = start + Duration::from_secs(seconds);
        watch.failed_outbound = failed;
        watch.note([1, 1], now);
        assert_eq!(watch.wanted(now), wanted, "at {seconds} s");
    }
}
