//! Attributes by their type code, whether we understand them or not: for filters and for operators.

use super::{
    Attributes,
    wire::{self, Raw, code},
};
use crate::Family;

const CONNECTOR: u8 = 20;
const PE_DISTINGUISHER_LABELS: u8 = 27;
const D_PATH: u8 = 36;
const BFD_DISCRIMINATOR: u8 = 38;

/// The attributes that describe labels, tunnels and VPNs inside one network. They mean nothing in
/// another, and are stopped at its border, unless the route's family [needs](Family::needs_attribute) them.
pub const INTERNAL_ATTRIBUTES: [u8; 10] = [
    CONNECTOR, // RFC 6037
    code::PMSI_TUNNEL,
    code::TUNNEL_ENCAPSULATION,
    PE_DISTINGUISHER_LABELS, // RFC 6514
    D_PATH,
    37,                // Service Function Path (RFC 9015)
    BFD_DISCRIMINATOR, // RFC 9026
    code::PREFIX_SID,
    41, // BIER (RFC 9793)
    code::ATTR_SET,
];

/// The type and subtype of the extended communities of which the same is true: Encapsulation
/// (RFC 9012 section 11) and Origin Validation State (RFC 8097 section 2).
const INTERNAL_COMMUNITIES: [u64; 2] = [ENCAPSULATION, 0x4300];
const ENCAPSULATION: u64 = 0x030c;
/// These count as internal too, because GoBGP 3.10 crashes on them.
const EXPERIMENTAL_COMMUNITIES: [u64; 3] = [0x800b, 0x810b, 0x820b];

impl Family {
    /// Whether its routes say with this one of the [`INTERNAL_ATTRIBUTES`] how to forward, or where a
    /// VPN's route has been. An eBGP session in such a family extends the service, and is no border for it.
    pub fn needs_attribute(self, attribute: u8) -> bool {
        use Family::*;
        let is_mvpn = matches!(self, Ipv4Mvpn | Ipv6Mvpn);
        match attribute {
            code::TUNNEL_ENCAPSULATION if matches!(self, Ipv4SrPolicy | Ipv6SrPolicy) => true,
            code::TUNNEL_ENCAPSULATION | code::PREFIX_SID => {
                is_mvpn || matches!(self, Vpnv4 | Vpnv6 | Evpn)
            }
            code::PMSI_TUNNEL => is_mvpn || matches!(self, Evpn | Vpls),
            PE_DISTINGUISHER_LABELS | BFD_DISCRIMINATOR => is_mvpn,
            D_PATH => matches!(self, Vpnv4 | Vpnv6 | Evpn),
            CONNECTOR | code::ATTR_SET => matches!(self, Vpnv4 | Vpnv6),
            _ => false,
        }
    }
}

/// The flags and type of the list of dropped attributes. It sorts last, and no real attribute that
/// is kept has these flags.
const DROPPED: (u8, u8) = (0, u8::MAX);

/// Ends a canonical set with the types and lengths of attributes that came with it and were dropped.
pub(crate) fn write_dropped(out: &mut Vec<u8>, dropped: &[[u8; 3]]) {
    let ((flags, code), value) = (DROPPED, dropped.as_flattened());
    if !value.is_empty() {
        Raw { flags, code, value }.write(out);
    }
}

fn lists_dropped(raw: &Raw<'_>) -> bool {
    (raw.flags & !wire::EXTENDED_LENGTH, raw.code) == DROPPED
}

/// An attribute that is passed on as it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherAttribute<'a> {
    /// Its type code.
    pub code: u8,
    /// Its name, if we know it.
    pub name: Option<&'static str>,
    /// Its flags.
    pub flags: u8,
    /// Its value.
    pub value: &'a [u8],
}

/// Whether a route is still a route, and still safe from loops, without the attribute of this type.
pub fn is_removable(code: u8) -> bool {
    use code::*;
    let describes_routes = matches!(code, MP_REACH | MP_UNREACH | AS4_PATH | AS4_AGGREGATOR);
    let is_needed = matches!(code, ORIGIN | AS_PATH | NEXT_HOP | LOCAL_PREF);
    !(describes_routes || is_needed || matches!(code, ORIGINATOR_ID | CLUSTER_LIST))
}

/// Whether a route can have an attribute of this type. The others carry routes and their next hops.
pub fn is_of_a_route(code: u8) -> bool {
    !matches!(code, code::NEXT_HOP | code::MP_REACH | code::MP_UNREACH)
}

impl Attributes {
    fn kept_others(&self) -> impl Iterator<Item = Raw<'_>> {
        wire::each(&self.others).filter(|raw| !lists_dropped(raw))
    }

    fn dropped_list(&self) -> &[[u8; 3]] {
        let list = wire::each(&self.others).find(lists_dropped);
        list.map_or(&[], |raw| raw.value.as_chunks().0)
    }

    /// The type and length of each attribute that the peer sent, and the decoder dropped. Only a set
    /// from [`Update::received`](crate::Update::received) has any.
    pub fn dropped(&self) -> impl Iterator<Item = (u8, usize)> {
        let read = |&[code, high, low]: &[u8; 3]| (code, u16::from_be_bytes([high, low]).into());
        self.dropped_list().iter().map(read)
    }

    /// Parts a canonical set into what may be passed on, and the type and length of each dropped attribute.
    pub fn split_dropped(received: &[u8]) -> (&[u8], &[u8]) {
        let others = super::AttrView::new(received).map_or(&[][..], |it| it.others);
        match wire::each(others).find(lists_dropped).map(|it| it.value) {
            Some(list) => (
                &received[..received.len() - list.len() - wire::header_len(list.len())],
                list,
            ),
            None => (received, &[]),
        }
    }

    /// Undoes [`Attributes::split_dropped`].
    pub fn join_dropped<'a>(kept: &'a [u8], dropped: &[u8]) -> std::borrow::Cow<'a, [u8]> {
        let mut received = std::borrow::Cow::Borrowed(kept);
        if !dropped.is_empty() {
            write_dropped(received.to_mut(), dropped.as_chunks().0);
        }
        received
    }

    /// Leaves only what may be passed on.
    pub fn forget_dropped(&mut self) {
        let len = size_of_val(self.dropped_list());
        if len > 0 {
            (self.others).truncate(self.others.len() - len - wire::header_len(len));
        }
    }

    /// The attributes that have no field of their own.
    pub fn other_attributes(&self) -> impl Iterator<Item = OtherAttribute<'_>> {
        self.kept_others().map(|raw| OtherAttribute {
            code: raw.code,
            name: crate::update::name_of(raw.code),
            flags: raw.flags,
            value: raw.value,
        })
    }

    /// The type of each attribute but the next hop, and the length of its value.
    pub fn lengths(&self) -> impl Iterator<Item = (u8, usize)> {
        let always = [(code::ORIGIN, 1), (code::AS_PATH, self.as_path.wire_len())];
        let unless_empty = [
            (code::MED, self.med.map_or(0, |_| 4)),
            (code::LOCAL_PREF, self.local_pref.map_or(0, |_| 4)),
            (code::COMMUNITIES, 4 * self.communities.len()),
            (code::ORIGINATOR_ID, self.originator_id.map_or(0, |_| 4)),
            (code::CLUSTER_LIST, 4 * self.cluster_list.len()),
            (
                code::EXTENDED_COMMUNITIES,
                8 * self.extended_communities.len(),
            ),
            (code::LARGE_COMMUNITIES, 12 * self.large_communities.len()),
        ];
        let present = unless_empty.into_iter().filter(|&(_, len)| len > 0);
        let others = self.kept_others().map(|raw| (raw.code, raw.value.len()));
        always.into_iter().chain(present).chain(others)
    }

    /// Takes out the attributes of these types, which must be [removable](is_removable).
    pub fn remove(&mut self, codes: &[u8]) {
        for &code in codes {
            match code {
                code::MED => self.med = None,
                code::COMMUNITIES => self.communities.clear(),
                code::EXTENDED_COMMUNITIES => self.extended_communities.clear(),
                code::LARGE_COMMUNITIES => self.large_communities.clear(),
                _ => continue,
            }
            self.partial &= !(1 << code);
        }
        if self.others.is_empty() {
            return;
        }
        let goes = |code: &u8| codes.contains(code);
        if self.kept_others().any(|raw| goes(&raw.code)) || self.dropped().any(|it| goes(&it.0)) {
            let mut others = Vec::new();
            let kept = self.kept_others().filter(|raw| !goes(&raw.code));
            kept.for_each(|raw| raw.write(&mut others));
            let dropped = self.dropped_list().iter().filter(|it| !goes(&it[0]));
            write_dropped(&mut others, &Vec::from_iter(dropped.copied()));
            self.others = others;
        }
    }

    /// Takes out those of these [`INTERNAL_ATTRIBUTES`] that a route of `family` does not need.
    #[inline]
    pub fn remove_unless_needed(&mut self, codes: &[u8], family: Family) {
        if !self.others.is_empty() {
            let unneeded = codes.iter().filter(|&&it| !family.needs_attribute(it));
            self.remove(&Vec::from_iter(unneeded.copied()));
        }
    }

    /// Takes out the extended communities that are meant for the inside of one network, from a route of `family`.
    pub fn remove_internal_communities(&mut self, family: Family) {
        // RFC 9012 section 4.1: the community is a short form of the attribute.
        let names_tunnels = family.needs_attribute(code::TUNNEL_ENCAPSULATION);
        (self.extended_communities).retain(|value| match value >> 48 {
            ENCAPSULATION if names_tunnels => true,
            kind => {
                !INTERNAL_COMMUNITIES.contains(&kind) && !EXPERIMENTAL_COMMUNITIES.contains(&kind)
            }
        });
    }

    /// Whether it has one of the experimental extended communities on which GoBGP 3.10 crashes.
    pub fn has_experimental_community(&self) -> bool {
        (self.extended_communities.iter()).any(|it| EXPERIMENTAL_COMMUNITIES.contains(&(it >> 48)))
    }
}
