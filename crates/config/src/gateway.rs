//! Pinning a gateway's MAC against forged ARP and neighbour discovery.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::check::Checked;
use crate::file::File;

pub(crate) fn macs(file: &File) -> Checked<BTreeMap<IpAddr, [u8; 6]>> {
    let lists = file.node.iter().map(|node| &node.gateways);
    let lists = lists.chain([&file.steering.gateways]).flatten();
    let gateways: Vec<IpAddr> = lists.flat_map(|list| list.iter().copied()).collect();
    let mut pinned = BTreeMap::new();
    for (address, mac) in &file.steering.gateway_macs {
        let gateway = address.parse().ok().filter(|it| gateways.contains(it));
        let remedy = "name one of the `gateways`, of [steering] or of a node";
        let gateway = gateway.ok_or_else(|| address.mistake("this is not a gateway", remedy))?;
        let (problem, remedy) = (
            "this is not a unicast MAC",
            "write it like 02:00:5e:00:53:01",
        );
        pinned.insert(
            gateway,
            parse(mac).ok_or_else(|| mac.mistake(problem, remedy))?,
        );
    }
    Ok(pinned)
}

fn parse(text: &str) -> Option<[u8; 6]> {
    let octets = text.split(':').map(|it| u8::from_str_radix(it, 16).ok());
    let mac: [u8; 6] = octets.collect::<Option<Vec<u8>>>()?.try_into().ok()?;
    (mac[0] & 1 == 0 && mac != [0; 6]).then_some(mac)
}
