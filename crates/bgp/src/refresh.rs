//! ROUTE-REFRESH (RFC 2918), with the markers of RFC 7313.

use crate::{
    Dialect, Family, Reader,
    message::{Kind, frame},
};

/// What a ROUTE-REFRESH says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefreshKind {
    /// Please send everything again.
    Request = 0,
    /// Everything is about to be sent again.
    Begin = 1,
    /// Everything has been sent again.
    End = 2,
}

impl RefreshKind {
    /// The message that says this about `family`.
    pub fn encode(self, family: Family) -> Vec<u8> {
        frame(Kind::RouteRefresh, &family.numbers_around(self as u8))
    }
}

/// A ROUTE-REFRESH that was received.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refresh {
    /// `None` if the message is to be ignored: its family was not agreed, or its subtype is unknown.
    pub family: Option<Family>,
    /// What it says.
    pub kind: RefreshKind,
}

impl Refresh {
    /// `None` if the length is wrong.
    pub(crate) fn decode(body: &[u8], dialect: &Dialect) -> Option<Refresh> {
        let mut reader = Reader::new(body);
        let (afi, subtype, safi) = (reader.u16()?, reader.u8()?, reader.u8()?);
        let mut family = Family::from_numbers(afi, safi).filter(|&f| dialect.families.contains(f));
        // Without RFC 7313 the subtype is a reserved byte, which the receiver ignores.
        let kind = match if dialect.enhanced_refresh { subtype } else { 0 } {
            0 => RefreshKind::Request,
            1 => RefreshKind::Begin,
            2 => RefreshKind::End,
            _ => {
                family = None;
                RefreshKind::Request
            }
        };
        // A request may be followed by route filters (RFC 5291), which we do not offer to apply.
        (kind == RefreshKind::Request || reader.is_empty()).then_some(Refresh { family, kind })
    }
}
