//! Whether the kernel forwards. If so, it sends every packet for the service address back to the router.
//!
//! The kernel is asked by netlink, because the systemd unit hides /proc/sys.

use std::io;
use std::net::IpAddr;

use super::check::{Check, Outcome};
use crate::netlink::{self, Link, ask, find, put_attribute};

/// From `linux/netconf.h`.
const NETCONFA_IFINDEX: u16 = 1;
const NETCONFA_FORWARDING: u16 = 2;
const ALL_INTERFACES: i32 = -1;
/// From `linux/if_link.h` and `linux/ipv6.h`.
const IFLA_INET6_CONF: u16 = 2;
const DEVCONF_FORCE_FORWARDING: usize = 59;
/// The length of `netconfmsg`, with padding.
const NETCONF_HEAD: usize = 4;

/// What is wrong or unknown on the `interface` with this `index`, in the IP versions of the service `addresses`.
pub(super) fn examine(node: &str, interface: &str, index: i32, addresses: &[IpAddr]) -> Vec<Check> {
    let settings = addresses.iter().flat_map(|address| match address {
        IpAddr::V4(_) => vec![(
            format!("net/ipv4/conf/{interface}/forwarding"),
            forwards(libc::AF_INET, index),
        )],
        // An interface's own `forwarding` does not decide it. Since Linux 6.17, `force_forwarding` can.
        IpAddr::V6(_) => vec![
            (
                "net/ipv6/conf/all/forwarding".to_owned(),
                forwards(libc::AF_INET6, ALL_INTERFACES),
            ),
            (
                format!("net/ipv6/conf/{interface}/force_forwarding"),
                is_forced(index),
            ),
        ],
    });
    let check = |(setting, is_on): (String, io::Result<bool>)| {
        let (outcome, text) = match is_on {
            Ok(false) => return None,
            Ok(true) => (
                Outcome::Failed,
                format!(
                    "its kernel forwards what comes in on {interface}, so peers' packets are doubled; run `sysctl {setting}=0`"
                ),
            ),
            Err(error) => (
                Outcome::Unproven,
                format!(
                    "its kernel does not say whether it forwards ({error}); `sysctl {setting}` must show 0"
                ),
            ),
        };
        Some(Check::new(node, outcome, text))
    };
    settings.filter_map(check).collect()
}

fn forwards(family: i32, index: i32) -> io::Result<bool> {
    let mut request = vec![family as u8, 0, 0, 0];
    put_attribute(&mut request, NETCONFA_IFINDEX, &index.to_ne_bytes());
    let answer = ask(
        &netlink::open()?,
        libc::RTM_GETNETCONF,
        libc::NLM_F_ACK,
        &request,
    )?
    .concat();
    let value = (answer.get(NETCONF_HEAD..)).and_then(|it| find(it, NETCONFA_FORWARDING));
    Ok(value.ok_or(io::ErrorKind::InvalidData)? != [0; 4])
}

/// An older kernel has no such setting, and an interface without IPv6 has none at all.
fn is_forced(index: i32) -> io::Result<bool> {
    let link = Link::read(&netlink::open()?, index)?;
    let path = [libc::IFLA_AF_SPEC, libc::AF_INET6 as u16, IFLA_INET6_CONF];
    let settings = link.get(&path).unwrap_or_default();
    Ok((settings.chunks(4).nth(DEVCONF_FORCE_FORWARDING)).is_some_and(|it| it != [0; 4]))
}

#[test]
fn a_kernel_that_does_not_answer_proves_nothing() {
    let checks = examine("n0", "gone", i32::MAX, &[[192, 0, 2, 1].into()]);
    assert!(checks.iter().map(|it| it.result).eq([Outcome::Unproven]));
}
