//! Counts messages and their routes, by their length fields alone.
//!
//! Nothing is validated, so a route that RFC 7606 treats as withdrawn counts as what the peer sent. Every
//! copy of a session counts its input outside any guard, so no bytes may make this panic (I13).

use serde::{Deserialize, Serialize};

use crate::{
    Families, Family, HEADER_LEN, MAX_EXTENDED_MESSAGE, Reader,
    attributes::wire::{self, code},
    family::Framing,
    message::Kind,
    message_len,
};

/// What one direction of a connection has carried.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// OPEN, UPDATE, NOTIFICATION, KEEPALIVE and ROUTE-REFRESH, which is the order of their type codes.
    pub messages: [u64; 5],
    /// The families that some UPDATE was about, in order.
    pub families: Vec<(Family, FamilyCounts)>,
}

/// What it has carried of one family.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FamilyCounts {
    /// End-of-RIB is one of them. An UPDATE of two families counts in both.
    pub updates: u64,
    /// Routes that were announced.
    pub announcements: u64,
    /// Routes that were withdrawn.
    pub withdrawals: u64,
}

/// What a list of routes in an UPDATE says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListKind {
    /// That of all its routes.
    pub family: Family,
    /// Otherwise they are announced.
    pub is_withdrawal: bool,
}

impl Counts {
    /// Counts the whole messages that `stream` begins with, and returns their length. If it is not yet
    /// known which families have `path_ids`, that ends before the first UPDATE.
    pub fn add_messages(&mut self, stream: &[u8], path_ids: Option<Families>) -> usize {
        let mut len = 0;
        for message in whole_messages(stream) {
            let kind = message[HEADER_LEN - 1];
            if kind == Kind::Update as u8 {
                let Some(path_ids) = path_ids else { break };
                let mut seen = Families::NONE;
                for_each_list(message, path_ids, |list, routes| {
                    self.add_lists(list, (!seen.contains(list.family)).into(), routes.into());
                    seen.insert(list.family);
                });
            }
            self.messages[usize::from(kind) - 1] += 1;
            len += message.len();
        }
        len
    }

    /// Counts UPDATEs that each have one list of this kind, with so many routes in all.
    #[inline]
    pub fn add_updates(&mut self, list: ListKind, updates: u64, routes: u64) {
        self.messages[Kind::Update as usize - 1] += updates;
        self.add_lists(list, updates, routes);
    }

    #[inline]
    fn add_lists(&mut self, list: ListKind, updates: u64, routes: u64) {
        let counts = self.family_mut(list.family);
        counts.updates += updates;
        match list.is_withdrawal {
            true => counts.withdrawals += routes,
            false => counts.announcements += routes,
        }
    }

    /// The counts of one family, which is listed from now on.
    #[inline]
    pub fn family_mut(&mut self, family: Family) -> &mut FamilyCounts {
        let at = self.families.partition_point(|it| it.0 < family);
        if self.families.get(at).is_none_or(|it| it.0 != family) {
            self.families.insert(at, (family, FamilyCounts::default()));
        }
        &mut self.families[at].1
    }

    /// The announcements and withdrawals of all families.
    pub fn changes(&self) -> u64 {
        let each = self.families.iter();
        each.map(|(_, it)| it.announcements + it.withdrawals).sum()
    }
}

/// The messages that `stream` begins with, up to one that is cut short or has a broken header.
#[inline]
pub fn whole_messages(mut stream: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || stream.split_off(..message_len(stream, MAX_EXTENDED_MESSAGE).ok()??))
}

/// Calls `list` with each list of routes in a whole message, and their number. End-of-RIB has an empty one.
#[inline]
pub fn for_each_list(message: &[u8], path_ids: Families, mut list: impl FnMut(ListKind, u32)) {
    let mut count = |family: Family, is_withdrawal, nlri| {
        let routes = count_routes(family, nlri, path_ids.contains(family));
        let kind = ListKind {
            family,
            is_withdrawal,
        };
        list(kind, routes);
    };
    let Some([withdrawn, attributes, announced]) = fields(message) else {
        return;
    };
    if !withdrawn.is_empty() || attributes.is_empty() && announced.is_empty() {
        count(Family::Ipv4, true, withdrawn);
    }
    if !announced.is_empty() {
        count(Family::Ipv4, false, announced);
    }
    for raw in wire::each(attributes) {
        if matches!(raw.code, code::MP_REACH | code::MP_UNREACH)
            && let Some((family, nlri)) = multiprotocol(raw.code, raw.value)
        {
            count(family, raw.code == code::MP_UNREACH, nlri);
        }
    }
}

/// The three fields of an UPDATE (RFC 4271 section 4.3).
#[inline]
fn fields(message: &[u8]) -> Option<[&[u8]; 3]> {
    let mut reader = Reader::new(message);
    let [.., kind] = reader.array::<HEADER_LEN>()?;
    (kind == Kind::Update as u8).then_some(())?;
    let mut field = || reader.u16().and_then(|len| reader.bytes(len.into()));
    Some([field()?, field()?, reader.rest()])
}

/// The family and the routes in MP_REACH_NLRI or MP_UNREACH_NLRI (RFC 4760).
fn multiprotocol(code: u8, value: &[u8]) -> Option<(Family, &[u8])> {
    let mut reader = Reader::new(value);
    let family = Family::from_numbers(reader.u16()?, reader.u8()?)?;
    if code == code::MP_REACH {
        let next_hop_len = reader.u8()?;
        reader.bytes(usize::from(next_hop_len) + 1)?;
    }
    Some((family, reader.rest()))
}

#[inline]
fn count_routes(family: Family, nlri: &[u8], has_path_ids: bool) -> u32 {
    let framing = (family.spec().codec).map_or(Framing::Bits, |codec| codec.framing());
    let id_len = if has_path_ids { 4 } else { 0 };
    let (mut end, mut routes) = (0, 0);
    while let Some(len) = nlri.get(end + id_len..).and_then(|it| framing.len_of(it))
        && end + id_len + len <= nlri.len()
    {
        (end, routes) = (end + id_len + len, routes + 1);
    }
    routes
}
