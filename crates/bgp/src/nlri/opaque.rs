//! The format of every family but unicast: keys and payloads are bytes, which only the family's codec reads.
//!
//! Between nodes a route has the same form in all of them, so it is parsed once, when it arrives.
//!
//! ```text
//! | family | length: 1, or 255 and 2 | key | length | payload |
//! ```

use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Format, Key, Payload};
use crate::{Dialect, Family, Prefix, Reader, family::Codec};

/// Every VPN key fits, and every EVPN key that has an IPv4 address or none.
const INLINE_KEY: usize = 30;
/// An EVPN route's label and IPv6 gateway fit.
const LONGEST_PAYLOAD: usize = 19;
/// The deepest stack of labels that a route may have.
pub const MOST_LABELS: u8 = (LONGEST_PAYLOAD / 3) as u8;

/// The format of the families that have a codec.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Opaque;

impl Format for Opaque {
    type Key = OpaqueKey;
    type Payload = OpaquePayload;

    #[inline]
    fn carries(family: Family) -> bool {
        !Family::UNICAST.contains(&family)
    }

    #[inline]
    fn family(key: &OpaqueKey) -> Family {
        key.family()
    }

    #[inline]
    fn read(reader: &mut Reader<'_>) -> Option<(OpaqueKey, OpaquePayload)> {
        let family = *Family::ALL.get(usize::from(reader.u8()?))?;
        let len = match reader.u8()? {
            u8::MAX => reader.u16()?,
            short => short.into(),
        };
        let key = OpaqueKey::new(family, reader.bytes(len.into())?)?;
        Some((key, OpaquePayload::read(reader)?))
    }

    #[inline]
    fn write(key: &OpaqueKey, payload: OpaquePayload, out: &mut Vec<u8>) {
        Opaque::write_parts(key.family(), key.bytes(), payload, out);
    }

    #[inline]
    fn written_len(key: &OpaqueKey, payload: OpaquePayload) -> usize {
        let len = key.bytes().len();
        3 + 2 * usize::from(len >= u8::MAX.into()) + len + payload.bytes().len()
    }

    #[inline]
    fn encode(key: &OpaqueKey, payload: OpaquePayload, out: &mut Vec<u8>) {
        key.codec().write(key.bytes(), payload.bytes(), out);
    }

    #[inline]
    fn wire_len(key: &OpaqueKey, payload: OpaquePayload) -> usize {
        key.codec().wire_len(key.bytes(), payload.bytes())
    }

    /// RFC 8277 section 3.2.1.
    #[inline]
    fn suits(key: &OpaqueKey, payload: OpaquePayload, dialect: &Dialect) -> bool {
        payload.0[0] <= 3 * dialect.most_labels[key.family()].clamp(1, MOST_LABELS)
            || !key.codec().has_label_stacks()
    }

    #[inline]
    fn packing_class(key: &OpaqueKey) -> u8 {
        key.codec().packing_class(key.bytes())
    }

    #[inline]
    fn in_withdrawal(key: &OpaqueKey, payload: OpaquePayload) -> OpaquePayload {
        key.codec().in_withdrawal(payload.bytes())
    }

    #[inline]
    fn heap_bytes(key: &OpaqueKey) -> usize {
        match &key.0 {
            Stored::Inline(..) => 0,
            // Two counts, and what the allocator adds.
            Stored::Heap(_, bytes) => 32 + bytes.len(),
        }
    }

    #[inline]
    fn prefix(key: &OpaqueKey) -> Option<Prefix> {
        key.codec().prefix(key.bytes())
    }

    #[inline]
    fn rd(key: &OpaqueKey) -> Option<super::RouteDistinguisher> {
        key.codec().rd(key.bytes())
    }

    #[inline]
    fn route_type(key: &OpaqueKey) -> Option<u8> {
        key.codec().route_type(key.bytes())
    }

    #[inline]
    fn has_ipv6_originator(key: &OpaqueKey) -> bool {
        key.codec().has_ipv6_originator(key.bytes())
    }

    #[inline]
    fn without_rd(key: &OpaqueKey) -> impl Hash + Ord {
        let rd_len = if key.codec().has_rd() { 8 } else { 0 };
        key.bytes().get(rd_len..).unwrap_or_default()
    }

    #[inline]
    fn is_urgent(key: &OpaqueKey) -> bool {
        key.codec().is_urgent(key.bytes())
    }

    fn labels(key: &OpaqueKey, payload: OpaquePayload) -> Vec<u32> {
        key.codec().labels(key.bytes(), payload.bytes())
    }

    fn fields(key: &OpaqueKey, payload: OpaquePayload) -> Option<String> {
        key.codec().fields(key.bytes(), payload.bytes())
    }

    fn key_in(key: &Key) -> Option<OpaqueKey> {
        match key {
            Key::Opaque(key) => Some(key.clone()),
            _ => None,
        }
    }
}

impl Opaque {
    /// [`Format::write`] for a key that has not been built.
    #[inline]
    pub(super) fn write_parts(
        family: Family,
        key: &[u8],
        payload: OpaquePayload,
        out: &mut Vec<u8>,
    ) {
        let [high, low] = (key.len() as u16).to_be_bytes();
        match key.len() < u8::MAX.into() {
            true => out.extend_from_slice(&[family as u8, low]),
            false => out.extend_from_slice(&[family as u8, u8::MAX, high, low]),
        }
        out.extend_from_slice(key);
        payload.write(out);
    }
}

/// A family, and bytes that only its codec can read. Keys are ordered by both.
#[derive(PartialEq, Eq)]
pub struct OpaqueKey(Stored);

#[derive(Clone, PartialEq, Eq)]
enum Stored {
    Inline(Short),
    Heap(Family, Arc<[u8]>),
}

/// With its length. Zeros follow the key.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Short(Family, u8, [u8; INLINE_KEY]);

/// A derived clone writes field by field, and the next move, which reads whole words, must wait for those stores.
impl Clone for OpaqueKey {
    #[inline]
    fn clone(&self) -> OpaqueKey {
        #[cold]
        #[inline(never)]
        fn share(key: &OpaqueKey) -> OpaqueKey {
            OpaqueKey(key.0.clone())
        }
        match self.0 {
            Stored::Inline(short) => OpaqueKey(Stored::Inline(short)),
            Stored::Heap(..) => share(self),
        }
    }
}

const _: () = assert!(size_of::<OpaqueKey>() == 32);

impl OpaqueKey {
    /// None if the family is unicast, or no message could carry so many bytes.
    #[inline]
    pub fn new(family: Family, bytes: &[u8]) -> Option<OpaqueKey> {
        (Opaque::carries(family) && bytes.len() <= u16::MAX.into()).then_some(())?;
        let mut inline = [0; INLINE_KEY];
        Some(OpaqueKey(match inline.get_mut(..bytes.len()) {
            Some(start) => {
                start.copy_from_slice(bytes);
                Stored::Inline(Short(family, bytes.len() as u8, inline))
            }
            None => Stored::Heap(family, bytes.into()),
        }))
    }

    /// An ordinary key of a family, unless that is unicast.
    pub fn example(family: Family) -> Option<OpaqueKey> {
        let codec = family.spec().codec?;
        OpaqueKey::new(family, &codec.parse(codec.example())?)
    }

    /// Why this key, which was parsed from `text`, does not mean what that says, or must not be sent.
    pub fn mistake_in(&self, text: &str) -> Option<String> {
        let fields = text.split_once(':').map_or(text, |it| it.1);
        self.codec().mistake(fields, self.bytes())
    }

    /// Its family.
    #[inline]
    pub fn family(&self) -> Family {
        let (Stored::Inline(Short(family, ..)) | Stored::Heap(family, _)) = self.0;
        family
    }

    /// Its bytes.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match &self.0 {
            Stored::Inline(Short(_, len, bytes)) => &bytes[..usize::from(*len)],
            Stored::Heap(_, bytes) => bytes,
        }
    }

    /// The family, the length and the bytes of a key that is as short as a VPN-IPv4 one, and then zeros.
    #[inline]
    pub fn pack(&self) -> Option<[u8; 16]> {
        let Stored::Inline(Short(family, len @ ..=14, bytes)) = &self.0 else {
            return None;
        };
        let mut packed = [0; 16];
        (packed[0], packed[1]) = (*family as u8, *len);
        packed[2..].copy_from_slice(&bytes[..14]);
        Some(packed)
    }

    /// The key that [`OpaqueKey::pack`] was given.
    #[inline]
    pub fn unpack([family, len, start @ ..]: [u8; 16]) -> OpaqueKey {
        let mut bytes = [0; INLINE_KEY];
        bytes[..14].copy_from_slice(&start);
        OpaqueKey(Stored::Inline(Short(
            Family::ALL[usize::from(family)],
            len,
            bytes,
        )))
    }

    /// What chooses its shard: some of its bytes, and the block in which a prefix lies.
    #[inline]
    pub fn shard_by(&self) -> (&[u8], Option<Prefix>) {
        self.codec().shard_by(self.bytes())
    }

    /// The MAC address that it announces, and any IP address with it.
    pub fn host(&self) -> Option<([u8; 6], Option<std::net::IpAddr>)> {
        self.codec().host(self.bytes())
    }

    #[inline]
    fn codec(&self) -> &'static dyn Codec {
        (self.family().spec().codec).expect("no such key is made for unicast")
    }

    pub(super) fn with_prefix(&self, prefix: Prefix) -> Option<OpaqueKey> {
        OpaqueKey::new(
            self.family(),
            &self.codec().with_prefix(self.bytes(), prefix)?,
        )
    }

    /// Reads what is displayed. The family's name may also stand before a text that needs none.
    pub(super) fn parse(text: &str) -> Option<OpaqueKey> {
        let (name, rest) = text.split_once(':')?;
        let Some(family) = Family::from_name(name) else {
            return Family::ALL.into_iter().find_map(|family| {
                let codec = family.spec().codec.filter(|it| it.has_bare_text())?;
                OpaqueKey::new(family, &codec.parse(text)?)
            });
        };
        let parsed = family.spec().codec?.parse(rest);
        OpaqueKey::new(family, &parsed.or_else(|| parse_hex(rest))?)
    }
}

/// Bytes as `0x0a01`.
pub(crate) fn show_hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().map(|byte| format!("{byte:02x}"));
    format!("0x{}", String::from_iter(digits))
}

pub(crate) fn parse_hex(text: &str) -> Option<Vec<u8>> {
    let digit = |it: u8| char::from(it).to_digit(16);
    let (pairs, []) = text.strip_prefix("0x")?.as_bytes().as_chunks() else {
        return None;
    };
    let byte = |&[high, low]: &[u8; 2]| Some((digit(high)? << 4 | digit(low)?) as u8);
    pairs.iter().map(byte).collect()
}

/// A text that would be read back as another key is not shown, and hex stands in for it.
impl fmt::Display for OpaqueKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (codec, bytes) = (self.codec(), self.bytes());
        match (codec.show(bytes)).filter(|text| codec.parse(text).as_deref() == Some(bytes)) {
            Some(text) if codec.has_bare_text() && text.parse::<Prefix>().is_err() => {
                f.write_str(&text)
            }
            Some(text) => write!(f, "{}:{text}", self.family()),
            None => write!(f, "{}:{}", self.family(), show_hex(bytes)),
        }
    }
}

impl fmt::Debug for OpaqueKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The lowest key, which no route has.
impl Default for OpaqueKey {
    #[inline]
    fn default() -> OpaqueKey {
        OpaqueKey(Stored::Inline(Short(Family::Vpnv4, 0, [0; INLINE_KEY])))
    }
}

impl Ord for OpaqueKey {
    #[inline]
    fn cmp(&self, other: &OpaqueKey) -> Ordering {
        (self.family(), self.bytes()).cmp(&(other.family(), other.bytes()))
    }
}

impl PartialOrd for OpaqueKey {
    #[inline]
    fn partial_cmp(&self, other: &OpaqueKey) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for OpaqueKey {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u32((self.bytes().len() as u32) << 8 | self.family() as u32);
        state.write(self.bytes());
    }
}

impl Serialize for OpaqueKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.family(), self.bytes()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OpaqueKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<OpaqueKey, D::Error> {
        let (family, bytes): (Family, Vec<u8>) = Deserialize::deserialize(deserializer)?;
        OpaqueKey::new(family, &bytes)
            .ok_or_else(|| de::Error::custom("the family has no such key"))
    }
}

/// The rest of an NLRI, in the form that its family's codec chooses. In most families a withdrawal's is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OpaquePayload(
    /// The length, the payload, and zeros. As one array it is copied and compared in the same words.
    [u8; 1 + LONGEST_PAYLOAD],
);

impl OpaquePayload {
    /// None if it is longer than any family needs.
    #[inline]
    pub fn new(bytes: &[u8]) -> Option<OpaquePayload> {
        OpaquePayload::of_parts(&[bytes])
    }

    /// The parts end to end, unless they are too long.
    #[inline]
    pub(crate) fn of_parts(parts: &[&[u8]]) -> Option<OpaquePayload> {
        let (mut payload, mut len) = (OpaquePayload::default(), 0);
        for part in parts {
            let room = &mut payload.0[1 + len..];
            room.get_mut(..part.len())?.copy_from_slice(part);
            len += part.len();
        }
        payload.0[0] = len as u8;
        Some(payload)
    }

    /// That of a VPN route or a labelled one with the low 20 bits of each value, of [`MOST_LABELS`] at most.
    pub fn of_labels(values: &[u32]) -> OpaquePayload {
        let mut bytes = Vec::new();
        for (value, place) in values.iter().zip(1..) {
            let field = value << 4 | u32::from(place == values.len());
            bytes.extend_from_slice(&field.to_be_bytes()[1..]);
        }
        OpaquePayload::new(&bytes).expect("the stack is not too deep")
    }

    /// The length and the bytes of one that is no longer than a label, and then zeros.
    #[inline]
    pub fn pack(self) -> Option<[u8; 4]> {
        self.0.first_chunk().copied().filter(|it| it[0] <= 3)
    }

    /// The payload that [`OpaquePayload::pack`] was given.
    #[inline]
    pub fn unpack(packed: [u8; 4]) -> OpaquePayload {
        let mut payload = OpaquePayload::default();
        payload.0[..4].copy_from_slice(&packed);
        payload
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.0[1..][..usize::from(self.0[0])]
    }
}

impl Payload for OpaquePayload {
    const WITHDRAWN: OpaquePayload = OpaquePayload([0; _]);

    #[inline]
    fn read(reader: &mut Reader<'_>) -> Option<OpaquePayload> {
        let len = reader.u8()?;
        OpaquePayload::new(reader.bytes(len.into())?)
    }

    #[inline]
    fn write(self, out: &mut Vec<u8>) {
        out.push(self.0[0]);
        out.extend_from_slice(self.bytes());
    }

    #[inline]
    fn is_withdrawn_by(self, withdrawal: OpaquePayload) -> bool {
        self.bytes().starts_with(withdrawal.bytes())
    }
}
