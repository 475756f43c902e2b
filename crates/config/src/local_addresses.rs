//! Further service addresses, such as those of the reflectors that a cluster replaces.
//!
//! Each peer has one of our addresses, so a connection is still known by the peer's end and our port.
//! Further addresses follow the router's own through the network, and are never probed or moved by themselves.

use std::net::IpAddr;

use crate::check::{Checked, one_of_each_family, require};
use crate::{Node, Router, file};

/// Each costs the packet filter a comparison for every packet.
const MOST_FURTHER: usize = 8;

/// All the service addresses that a file has so far: the router's, and then the further ones.
pub(crate) struct ServiceAddresses<'a> {
    pub(crate) all: Vec<IpAddr>,
    router: &'a Router,
    /// Those of the nodes, their gateways and the other VIPs.
    taken: Vec<IpAddr>,
}

impl<'a> ServiceAddresses<'a> {
    pub(crate) fn new(router: &'a Router, nodes: &[Node], vips: &[IpAddr]) -> Self {
        let of_node = |node: &Node| {
            let own = node
                .address
                .literal_ip()
                .into_iter()
                .chain(node.second_address.map(|it| it.ip()));
            Vec::from_iter(
                own.chain([node.api.ip()])
                    .chain(node.gateways.iter().copied()),
            )
        };
        let taken = nodes
            .iter()
            .flat_map(of_node)
            .chain(vips.iter().copied())
            .collect();
        ServiceAddresses {
            all: router.addresses.clone(),
            router,
            taken,
        }
    }

    /// Ours towards a group's peers, for each IP version in which the router has one.
    pub(crate) fn of_group(&mut self, group: &file::Group) -> Checked<Vec<IpAddr>> {
        let mut ours = self.router.addresses.clone();
        let Some(written) = &group.local_addresses else {
            return Ok(ours);
        };
        for address in one_of_each_family(written)? {
            let problem = format!(
                "{address} is no host's address, or that of a node, a gateway or an entry of `doors`"
            );
            let is_free = bgp::is_host(address) && !self.taken.contains(&address);
            require(
                is_free,
                written,
                &problem,
                "give the address that these peers connect to",
            )?;
            let own = ours.iter_mut().find(|it| it.is_ipv4() == address.is_ipv4());
            *own.ok_or_else(|| {
                let problem = format!("the router has no address in the IP version of {address}");
                written.mistake(problem, "add one to `addresses` in [router]")
            })? = address;
            if !self.all.contains(&address) {
                self.all.push(address);
            }
        }
        let further = &mut self.all[self.router.addresses.len()..];
        further.sort();
        let problem = format!("there are more than {MOST_FURTHER} `local_addresses` in all");
        require(
            further.len() <= MOST_FURTHER,
            written,
            &problem,
            "let some groups share one",
        )?;
        Ok(ours)
    }
}
