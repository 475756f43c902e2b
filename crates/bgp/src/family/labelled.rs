//! Prefixes with labels (RFC 8277): VPN routes (RFC 4364, RFC 4659) and labelled unicast.
//!
//! ```text
//! NLRI:    | length in bits | label: 3 ... | route distinguisher: 8, in a VPN | prefix |
//! key:     | route distinguisher | prefix length | prefix |
//! payload: | label ... |
//! ```
//!
//! All of a label but its bottom-of-stack bit is passed on as it came, since it may be part of an SRv6 SID.
//!
//! Without the Multiple Labels capability there is one label, whatever that bit says. But speakers
//! of RFC 3107 send stacks without the capability, and some repeat them in withdrawals. So an NLRI
//! whose first label lacks the bit may name either of two prefixes, and only [`AmbiguousLabels`] can say which.

use super::{Codec, Family, Field, Flaw, Framing, OwnAttribute, Spec, parts};
use crate::{
    AmbiguousLabels, MOST_LABELS, OpaquePayload, Prefix, Reader, RouteDistinguisher, Verdict,
    attributes::{
        aigp,
        wire::{OPTIONAL, code},
    },
    nlri::NextHop,
};

pub(super) const VPNV4: Spec = Spec {
    name: "vpnv4",
    afi: 1,
    safi: 128,
    next_hop: NextHop::IPV4.in_vpn(),
    codec: Some(&Labelled {
        version: Family::Ipv4,
        rd_len: 8,
        example: "65000:1:10.0.0.0/24",
    }),
};

pub(super) const VPNV6: Spec = Spec {
    name: "vpnv6",
    afi: 2,
    safi: 128,
    next_hop: NextHop::IPV6.in_vpn(),
    codec: Some(&Labelled {
        version: Family::Ipv6,
        rd_len: 8,
        example: "65000:1:2001:db8::/32",
    }),
};

pub(super) const IPV4: Spec = Spec {
    name: "ipv4-labelled",
    afi: 1,
    safi: 4,
    next_hop: NextHop::IPV4,
    codec: Some(&Labelled {
        version: Family::Ipv4,
        rd_len: 0,
        example: "192.0.2.1/32",
    }),
};

pub(super) const IPV6: Spec = Spec {
    name: "ipv6-labelled",
    afi: 2,
    safi: 4,
    next_hop: NextHop::IPV6,
    codec: Some(&Labelled {
        version: Family::Ipv6,
        rd_len: 0,
        example: "2001:db8::1/128",
    }),
};

/// What a withdrawal has in place of its labels (RFC 8277 section 2.4).
const WITHDRAWN: [u8; 3] = [0x80, 0, 0];

struct Labelled {
    /// The unicast family of its prefixes.
    version: Family,
    rd_len: usize,
    example: &'static str,
}

impl Labelled {
    /// The length of the prefix, if an NLRI of so many bits can have so many labels.
    fn prefix_len(&self, bits: u8, depth: usize) -> Option<u8> {
        let len = usize::from(bits).checked_sub(8 * (3 * depth + self.rd_len))?;
        let most = if self.version == Family::Ipv4 {
            32
        } else {
            128
        };
        (len <= most).then_some(len as u8)
    }

    /// How many labels an NLRI has, and any other number that is as likely. None if no number fits its length.
    fn depth(&self, bits: u8, body: &[u8], field: Field<'_>) -> Option<(usize, Option<usize>)> {
        let labels = body.as_chunks::<3>().0;
        let fits = |depth: &usize| self.prefix_len(bits, *depth).is_some();
        let to_bottom = labels.iter().position(|label| label[2] & 1 == 1);
        let (one, stack) = (
            Some(1).filter(fits),
            to_bottom.map(|at| at + 1).filter(fits),
        );
        let Some(stack) = stack.filter(|&depth| depth > 1 && one.is_some()) else {
            return Some((one.or(stack)?, None));
        };
        if field.is_withdrawal && [WITHDRAWN, [0; 3]].contains(&labels[0]) {
            return Some((1, None));
        }
        if field.has_label_stacks && !field.is_withdrawal {
            return Some((stack, None));
        }
        // Those who repeat a stack leave the traffic class of each label zero.
        let repeats_stack = || labels[1..stack].iter().all(|it| it[2] & 0x0e == 0);
        let valid_rds = self
            .has_rd()
            .then(|| [1, stack].map(|depth| has_valid_rd(body, depth)));
        Some(match (valid_rds, field.ambiguous_labels) {
            (Some([true, false]), _) => (1, None),
            (Some([false, true]), _) => (stack, None),
            (_, AmbiguousLabels::Single) => (1, None),
            (_, AmbiguousLabels::Stack) => (stack, None),
            _ if self.has_rd() || !field.is_withdrawal => (1, Some(stack)),
            _ if field.has_label_stacks && repeats_stack() => (stack, None),
            // Such a stack would have been refused, so the label means nothing (RFC 8277 section 2.4).
            _ => (1, None),
        })
    }

    /// Appends the key of an NLRI that has so many labels, and returns those.
    fn split<'a>(
        &self,
        (bits, body): (u8, &'a [u8]),
        depth: usize,
        key: &mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let len = self.prefix_len(bits, depth)?;
        let (labels, rest) = body.split_at(3 * depth);
        let (rd, address) = rest.split_at(self.rd_len);
        key.extend_from_slice(rd);
        key.push(len);
        parts::push_masked(key, address, len);
        Some(labels)
    }

    fn key(rd: &[u8], prefix: Prefix) -> Vec<u8> {
        let mut key = rd.to_vec();
        prefix.write(&mut key);
        key
    }
}

fn has_valid_rd(body: &[u8], depth: usize) -> bool {
    matches!(body[3 * depth..], [0, 0..=2, ..])
}

/// Without the bottom-of-stack bit, a router that follows RFC 3107 would read on for more labels.
fn payload_of(labels: &[u8]) -> Option<OpaquePayload> {
    let (last, all_but_last) = labels.split_last()?;
    OpaquePayload::of_parts(&[all_but_last, &[last | 1]])
}

impl Codec for Labelled {
    fn framing(&self) -> Framing {
        Framing::Bits
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        field: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let bits = reader.u8().ok_or(Flaw::Unbounded)?;
        let body = (reader.bytes(usize::from(bits).div_ceil(8))).ok_or(Flaw::Unbounded)?;
        let (depth, other) = self.depth(bits, body, field).ok_or(Flaw::Unbounded)?;
        let labels = (self.split((bits, body), depth, key)).ok_or(Flaw::Unbounded)?;
        if field.is_withdrawal {
            return Ok(OpaquePayload::default());
        }
        if other.is_some() {
            return Err(Flaw::AmbiguousLabels);
        }
        if depth > MOST_LABELS.into() {
            return Err(Flaw::BadPayload);
        }
        payload_of(labels).ok_or(Flaw::BadPayload)
    }

    fn read_otherwise(
        &self,
        nlri: &[u8],
        field: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Option<OpaquePayload> {
        let (&bits, body) = nlri.split_first()?;
        let (depth, other) = self.depth(bits, body, field)?;
        if let Some(other) = other {
            self.split((bits, body), other, key)?;
            return Some(OpaquePayload::default());
        }
        let takes_stacks = field.ambiguous_labels == AmbiguousLabels::Stack;
        let may_have = |depth| !self.has_rd() || has_valid_rd(body, depth);
        // It may repeat an announcement's one label, without the bit.
        if field.is_withdrawal && depth > 1 {
            (takes_stacks && may_have(1)).then_some(())?;
            return payload_of(self.split((bits, body), 1, key)?);
        }
        // Or a stack, as that was read here or before a hand-over.
        let (announced, other) = self.depth(bits, body, field.as_announcement())?;
        let announced = match field.is_withdrawal && body.starts_with(&WITHDRAWN) {
            // Nearly all of these are ordinary withdrawals, which should cost no second lookup.
            true if !takes_stacks => return None,
            true => Some(announced).filter(|&it| may_have(it))?,
            false => other.unwrap_or(announced),
        };
        (announced != depth).then_some(())?;
        payload_of(self.split((bits, body), announced, key)?)
    }

    fn write(&self, key: &[u8], payload: &[u8], out: &mut Vec<u8>) {
        let Some((rd, [len, address @ ..])) = key.split_at_checked(self.rd_len) else {
            return;
        };
        let labels = if payload.is_empty() {
            &WITHDRAWN
        } else {
            payload
        };
        out.push((8 * (labels.len() + rd.len()) + usize::from(*len)) as u8);
        out.extend_from_slice(labels);
        out.extend_from_slice(rd);
        out.extend_from_slice(address);
    }

    fn wire_len(&self, key: &[u8], payload: &[u8]) -> usize {
        key.len() + payload.len().max(WITHDRAWN.len())
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let prefix = self.prefix(key)?;
        Some(match self.has_rd() {
            true => format!("{}:{prefix}", RouteDistinguisher::of_key(key)?),
            false => prefix.to_string(),
        })
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        let (rd, prefix) = match self.has_rd() {
            true => RouteDistinguisher::parse_start(text)?,
            false => (RouteDistinguisher(0), text),
        };
        let prefix = (prefix.parse::<Prefix>().ok()).filter(|it| it.family() == self.version)?;
        Some(Labelled::key(&rd.0.to_be_bytes()[..self.rd_len], prefix))
    }

    fn example(&self) -> &'static str {
        self.example
    }

    fn own_attribute(&self) -> Option<OwnAttribute> {
        (!self.has_rd()).then_some(OwnAttribute {
            code: code::AIGP,
            flags: OPTIONAL,
            is_valid: |value| aigp::read(value).is_some(),
            if_malformed: Verdict::Discard,
        })
    }

    fn has_rd(&self) -> bool {
        self.rd_len > 0
    }

    fn has_bare_text(&self) -> bool {
        self.has_rd()
    }

    /// The route distinguisher counts, because most VPNs use the same few private blocks.
    fn shard_by<'k>(&self, key: &'k [u8]) -> (&'k [u8], Option<Prefix>) {
        (key.get(..self.rd_len).unwrap_or(key), self.prefix(key))
    }

    #[inline]
    fn prefix(&self, key: &[u8]) -> Option<Prefix> {
        Prefix::read(self.version, &mut Reader::new(key.get(self.rd_len..)?))
    }

    fn with_prefix(&self, key: &[u8], prefix: Prefix) -> Option<Vec<u8>> {
        Some(Labelled::key(key.get(..self.rd_len)?, prefix))
    }

    fn labels(&self, _: &[u8], payload: &[u8]) -> Vec<u32> {
        let value = |&[a, b, c]: &[u8; 3]| u32::from_be_bytes([0, a, b, c]) >> 4;
        payload.as_chunks().0.iter().map(value).collect()
    }

    fn has_label_stacks(&self) -> bool {
        true
    }

    /// Labelled unicast carries the loopbacks through which the other routes are resolved.
    fn is_urgent(&self, _: &[u8]) -> bool {
        !self.has_rd()
    }
}
