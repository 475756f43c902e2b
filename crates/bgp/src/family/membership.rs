//! Route target memberships (RFC 4684 section 4): an origin AS and a route target, together a prefix of 0 or 32 to 96 bits.
//!
//! The key is that length and the bytes that it covers. Bits beyond it are cleared, as in any prefix.

use std::ops::RangeInclusive;

use super::{Codec, Family, Field, Flaw, Framing, Spec};
use crate::{
    ExtendedCommunity, OpaqueKey, OpaquePayload, Reader, RouteDistinguisher, nlri::NextHop,
};

pub(super) const RT_CONSTRAIN: Spec = Spec {
    name: "rt-constrain",
    afi: 1,
    safi: 132,
    next_hop: NextHop::EITHER,
    codec: Some(&Memberships),
};

const AS_BITS: u8 = 32;
const MOST_BITS: u8 = 96;

/// A peer's request for the routes of some route targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    bits: u8,
    /// The AS and then the target, from the highest bit down.
    prefix: u128,
}

impl Membership {
    /// The default target, which asks for every route.
    pub const DEFAULT: Membership = Membership { bits: 0, prefix: 0 };

    /// Asks for the targets that begin with so many bits of this one, 64 at most.
    pub fn new(origin_as: u32, target: u64, target_bits: u8) -> Option<Membership> {
        let bytes = [&origin_as.to_be_bytes()[..], &target.to_be_bytes()].concat();
        Membership::masked(target_bits.checked_add(AS_BITS)?, &bytes)
    }

    /// The one that a key of its family stands for.
    pub fn of(key: &OpaqueKey) -> Option<Membership> {
        Membership::read(key.bytes()).filter(|_| key.family() == Family::RtConstrain)
    }

    /// Its key.
    pub fn key(self) -> OpaqueKey {
        OpaqueKey::new(Family::RtConstrain, &self.bytes()).expect("the family has a codec")
    }

    /// The targets that it matches. The origin AS plays no part in that.
    pub fn targets(self) -> RangeInclusive<u64> {
        let first = (self.prefix >> AS_BITS) as u64;
        first..=first | u64::MAX.unbounded_shr(self.bits.saturating_sub(AS_BITS).into())
    }

    fn read(key: &[u8]) -> Option<Membership> {
        let (&bits, bytes) = key.split_first()?;
        Membership::masked(bits, bytes)
    }

    fn masked(bits: u8, bytes: &[u8]) -> Option<Membership> {
        let mut all = [0; 16];
        all.get_mut(..bytes.len())?.copy_from_slice(bytes);
        matches!(bits, 0 | AS_BITS..=MOST_BITS).then(|| Membership {
            bits,
            prefix: u128::from_be_bytes(all) & !(u128::MAX >> bits),
        })
    }

    fn bytes(self) -> Vec<u8> {
        let len = usize::from(self.bits.div_ceil(8));
        [&[self.bits], &self.prefix.to_be_bytes()[..len]].concat()
    }
}

struct Memberships;

impl Codec for Memberships {
    fn framing(&self) -> Framing {
        Framing::Bits
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        _: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let bits = reader.u8().ok_or(Flaw::Unbounded)?;
        let body = (reader.bytes(bits.div_ceil(8).into())).ok_or(Flaw::Unbounded)?;
        key.extend(Membership::masked(bits, body).ok_or(Flaw::BadKey)?.bytes());
        Ok(OpaquePayload::default())
    }

    fn write(&self, key: &[u8], _: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(key);
    }

    fn wire_len(&self, key: &[u8], _: &[u8]) -> usize {
        key.len()
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let membership = Membership::read(key).filter(|it| it.bytes() == key)?;
        let asn = membership.prefix >> MOST_BITS;
        let target = ExtendedCommunity(*membership.targets().start());
        Some(match membership.bits {
            0 => "default".to_owned(),
            MOST_BITS => format!("as={asn},target={target}"),
            bits => format!("as={asn},target={target}/{bits}"),
        })
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        if text == "default" {
            return Some(Membership::DEFAULT.bytes());
        }
        let parts = <[&str; 2]>::from(text.split_once(',')?);
        let named = |name| parts.iter().find_map(|it| it.strip_prefix(name));
        let (asn, target) = (named("as=")?.parse().ok()?, named("target=")?);
        let (target, bits) = target.split_once('/').unwrap_or((target, "96"));
        // A target is written like a route distinguisher, and has its subtype where that has its type.
        let value = RouteDistinguisher::parse(target.strip_prefix("rt:").unwrap_or(target))?.0;
        let value = match target.starts_with("0x") {
            true => value,
            false => value >> 48 << 56 | 2 << 48 | value << 16 >> 16,
        };
        let target_bits = bits.parse::<u8>().ok()?.checked_sub(AS_BITS)?;
        Some(Membership::new(asn, value, target_bits)?.bytes())
    }

    fn example(&self) -> &'static str {
        "as=65000,target=rt:65000:1"
    }

    fn is_urgent(&self, _: &[u8]) -> bool {
        true
    }
}
