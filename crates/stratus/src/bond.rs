//! Whether the peer interface lies on a bond that rewrites source MACs. Nodes know each other's frames by those.

use crate::netlink::{self, Link};

/// From `linux/if_link.h` and `linux/if_bonding.h`.
const IFLA_BOND_MODE: u16 = 1;
const REWRITING_MODES: [(u8, &str); 2] = [(5, "balance-tlb"), (6, "balance-alb")];

/// What is wrong with the `interface` of this `index`, and what to do. None if nothing is known to be.
pub(crate) fn fault(interface: &str, index: i32) -> Option<String> {
    let kernel = netlink::open().ok()?;
    let mode = rewriting_mode(index, |it| Link::read(&kernel, it).ok())?;
    Some(format!(
        "{interface} sends through a bond in mode {mode}, which rewrites source MACs, so peers' packets are lost; use active-backup or 802.3ad"
    ))
}

/// It looks through VLANs.
fn rewriting_mode(index: i32, read: impl Fn(i32) -> Option<Link>) -> Option<&'static str> {
    let link = read(index)?;
    match link.get(&[libc::IFLA_LINKINFO, libc::IFLA_INFO_KIND])? {
        b"bond\0" => {
            let mode = link.get(&[libc::IFLA_LINKINFO, libc::IFLA_INFO_DATA, IFLA_BOND_MODE])?;
            let found = REWRITING_MODES.iter().find(|it| mode == [it.0]);
            found.map(|it| it.1)
        }
        // An index of another namespace would name some other interface here.
        b"vlan\0" if link.get(&[libc::IFLA_LINK_NETNSID]).is_none() => {
            let parent = link.get(&[libc::IFLA_LINK])?.try_into().ok()?;
            rewriting_mode(i32::from_ne_bytes(parent), read)
        }
        _ => None,
    }
}

#[test]
fn bug_1883_the_two_modes_that_rewrite_macs_are_found_also_under_a_vlan() {
    let attribute = |kind, value: &[u8]| {
        let mut bytes = Vec::new();
        netlink::put_attribute(&mut bytes, kind, value);
        bytes
    };
    // A bond's index is its mode, and the VLAN on it has ten more.
    let read = |index: i32| {
        let kind = if index < 10 { b"bond\0" } else { b"vlan\0" };
        let data = attribute(
            libc::IFLA_INFO_DATA,
            &attribute(IFLA_BOND_MODE, &[index as u8]),
        );
        let info = [attribute(libc::IFLA_INFO_KIND, kind), data].concat();
        let parent = attribute(libc::IFLA_LINK, &(index - 10).to_ne_bytes());
        Link::new([vec![0; 16], parent, attribute(libc::IFLA_LINKINFO, &info)].concat())
    };
    let (tlb, alb) = (Some("balance-tlb"), Some("balance-alb"));
    assert_eq!(
        [1, 4, 5, 6, 14, 16].map(|it| rewriting_mode(it, read)),
        [None, None, tlb, alb, None, alb]
    );
}
