//! The tests name every route by a [`Prefix`]. One in `fd00::/16` stands for a VPN route: its next
//! 16 bits are the route distinguisher, and the rest is the IPv4 prefix. One in `fd01::/16` is the same in VPNv6.

use bgp::{
    Family, Key, Nlri, Opaque, OpaqueKey, OpaquePayload, Prefix, Route, RouteBuffer, WireRoute,
    WireRoutes, with_format,
};

use crate::{RouteWriter, ShardId};

/// The name of a prefix of up to 96 bits under a route distinguisher.
pub(crate) fn vpn(rd: u16, prefix: Prefix) -> Prefix {
    let lead = 0xfd00 + u128::from(prefix.family() == Family::Ipv6);
    let bits = lead << 112 | u128::from(rd) << 96 | prefix.bits() >> 32;
    Prefix::from_bits(Family::Ipv6, bits, 32 + prefix.len()).unwrap()
}

fn vpn_key(name: Prefix) -> Option<OpaqueKey> {
    let (inner, family) = match (name.family(), name.bits() >> 112) {
        (Family::Ipv6, 0xfd00) => (Family::Ipv4, Family::Vpnv4),
        (Family::Ipv6, 0xfd01) => (Family::Ipv6, Family::Vpnv6),
        _ => return None,
    };
    let prefix = Prefix::from_bits(inner, name.bits() << 32, name.len() - 32)?;
    let mut bytes = u64::from((name.bits() >> 96) as u16).to_be_bytes().to_vec();
    prefix.write(&mut bytes);
    OpaqueKey::new(family, &bytes)
}

pub(crate) fn key(name: Prefix) -> Key {
    vpn_key(name).map_or(name.into(), Key::from)
}

pub(crate) fn family(name: Prefix) -> Family {
    key(name).family()
}

pub(crate) fn shard_of(name: Prefix) -> ShardId {
    crate::shard_of(key(name))
}

/// The prefix that a policy sees.
pub(crate) fn prefix_in(name: Prefix) -> Prefix {
    key(name).prefix().unwrap()
}

/// A route's name, and its label if it has one.
pub(crate) fn read(route: WireRoute<'_>) -> (Nlri, Option<u32>) {
    let (key, labels) = route.describe().unwrap();
    let inner = key.prefix().unwrap();
    let prefix = match key {
        Key::Opaque(key) => vpn(u16::from_be_bytes([key.bytes()[6], key.bytes()[7]]), inner),
        _ => inner,
    };
    let path_id = route.path_id;
    (Nlri { prefix, path_id }, labels.first().copied())
}

pub(crate) fn read_all(routes: WireRoutes<'_>) -> Vec<(Nlri, Option<u32>)> {
    with_format!(routes.family(), F => routes.read::<F>().map(|(_, wire)| read(wire)).collect())
}

/// A list of one route. A unicast one ignores the label, and 0 stands for none.
pub(crate) fn list(nlri: Nlri, label: u32) -> RouteBuffer {
    let Some(key) = vpn_key(nlri.prefix) else {
        return RouteBuffer::from(&[nlri][..]);
    };
    let label = Some(label).filter(|&it| it != 0);
    let (payload, path_id) = (OpaquePayload::of_labels(label.as_slice()), nlri.path_id);
    RouteBuffer::of(&[Route::<Opaque> {
        key,
        payload,
        path_id,
    }])
}

pub(crate) fn with_wire<T>(nlri: Nlri, label: u32, take: impl FnOnce(WireRoute<'_>) -> T) -> T {
    let list = list(nlri, label);
    let routes = list.routes().unwrap();
    take(with_format!(routes.family(), F => routes.read::<F>().next().unwrap().1))
}

/// Adds an announcement, or without attributes a withdrawal.
pub(crate) fn write(
    writer: &mut RouteWriter,
    attrs: Option<&[u8]>,
    nlri: impl Into<Nlri>,
    label: u32,
) {
    with_wire(nlri.into(), label, |route| match attrs {
        Some(attrs) => writer.announce(attrs, route),
        None => writer.withdraw(route),
    });
}

/// What [`crate::AdjIn::add_copy`] takes for these `runs`, with an epoch and a time of zero.
pub(crate) fn copy_of(runs: &[u8]) -> Vec<u8> {
    let (epoch, time_s) = (0_u64.to_be_bytes(), 0_u32.to_be_bytes());
    let length = (runs.len() as u32).to_be_bytes();
    [&epoch[..], &time_s, &length, runs].concat()
}
