//! The thread that reads the NIC's carrier and speed, and joins its multicast groups.
//!
//! Each of those may wait for a lock which any program on the machine can hold, so no worker does them.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, Ipv6Addr},
    num::NonZeroU32,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use node::TICK;
use socket2::{Domain, Socket, Type};
use tracing::warn;

use crate::{
    bond,
    netlink::{self, Link},
    spawn, sys,
};

/// The speed is read once a second.
const TICKS_PER_READING: usize = 20;

pub(super) struct Watcher {
    interface: String,
    /// IFF_RUNNING follows a NIC's carrier no sooner than a second after the machine's last link event.
    has_carrier: AtomicBool,
    groups: Mutex<BTreeSet<Ipv6Addr>>,
}

/// The kernel is a member of `groups` for as long as the socket is open. It programs the NIC's filter, and answers MLD queries.
struct Membership {
    index: i32,
    groups: BTreeSet<Ipv6Addr>,
    _socket: Option<Socket>,
}

impl Watcher {
    pub(super) fn new(interface: &str) -> Watcher {
        Watcher {
            interface: interface.to_owned(),
            has_carrier: AtomicBool::new(true),
            groups: Mutex::default(),
        }
    }

    /// True unless the kernel has said otherwise.
    pub(super) fn has_carrier(&self) -> bool {
        self.has_carrier.load(Ordering::Relaxed)
    }

    /// Every node joins the groups of all VIPs (RFC 4861 section 7.2.1), so that a failover waits for no switch.
    pub(super) fn listen_for(&self, addresses: &[IpAddr]) {
        let groups = addresses.iter().filter_map(|address| match *address {
            IpAddr::V4(_) => None,
            IpAddr::V6(address) => Some(wire::solicited_node(address)),
        });
        *self.groups.lock().unwrap() = groups.collect();
    }

    /// Calls `tell` whenever the speed that the interface states has changed.
    pub(super) fn start(
        self: Arc<Self>,
        tell: impl Fn(Option<NonZeroU32>) + Send + 'static,
    ) -> io::Result<()> {
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
        // A sandbox may forbid netlink. IFF_RUNNING is then all that is known.
        let kernel = netlink::open().ok();
        spawn("nic", move || {
            let (mut told, mut membership) = (None, None);
            for tick in (0..TICKS_PER_READING).cycle() {
                let index = sys::interface(&socket, &self.interface)
                    .ok()
                    .map(|it| it.index);
                let link = (kernel.as_ref().zip(index))
                    .and_then(|(kernel, it)| Link::read(kernel, it).ok());
                (self.has_carrier).store(link.is_none_or(|it| it.has_carrier()), Ordering::Relaxed);
                self.follow(index, &mut membership);
                if tick == 0 {
                    let mbit_s = sys::link_speed(&socket, &self.interface);
                    if std::mem::replace(&mut told, mbit_s) != mbit_s {
                        tell(mbit_s);
                    }
                }
                std::thread::sleep(TICK);
            }
            Ok(())
        })
    }

    /// Takes up an interface that is new, or other groups.
    fn follow(&self, index: Option<i32>, membership: &mut Option<Membership>) {
        let groups = self.groups.lock().unwrap().clone();
        let old = membership.take_if(|it| Some(it.index) != index || it.groups != groups);
        let old_index = old.map(|it| it.index);
        let Some(index) = index.filter(|_| membership.is_none()) else {
            return;
        };
        if old_index != Some(index)
            && let Some(fault) = bond::fault(&self.interface, index)
        {
            warn!("{fault}");
        }
        let socket = (!groups.is_empty())
            .then(|| join(index, &groups))
            .transpose();
        let socket = socket.inspect_err(|error| {
            let name = &self.interface;
            warn!(%error, "cannot join IPv6 multicast groups on {name}, so a switch with MLD snooping may hide the ingress addresses");
        });
        *membership = Some(Membership {
            index,
            groups,
            _socket: socket.unwrap_or_default(),
        });
    }
}

fn join(index: i32, groups: &BTreeSet<Ipv6Addr>) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV6, Type::DGRAM, None)?;
    (groups.iter()).try_for_each(|group| socket.join_multicast_v6(group, index as u32))?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packets::tests::{ip, run_in_namespace};

    #[test]
    fn bug_1886_the_groups_of_the_vips_are_joined_also_on_a_replaced_interface() {
        if run_in_namespace("bug_1886") {
            return;
        }
        let (watcher, mut membership) = (Watcher::new("va"), None);
        let is_member = |end: &str| {
            let all = std::fs::read_to_string("/proc/thread-self/net/igmp6").unwrap();
            all.contains(&format!("ff0200000000000000000001ff{end}"))
        };
        for _ in 0..2 {
            ip("link add va index 77 up type veth peer name vb");
            for (vip, joined, left) in [
                ("2001:db8::1", "000001", "120002"),
                ("2001:db8::12:2", "120002", "000001"),
            ] {
                watcher.listen_for(&[[192, 0, 2, 1].into(), vip.parse().unwrap()]);
                watcher.follow(Some(77), &mut membership);
                assert!(is_member(joined) && !is_member(left));
            }
            ip("link delete va");
            watcher.follow(None, &mut membership);
        }
    }

    #[test]
    fn bug_1887_netlink_tells_whether_an_interface_has_a_carrier() {
        if run_in_namespace("bug_1887") {
            return;
        }
        ip("link add va index 77 up type veth peer name vb");
        for (state, has_carrier) in [("up", true), ("down", false)] {
            ip(&format!("link set vb {state}"));
            let link = Link::read(&netlink::open().unwrap(), 77).unwrap();
            assert_eq!(link.has_carrier(), has_carrier);
        }
    }
}
