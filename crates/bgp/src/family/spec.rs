//! What one family's file has to say.
//!
//! A codec parses only enough to split an NLRI into its key and its payload, and joins the two
//! again to the bytes that came. A codec is also given keys that an operator has typed, so none of
//! its functions may panic on any bytes.

use serde::{Deserialize, Serialize};

use crate::{
    AmbiguousLabels, Dialect, Family, OpaquePayload, Prefix, Reader, RouteDistinguisher, Verdict,
    attributes::wire, nlri::NextHop,
};

/// One family.
pub(crate) struct Spec {
    /// Its name in the configuration, and in front of its keys.
    pub(crate) name: &'static str,
    pub(crate) afi: u16,
    pub(crate) safi: u8,
    pub(crate) next_hop: NextHop,
    /// None for unicast, whose keys have types of their own.
    pub(crate) codec: Option<&'static dyn Codec>,
}

/// Where an NLRI was found.
#[derive(Clone, Copy)]
pub(crate) struct Field<'a> {
    pub(crate) is_withdrawal: bool,
    /// Both sides have offered the Multiple Labels capability for the family.
    pub(crate) has_label_stacks: bool,
    /// See [`Dialect::has_block_in_key`].
    pub(crate) has_block_in_key: bool,
    pub(crate) ambiguous_labels: AmbiguousLabels,
    /// Those of its UPDATE, as they came.
    attributes: &'a [u8],
}

impl<'a> Field<'a> {
    /// The attribute of type `code` among `attributes`: MP_REACH_NLRI, or MP_UNREACH_NLRI.
    pub(crate) fn new(code: u8, family: Family, dialect: &Dialect, attributes: &'a [u8]) -> Self {
        Field {
            is_withdrawal: code == wire::code::MP_UNREACH,
            has_label_stacks: dialect.most_labels[family] > 1,
            has_block_in_key: dialect.has_block_in_key,
            ambiguous_labels: dialect.ambiguous_labels,
            attributes,
        }
    }

    /// The place of an announcement on the same session.
    pub(crate) fn as_announcement(self) -> Self {
        Field {
            is_withdrawal: false,
            ..self
        }
    }

    /// The value of another attribute of its UPDATE, which has not been checked.
    pub(crate) fn attribute(self, code: u8) -> Option<&'a [u8]> {
        (wire::each(self.attributes).find(|raw| raw.code == code)).map(|raw| raw.value)
    }
}

/// An attribute that a family checks by a rule of its own, and passes on whole.
#[derive(Clone, Copy)]
pub(crate) struct OwnAttribute {
    pub(crate) code: u8,
    pub(crate) flags: u8,
    pub(crate) is_valid: fn(&[u8]) -> bool,
    pub(crate) if_malformed: Verdict,
}

impl OwnAttribute {
    /// Every type that some family has a rule for.
    pub(crate) const CODES: [u8; 4] = [
        wire::code::AIGP,
        wire::code::PMSI_TUNNEL,
        wire::code::TUNNEL_ENCAPSULATION,
        wire::code::LINK_STATE,
    ];

    /// These families need ingress replication over IPv6, and the tunnels of later RFCs, from assisted
    /// replication (RFC 9574) to composite ones (RFC 8317), whose identifiers are not checked.
    pub(crate) const PMSI_TUNNEL: OwnAttribute = OwnAttribute {
        code: wire::code::PMSI_TUNNEL,
        flags: wire::OPTIONAL | wire::TRANSITIVE,
        is_valid: |value| match value {
            [_, 6, _, _, _, endpoint @ ..] => matches!(endpoint.len(), 4 | 16),
            [_, 8..=u8::MAX, _, _, _, ..] => true,
            _ => crate::update::is_pmsi_tunnel(value),
        },
        if_malformed: Verdict::Withdraw,
    };
}

/// What can be wrong with one NLRI. After all but the first, the reader stands at the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// Its end cannot be found, so the session ends (RFC 7606 section 5.3).
    Unbounded,
    /// It is of a route type that we do not know, and is dropped (section 5.4).
    UnknownType,
    /// It has no valid key, so it cannot replace any route either, and is dropped.
    BadKey,
    /// Its key has been read, and that route is treated as withdrawn.
    BadPayload,
    /// It has two readings. The key of the first has been read, and both are treated as withdrawn.
    AmbiguousLabels,
}

/// How the key of a flowspec rule differs from the bytes that came. The later includes the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Respelling {
    /// The bits after a prefix are cleared.
    Prefixes,
    /// Reserved bits of an operator or a value are cleared, or a value is narrower.
    Terms,
}

/// How an NLRI tells its length.
#[derive(Clone, Copy)]
pub(crate) enum Framing {
    /// One byte, which counts bits.
    Bits,
    /// A route type, and one byte.
    Typed,
    /// A route type, and a length, of two bytes each.
    WideTyped,
    /// Two bytes.
    Wide,
    /// One byte, or from 240 on the low twelve bits of two (RFC 8955 section 4.1).
    Variable,
}

impl Framing {
    /// The whole length of the NLRI that `bytes` begin with.
    #[inline]
    pub(crate) fn len_of(self, bytes: &[u8]) -> Option<usize> {
        let wide = |high, low| usize::from(u16::from_be_bytes([high, low]));
        Some(match (self, bytes) {
            (Framing::Bits, &[bits, ..]) => 1 + usize::from(bits).div_ceil(8),
            (Framing::Typed, &[_, len, ..]) => 2 + usize::from(len),
            (Framing::WideTyped, &[_, _, high, low, ..]) => 4 + wide(high, low),
            (Framing::Wide, &[high, low, ..]) => 2 + wide(high, low),
            (Framing::Variable, &[len @ ..0xf0, ..]) => 1 + usize::from(len),
            (Framing::Variable, &[high, low, ..]) => 2 + wide(high & 0x0f, low),
            _ => return None,
        })
    }
}

/// The NLRI of one family. An empty payload stands for that of a withdrawal.
pub(crate) trait Codec: Sync {
    /// Reads one NLRI, and appends its key to `key`. A withdrawal has a payload only if it is
    /// [conditional](crate::Payload::is_withdrawn_by).
    fn read(
        &self,
        reader: &mut Reader<'_>,
        field: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw>;

    /// How `key`, which was read from `nlri`, differs from it, in a family whose key is all of the NLRI.
    fn respelling(&self, _nlri: &[u8], _key: &[u8]) -> Option<Respelling> {
        None
    }

    /// Why `key`, which was parsed from `text`, does not mean what that says, or must not be sent.
    fn mistake(&self, _text: &str, _key: &[u8]) -> Option<String> {
        None
    }

    /// How to step over one NLRI without reading it.
    fn framing(&self) -> Framing;

    /// If an NLRI that is withdrawn, or treated so, may also mean a second route, reads it as the withdrawal of that.
    fn read_otherwise(
        &self,
        _nlri: &[u8],
        _: Field<'_>,
        _key: &mut Vec<u8>,
    ) -> Option<OpaquePayload> {
        None
    }

    /// Appends one NLRI.
    fn write(&self, key: &[u8], payload: &[u8], out: &mut Vec<u8>);

    /// How many bytes [`Codec::write`] appends.
    fn wire_len(&self, key: &[u8], payload: &[u8]) -> usize;

    /// What a withdrawal repeats of a payload, for peers that take that for part of the key.
    fn in_withdrawal(&self, _payload: &[u8]) -> OpaquePayload {
        OpaquePayload::default()
    }

    /// A key as operators read it, or None to have it shown in hex.
    fn show(&self, key: &[u8]) -> Option<String>;

    /// The key that has this text.
    fn parse(&self, text: &str) -> Option<Vec<u8>>;

    /// The text of an ordinary key.
    fn example(&self) -> &'static str;

    /// The attribute that it checks by a rule of its own.
    fn own_attribute(&self) -> Option<OwnAttribute> {
        None
    }

    /// Whether its keys begin with a route distinguisher.
    fn has_rd(&self) -> bool {
        false
    }

    /// The route distinguisher in a key.
    fn rd(&self, key: &[u8]) -> Option<RouteDistinguisher> {
        RouteDistinguisher::of_key(key).filter(|_| self.has_rd())
    }

    /// A key's route type, in a family that has such.
    fn route_type(&self, _key: &[u8]) -> Option<u8> {
        None
    }

    /// See [`Format::has_ipv6_originator`](crate::Format::has_ipv6_originator).
    fn has_ipv6_originator(&self, _key: &[u8]) -> bool {
        false
    }

    /// The name of a route type. They are numbered from one, without gaps.
    fn route_type_name(&self, _number: u8) -> Option<&'static str> {
        None
    }

    /// Routes share an UPDATE only if this is equal. Some routers drop a whole UPDATE over one route
    /// that they cannot read, so each kind that came after the family's first RFCs has a class above zero.
    fn packing_class(&self, _key: &[u8]) -> u8 {
        0
    }

    /// The MAC address that a key announces, and any IP address with it.
    fn host(&self, _key: &[u8]) -> Option<([u8; 6], Option<std::net::IpAddr>)> {
        None
    }

    /// Whether that text is told from other families' without the family's name in front.
    fn has_bare_text(&self) -> bool {
        false
    }

    /// What chooses a key's shard: some bytes, and the block in which a prefix lies.
    fn shard_by<'k>(&self, key: &'k [u8]) -> (&'k [u8], Option<Prefix>) {
        (key, None)
    }

    /// The IP prefix that a policy's prefix conditions are matched against.
    fn prefix(&self, _key: &[u8]) -> Option<Prefix> {
        None
    }

    /// The same key with another prefix, if a longest match makes sense in this family.
    fn with_prefix(&self, _key: &[u8], _prefix: Prefix) -> Option<Vec<u8>> {
        None
    }

    /// The labels in a payload.
    fn labels(&self, _key: &[u8], _payload: &[u8]) -> Vec<u32> {
        Vec::new()
    }

    /// The other fields of a payload as operators read them, if the route's type has any.
    fn fields(&self, _key: &[u8], _payload: &[u8]) -> Option<String> {
        None
    }

    /// Whether a payload may be a stack of labels (RFC 8277).
    fn has_label_stacks(&self) -> bool {
        false
    }

    /// Whether other routes depend on this one, so that it should overtake bulk.
    fn is_urgent(&self, _key: &[u8]) -> bool {
        false
    }
}
