//! The pins thread keeps `gateway_macs` in the kernel's neighbour table, as permanent entries.
//!
//! Under `routed` the uplinks, BFD and often the nodes' own links leave by that table, and the kernel
//! believes any ARP. Changing it may wait for a lock that any program on the machine can hold, which
//! no other thread has time for. Our entries are marked, so an operator's are left alone, and those
//! of a process that crashed are removed by the next.

use std::{
    io,
    net::IpAddr,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use node::observe::Stats;
use socket2::{Domain, Socket, Type};
use tracing::error;
use wire::Mac;

use crate::{
    netlink::{self, ask, attributes, put_attribute},
    reactor::{Mailbox, Reactor},
    spawn, sys,
};

/// The kernel forgets the entries of an interface that is set down, however briefly.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A node learns its pins from the cluster, which it may reach only through those of its last process.
/// But they may be wrong by now.
const INHERITED_FOR: Duration = Duration::from_secs(20);
/// The attribute that says who has made an entry, and a number that no routing daemon has registered.
const MARK: (u16, &[u8]) = (12, &[179]);
/// The length of `ndmsg`.
const NEIGHBOUR: usize = 12;

pub(crate) type Pins = Vec<(IpAddr, Mac)>;

/// Whether the kernel lacks some of the present pins.
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

/// Adds what the workers cannot know.
pub(crate) fn with_failure(mut stats: Stats) -> Stats {
    stats.has_unpinned_gateways = HAS_FAILED.load(Ordering::Relaxed);
    stats
}

/// Returns where to send all the pins of the interface with this name, whenever they change.
pub(crate) fn start(interface: String) -> io::Result<Mailbox<Pins>> {
    let mut reactor = Reactor::<Pins>::new("pins")?;
    let mailbox = reactor.mailbox();
    spawn("pins", move || {
        let (mut inbox, mut pins) = (Vec::new(), Pins::new());
        let mut next = Some(Instant::now() + INHERITED_FOR);
        loop {
            while inbox.is_empty() && next.is_none_or(|at| Instant::now() < at) {
                reactor.wait(next, &mut inbox)?;
            }
            pins = inbox.drain(..).next_back().unwrap_or(pins);
            let outcome = index_of(&interface).and_then(|index| set(index, &pins));
            next = needs_check(&pins, &outcome).then(|| Instant::now() + CHECK_INTERVAL);
            let failure = outcome.err().filter(|_| !pins.is_empty());
            let had_failed = HAS_FAILED.swap(failure.is_some(), Ordering::Relaxed);
            if let Some(error) = failure.filter(|_| !had_failed) {
                error!(
                    "cannot pin the gateways in the kernel, so forged ARP can end the uplinks: {error}; \
                     give the node CAP_NET_ADMIN as docs/routed.md shows, or add them with `ip neighbour replace ... nud permanent`"
                );
            }
        }
    })?;
    Ok(mailbox)
}

/// An interface that is deleted and created again gets another.
fn index_of(interface: &str) -> io::Result<i32> {
    Ok(sys::interface(&Socket::new(Domain::IPV4, Type::DGRAM, None)?, interface)?.index)
}

/// A pin that could not be removed may be a wrong one, and the kernel would keep it for ever.
fn needs_check(pins: &Pins, outcome: &io::Result<()>) -> bool {
    !pins.is_empty() || outcome.is_err()
}

/// Makes these, and no others, our entries on an interface.
fn set(interface: i32, pins: &[(IpAddr, Mac)]) -> io::Result<()> {
    let socket = netlink::open()?;
    let mut missing = Vec::from(pins);
    for entry in ask(
        &socket,
        libc::RTM_GETNEIGH,
        libc::NLM_F_DUMP,
        &[0; NEIGHBOUR],
    )? {
        let Some((address, mac, is_ours)) = permanent(&entry, interface) else {
            continue;
        };
        if is_ours && !pins.contains(&(address, mac)) {
            let entry = encode(interface, address, mac);
            ask(&socket, libc::RTM_DELNEIGH, libc::NLM_F_ACK, &entry)?;
        } else {
            missing.retain(|&(pinned, _)| pinned != address);
        }
    }
    let flags = libc::NLM_F_ACK | libc::NLM_F_CREATE | libc::NLM_F_REPLACE;
    for (address, mac) in missing {
        ask(
            &socket,
            libc::RTM_NEWNEIGH,
            flags,
            &encode(interface, address, mac),
        )?;
    }
    Ok(())
}

fn encode(interface: i32, address: IpAddr, mac: Mac) -> Vec<u8> {
    let (family, address) = match address {
        IpAddr::V4(it) => (libc::AF_INET, it.octets().to_vec()),
        IpAddr::V6(it) => (libc::AF_INET6, it.octets().to_vec()),
    };
    let mut entry = vec![family as u8, 0, 0, 0];
    entry.extend(interface.to_ne_bytes());
    entry.extend(
        [libc::NUD_PERMANENT, 0]
            .map(u16::to_ne_bytes)
            .as_flattened(),
    );
    for (kind, value) in [
        (libc::NDA_DST, &address[..]),
        (libc::NDA_LLADDR, &mac.0),
        MARK,
    ] {
        put_attribute(&mut entry, kind, value);
    }
    entry
}

/// The address and MAC of a permanent entry of this interface, and whether it is ours.
fn permanent(entry: &[u8], interface: i32) -> Option<(IpAddr, Mac, bool)> {
    let (head, rest) = entry.split_at_checked(NEIGHBOUR)?;
    if head[4..8] != interface.to_ne_bytes() || head[8..10] != libc::NUD_PERMANENT.to_ne_bytes() {
        return None;
    }
    let (mut address, mut mac, mut is_ours) = (None, None, false);
    for attribute in attributes(rest) {
        match attribute {
            (libc::NDA_DST, value) => {
                let ipv4 = <[u8; 4]>::try_from(value).map(IpAddr::from);
                address = ipv4.or(<[u8; 16]>::try_from(value).map(IpAddr::from)).ok();
            }
            (libc::NDA_LLADDR, value) => mac = value.try_into().ok().map(Mac),
            other => is_ours |= other == MARK,
        }
    }
    Some((address?, mac?, is_ours))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::packets::tests::{ip, run_in_namespace, send, veth};

    /// The last bytes of the MACs in the kernel's table, in rising order.
    fn table() -> Vec<String> {
        let shown = Command::new("ip")
            .args(["neighbour", "show", "dev", "vb"])
            .output();
        let shown = String::from_utf8(shown.unwrap().stdout).unwrap();
        let macs = shown.lines().filter_map(|it| it.split_once("lladdr "));
        let mut macs = Vec::from_iter(macs.map(|(_, it)| it[15..17].to_owned()));
        macs.sort();
        macs
    }

    #[test]
    fn the_kernel_believes_no_forged_arp_for_a_pinned_gateway() {
        if run_in_namespace("believes_no_forged_arp") {
            return;
        }
        let (mut stranger, [node, _]) = veth();
        ip("address add 192.0.2.2/24 dev vb");
        ip("neighbour add 192.0.2.1 lladdr 04:04:04:04:04:04 dev vb nud stale");
        ip("neighbour add 192.0.2.9 lladdr 08:08:08:08:08:08 dev vb");
        let pins =
            ["192.0.2.1", "fe80::1", "192.0.2.9"].map(|it| (it.parse().unwrap(), Mac([4; 6])));
        set(node.index(), &pins).unwrap();

        let claim = [6, 6, 6, 6, 6, 6, 192, 0, 2, 1];
        let arp: [&[u8]; 6] = [
            &[0; 10],
            &node.mac(),
            &[6; 6],
            &[8, 6, 0, 1, 8, 0, 6, 4, 0, 2],
            &claim,
            &claim,
        ];
        let (head, payload) = (arp.concat().into(), Default::default());
        send(&mut stranger, [wire::Frame { head, payload }].into_iter());
        assert_eq!(table(), ["04", "04", "08"]);

        set(node.index(), &[(pins[0].0, Mac([2; 6]))]).unwrap();
        assert_eq!(table(), ["02", "08"]);
        set(node.index(), &[]).unwrap();
        assert_eq!(table(), ["08"]);
    }

    #[test]
    fn a_failure_to_remove_the_last_pin_is_not_the_last_attempt() {
        let failure = Err(io::ErrorKind::OutOfMemory.into());
        assert!(needs_check(&Pins::new(), &failure));
        assert!(!needs_check(&Pins::new(), &Ok(())));
    }

    #[test]
    fn a_node_whose_kernel_refuses_its_pins_says_so_until_it_needs_none() {
        if run_in_namespace("whose_kernel_refuses_its_pins") {
            return;
        }
        let mailbox = start("missing".to_owned()).unwrap();
        for pins in [vec![([192, 0, 2, 1].into(), Mac([4; 6]))], Vec::new()] {
            let (is_refused, give_up_at) = (!pins.is_empty(), Instant::now() + INHERITED_FOR);
            mailbox.send(pins);
            while with_failure(Stats::default()).has_unpinned_gateways != is_refused {
                assert!(Instant::now() < give_up_at);
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }

    #[test]
    fn a_node_that_starts_keeps_the_pins_of_its_last_process_until_it_knows_better() {
        if run_in_namespace("keeps_the_pins_of_its_last_process") {
            return;
        }
        let (_stranger, [node, _]) = veth();
        let router = IpAddr::from([192, 0, 2, 1]);
        set(node.index(), &[(router, Mac([4; 6]))]).unwrap();
        let mailbox = start("vb".to_owned()).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        assert_eq!(table(), ["04"]);
        mailbox.send(vec![(router, Mac([2; 6]))]);
        let give_up_at = Instant::now() + INHERITED_FOR / 2;
        while table() != ["02"] {
            assert!(Instant::now() < give_up_at);
        }
    }
}
