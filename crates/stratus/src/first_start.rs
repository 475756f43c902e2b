//! Keeps a new cluster from forming while another serves its addresses.
//!
//! A new cluster needs all its nodes, so it is enough that the one waits on which it was created. A cluster
//! that has formed once never looks again, or any host could keep it down after a loss of power.

use std::{
    io::Read,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use cluster::{ClusterId, DiskFile, Member};
use config::{Config, Mode};
use socket2::{Domain, Protocol, Socket, Type};

use crate::{doctor::Segment, handle::Handle, sys, threads::control::Letter};

const PINGS: u32 = 5;
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The other cluster is silent during a failover, which takes less than the hold time that `routed` needs.
const LEAST_SILENCE: Duration = Duration::from_secs(10);

/// Call it before the member runs.
pub(crate) fn guard(
    handle: &Handle,
    cluster: ClusterId,
    saved: Option<&[u8]>,
    interface: &str,
) -> anyhow::Result<()> {
    let record = saved.and_then(|it| DiskFile::decode(it).ok());
    let is_due = |it: &DiskFile| it.cluster() == Some(cluster) && it.is_unused() && it.speaks();
    let Some(record) = record.filter(is_due) else {
        return Ok(());
    };
    let config = Config::shared(&record.settings().text)?;
    let find = served_address(&config, interface);
    let control = handle.control.clone();
    let hold = |it: &mut Member, _| it.set_obstacle(Some("is forming the cluster".into()));
    control.send(Letter::Call(Box::new(hold)));
    let watch = move || {
        let mut last_heard = None;
        loop {
            last_heard = find().map(|it| (it, Instant::now())).or(last_heard);
            let recent = last_heard.filter(|(_, at)| at.elapsed() < LEAST_SILENCE);
            let obstacle = recent.map(|(address, _)| {
                format!(
                    "waits, as another cluster serves {address}, whose sessions this new one would end; \
                     stop that cluster, or to take its sessions over, create this one again with --shadow"
                )
            });
            let (tell, has_formed) = std::sync::mpsc::channel();
            control.send(Letter::Call(Box::new(move |member: &mut Member, now| {
                let has_formed = member.status(now).has_majority;
                member.set_obstacle(obstacle.filter(|_| !has_formed));
                _ = tell.send(has_formed);
            })));
            if has_formed.recv() != Ok(false) {
                return;
            }
            std::thread::sleep(PING_INTERVAL);
        }
    };
    std::thread::Builder::new()
        .name("first".into())
        .spawn(watch)?;
    Ok(())
}

/// A function that takes about half a second to find one of these addresses that somebody serves.
pub(crate) fn served_address(
    config: &Config,
    interface: &str,
) -> impl Fn() -> Option<IpAddr> + use<> {
    let (vips, addresses) = (config.vips(), config.router.addresses.clone());
    let (mode, interface) = (config.steering.mode, interface.to_owned());
    move || match mode {
        Mode::Routed => first_to_answer(&addresses),
        _ => Some(Segment::open(&interface).ok()?.hear_announcement(&vips)?.0),
    }
}

/// Under `routed` steering nothing is announced on the segment, but the kernel has a route to whoever serves.
fn first_to_answer(addresses: &[IpAddr]) -> Option<IpAddr> {
    (addresses.iter().copied()).find(|&it| answers_pings(it).unwrap_or(false))
}

fn answers_pings(address: IpAddr) -> std::io::Result<bool> {
    let (domain, protocol, echo, reply) = match address {
        IpAddr::V4(_) => (Domain::IPV4, Protocol::ICMPV4, 8, 0),
        IpAddr::V6(_) => (Domain::IPV6, Protocol::ICMPV6, 128, 129),
    };
    let socket = Socket::new(domain, Type::RAW.nonblocking(), Some(protocol))?;
    socket.connect(&SocketAddr::new(address, 0).into())?;
    // The identifier and the sequence number cancel out in the checksum. That of ICMPv6 is the kernel's to write.
    let [high, low]: [u8; 2] = rand::random();
    let ping = [echo, 0, !echo, 0xff, high, low, !high, !low];
    let mut buffer = [0; 128];
    for _ in 0..PINGS {
        _ = socket.send(&ping);
        let end = Instant::now() + PING_INTERVAL;
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            let Ok(len) = (&socket).read(&mut buffer) else {
                _ = sys::wait_readable(&socket, left);
                continue;
            };
            let answer = buffer[..len].last_chunk::<8>();
            if answer.is_some_and(|it| it[0] == reply && it[4..] == ping[4..]) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
