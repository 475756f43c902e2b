//! UPDATE, in both directions.
//!
//! RFC 7606 answers a bad UPDATE in one of three ways: drop the attribute, treat the routes as
//! withdrawn, or reset the session. The decoder carries out the first two itself, so its caller
//! sees an ordinary [`Update`] and a list of [`Fault`]s to log, or else the NOTIFICATION to send.

mod canonical;
mod decode;
mod encode;
mod nested;
mod peek;
mod rules;
mod size;
mod two_byte;

use std::fmt;

pub(crate) use self::decode::UpdateDecoder;
pub use self::decode::is_host;
pub use self::encode::{Unsendable, end_of_rib};
pub use self::nested::{has_compound_l3_service, has_tlv_beyond_mpls, has_unknown_service_part};
pub(crate) use self::nested::{is_pmsi_tunnel, is_sr_policy};
pub use self::peek::first_key;
pub use self::size::UpdateSizer;
use crate::{Family, OpaqueKey, Prefix, Respelling, RouteBuffer, WireRoutes};

/// A decoded UPDATE. Apply its withdrawals first: a prefix that it both withdraws and announces
/// is announced (RFC 4271 section 4.3).
#[derive(Debug, Default)]
pub struct Update {
    /// The family, if this is an End-of-RIB marker (RFC 4724 section 2).
    pub end_of_rib: Option<Family>,
    /// What was wrong with the message.
    pub faults: Vec<Fault>,
    /// Multicast and link-local prefixes that it announced as unicast. They are in none of its lists.
    pub ignored: Vec<Prefix>,
    /// The routes of the NLRI field and those of MP_REACH_NLRI, which differ in their next hop.
    classic: Announced,
    multiprotocol: Announced,
    /// The Withdrawn Routes field, MP_UNREACH_NLRI, and the routes of MP_REACH_NLRI that are invalid.
    withdrawn: [RouteBuffer; 3],
    /// An error has turned its announcements into withdrawals.
    is_treated_as_withdrawal: bool,
}

#[derive(Debug, Default)]
struct Announced {
    attrs: Vec<u8>,
    /// Where in `attrs` the list of dropped attributes begins.
    kept_len: usize,
    routes: RouteBuffer,
}

impl Update {
    /// The lists of routes that are withdrawn, or treated as withdrawn.
    #[inline]
    pub fn withdrawn(&self) -> impl Iterator<Item = WireRoutes<'_>> {
        let [classic, multiprotocol, invalid] = &self.withdrawn;
        let all = [
            classic,
            multiprotocol,
            invalid,
            &self.classic.routes,
            &self.multiprotocol.routes,
        ];
        let count = if self.is_treated_as_withdrawal { 5 } else { 3 };
        all.into_iter().take(count).filter_map(RouteBuffer::routes)
    }

    /// Those of them that were announced.
    pub fn treated_as_withdrawn(&self) -> impl Iterator<Item = WireRoutes<'_>> {
        let plain = self.withdrawn[..2].iter().filter_map(RouteBuffer::routes);
        self.withdrawn().skip(plain.count())
    }

    /// Each canonical attribute set, with the routes that have it.
    #[inline]
    pub fn announced(&self) -> impl Iterator<Item = (&[u8], WireRoutes<'_>)> {
        (self.sets()).filter_map(|it| Some((&it.attrs[..it.kept_len], it.routes.routes()?)))
    }

    /// The same, but each set also names the attributes that were dropped from it, for import
    /// policy to see. It may be sent on only after [`forget_dropped`](crate::Attributes::forget_dropped).
    #[inline]
    pub fn received(&self) -> impl Iterator<Item = (&[u8], WireRoutes<'_>)> {
        (self.sets()).filter_map(|it| Some((&it.attrs[..], it.routes.routes()?)))
    }

    /// The announced flowspec rule whose key differs most from the received bytes.
    pub fn most_respelt(&self) -> Option<&(Respelling, OpaqueKey)> {
        self.multiprotocol.routes.most_respelt()
    }

    #[inline]
    fn sets(&self) -> impl Iterator<Item = &Announced> {
        let both = [&self.classic, &self.multiprotocol];
        both.into_iter().filter(|_| !self.is_treated_as_withdrawal)
    }

    fn clear(&mut self) {
        self.faults.clear();
        self.ignored.clear();
        self.withdrawn.iter_mut().for_each(RouteBuffer::clear);
        self.classic.routes.clear();
        self.multiprotocol.routes.clear();
        self.is_treated_as_withdrawal = false;
    }
}

/// What is done about a bad attribute, mildest first (RFC 7606 section 2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// The attribute is dropped, and the routes are kept.
    Discard,
    /// The UPDATE's routes are treated as withdrawn.
    Withdraw,
    /// The session ends.
    Reset,
}

/// What can be wrong with an attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    /// Its Optional or Transitive bit is wrong.
    #[error("has the wrong flags")]
    Flags,
    /// Its type does not allow its length.
    #[error("has the wrong length")]
    Length,
    /// Its value makes no sense.
    #[error("has an invalid value")]
    Value,
    /// A part of it makes no sense, or is repeated. Only that part is discarded.
    #[error("has a part that is invalid or repeated")]
    Part,
    /// It runs past the end of the attributes.
    #[error("is cut short")]
    Truncated,
    /// It came before in this UPDATE.
    #[error("is repeated")]
    Repeated,
    /// It is mandatory, and absent.
    #[error("is missing")]
    Missing,
    /// This kind of peer does not send it.
    #[error("does not belong on this session")]
    Misplaced,
    /// It claims to be well known, and is not.
    #[error("is marked well known, but is not")]
    Unknown,
    /// A route in it is of a type that we do not know. Only that route is discarded.
    #[error("has a route of an unknown type in {0}")]
    RouteType(Family),
    /// A route in it makes no sense. Only that route is discarded, or treated as withdrawn.
    #[error("has an invalid route in {0}")]
    Route(Family),
    /// A route in it could be either of two prefixes. Both are treated as withdrawn.
    #[error("has a route in {0} that reads both as one label and as a stack")]
    AmbiguousLabels(Family),
}

/// One thing that was wrong with an UPDATE, and what was done about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// The attribute's type, or zero if not even that could be read.
    pub attribute: u8,
    /// What was wrong.
    pub problem: Problem,
    /// What was done.
    pub verdict: Verdict,
}

/// The name of an attribute that we know.
pub(crate) fn name_of(code: u8) -> Option<&'static str> {
    rules::rule(code).map(|rule| rule.name)
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match name_of(self.attribute) {
            Some(name) => f.write_str(name)?,
            None => write!(f, "attribute {}", self.attribute)?,
        }
        let is_of_one_route = matches!(self.problem, Problem::RouteType(_) | Problem::Route(_));
        let outcome = match self.verdict {
            _ if matches!(self.problem, Problem::AmbiguousLabels(_)) => {
                "both readings are treated as withdrawn; set `ambiguous_labels` in the peer's group to say which is meant"
            }
            Verdict::Discard if is_of_one_route => "that route is discarded",
            Verdict::Withdraw if is_of_one_route => "that route is treated as withdrawn",
            Verdict::Discard if self.problem == Problem::Part => "that part is discarded",
            Verdict::Discard => "it is discarded",
            Verdict::Withdraw => "the routes are treated as withdrawn",
            Verdict::Reset => "the session is reset",
        };
        write!(f, " {}, so {outcome}", self.problem)
    }
}
