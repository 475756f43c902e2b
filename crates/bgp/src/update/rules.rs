//! One row for each attribute that we know: its flags, its shape, who may send it, and what
//! RFC 7606 section 7 does when it is malformed.

use super::{
    Fault, Problem,
    Verdict::{self, Discard, Reset, Withdraw},
    nested,
};
use crate::{
    Dialect, Origin, Reader,
    attributes::{
        as_path::RawSegment,
        wire::{OPTIONAL, Raw, TRANSITIVE, code},
    },
};

pub(super) struct Rule {
    pub(super) name: &'static str,
    flags: u8,
    shape: Shape,
    senders: Senders,
    if_malformed: Verdict,
}

#[derive(Clone, Copy)]
enum Shape {
    Exactly(usize),
    AtLeast(usize),
    /// One or more items of this size.
    ListOf(usize),
    Origin,
    Path,
    Aggregator,
    /// Four bytes, and not AS 0 (RFC 7607), over which FRR 8 resets its session.
    Asn,
    Pmsi,
    Tunnels,
    PrefixSid,
    AttrSet,
}

#[derive(Clone, Copy, PartialEq)]
enum Senders {
    All,
    Internal,
    /// Peers with two-byte AS numbers, for whom the attribute carries the four-byte ones.
    TwoByte,
}

const WELL_KNOWN: u8 = TRANSITIVE;
pub(super) const PASSED_ON: u8 = OPTIONAL | TRANSITIVE;

#[rustfmt::skip]
#[inline]
pub(super) fn rule(code: u8) -> Option<Rule> {
    use {Senders::*, Shape::*, code::*};
    let (name, flags, shape, senders, if_malformed) = match code {
        ORIGIN                    => ("ORIGIN",                    WELL_KNOWN, Origin,     All,      Withdraw),
        AS_PATH                   => ("AS_PATH",                   WELL_KNOWN, Path,       All,      Withdraw),
        NEXT_HOP                  => ("NEXT_HOP",                  WELL_KNOWN, Exactly(4), All,      Withdraw),
        MED                       => ("MULTI_EXIT_DISC",           OPTIONAL,   Exactly(4), All,      Withdraw),
        LOCAL_PREF                => ("LOCAL_PREF",                WELL_KNOWN, Exactly(4), Internal, Withdraw),
        ATOMIC_AGGREGATE          => ("ATOMIC_AGGREGATE",          WELL_KNOWN, Exactly(0), All,      Discard),
        AGGREGATOR                => ("AGGREGATOR",                PASSED_ON,  Aggregator, All,      Discard),
        COMMUNITIES               => ("COMMUNITIES",               PASSED_ON,  ListOf(4),  All,      Withdraw),
        ORIGINATOR_ID             => ("ORIGINATOR_ID",             OPTIONAL,   Exactly(4), Internal, Withdraw),
        CLUSTER_LIST              => ("CLUSTER_LIST",              OPTIONAL,   ListOf(4),  Internal, Withdraw),
        MP_REACH                  => ("MP_REACH_NLRI",             OPTIONAL,   AtLeast(5), All,      Reset),
        MP_UNREACH                => ("MP_UNREACH_NLRI",           OPTIONAL,   AtLeast(3), All,      Reset),
        EXTENDED_COMMUNITIES      => ("EXTENDED_COMMUNITIES",      PASSED_ON,  ListOf(8),  All,      Withdraw),
        AS4_PATH                  => ("AS4_PATH",                  PASSED_ON,  Path,       TwoByte,  Discard),
        AS4_AGGREGATOR            => ("AS4_AGGREGATOR",            PASSED_ON,  Aggregator, TwoByte,  Discard),
        PMSI_TUNNEL               => ("PMSI_TUNNEL",               PASSED_ON,  Pmsi,       All,      Withdraw),
        TUNNEL_ENCAPSULATION      => ("TUNNEL_ENCAPSULATION",      PASSED_ON,  Tunnels,    All,      Withdraw),
        IPV6_EXTENDED_COMMUNITIES => ("IPV6_EXTENDED_COMMUNITIES", PASSED_ON,  ListOf(20), All,      Withdraw),
        LARGE_COMMUNITIES         => ("LARGE_COMMUNITIES",         PASSED_ON,  ListOf(12), All,      Withdraw),
        ONLY_TO_CUSTOMER          => ("ONLY_TO_CUSTOMER",          PASSED_ON,  Asn,        All,      Withdraw),
        PREFIX_SID                => ("PREFIX_SID",                PASSED_ON,  PrefixSid,  All,      Discard),
        ATTR_SET                  => ("ATTR_SET",                  PASSED_ON,  AttrSet,    All,      Withdraw),
        _ => return None,
    };
    Some(Rule { name, flags, shape, senders, if_malformed })
}

/// Whether an attribute that has no rule is dropped even when it is marked transitive. Traffic
/// Engineering (24), AIGP (26), BGP-LS (29) and BGPsec_PATH (33) are non-transitive, so a router that
/// knows them would find the flags wrong. RFC 7447 has withdrawn the Entropy Label Capability (28).
pub(super) fn is_never_passed_on(code: u8) -> bool {
    matches!(code, 24 | 26 | 28 | 29 | 33)
}

impl Rule {
    /// Checks an attribute of this rule's type.
    #[inline]
    pub(super) fn check(&self, raw: Raw<'_>, dialect: &Dialect) -> Result<(), Fault> {
        let fault = |problem, verdict| Fault {
            attribute: raw.code,
            problem,
            verdict,
        };
        let misplaced = match self.senders {
            Senders::All => false,
            Senders::Internal => dialect.external,
            Senders::TwoByte => dialect.four_byte_as,
        };
        if misplaced {
            return Err(fault(Problem::Misplaced, Discard));
        }
        // Section 3 (c) asks for at least a withdrawal, whatever the attribute.
        let (problem, verdict) = if raw.flags & PASSED_ON != self.flags {
            (Problem::Flags, self.if_malformed.max(Withdraw))
        } else if let Some(Err(verdict)) = self.sound_part(raw.value) {
            (Problem::Value, verdict)
        } else if let Err(problem) = self.check_value(raw.value, dialect) {
            (problem, self.if_malformed)
        } else {
            return Ok(());
        };
        Err(fault(problem, verdict))
    }

    /// What is passed on of a value, if this is an attribute of which parts may have to be left out.
    #[inline]
    pub(super) fn sound_part(&self, value: &[u8]) -> Option<Result<Vec<u8>, Verdict>> {
        match self.shape {
            Shape::Tunnels => Some(nested::tunnels(value)),
            Shape::PrefixSid => Some(nested::prefix_sid(value)),
            _ => None,
        }
    }

    #[inline]
    fn check_value(&self, value: &[u8], dialect: &Dialect) -> Result<(), Problem> {
        let as4 = self.senders == Senders::TwoByte;
        let width = if as4 || dialect.four_byte_as { 4 } else { 2 };
        let len = value.len();
        let right_length = match self.shape {
            Shape::Exactly(exactly) => len == exactly,
            Shape::AtLeast(least) => len >= least,
            Shape::ListOf(size) => len != 0 && len.is_multiple_of(size),
            Shape::Origin => len == 1,
            Shape::Path => !as4 || len != 0,
            Shape::Aggregator => len == width + 4,
            Shape::Asn => len == 4,
            Shape::Pmsi | Shape::Tunnels | Shape::PrefixSid | Shape::AttrSet => true,
        };
        if !right_length {
            return Err(Problem::Length);
        }
        let valid = match self.shape {
            Shape::Origin => Origin::parse(value).is_some(),
            Shape::Path => is_valid_path(value, width, as4),
            Shape::Aggregator => !has_as_zero(&value[..width], width),
            Shape::Asn => !has_as_zero(value, 4),
            Shape::Pmsi => nested::is_pmsi_tunnel(value),
            Shape::AttrSet => nested::is_attribute_set(value),
            _ => true,
        };
        if valid { Ok(()) } else { Err(Problem::Value) }
    }
}

/// Section 7.2. A confederation's segments have no business reaching us (RFC 5065 section 5),
/// except that in AS4_PATH they are only skipped (RFC 6793 section 6).
fn is_valid_path(value: &[u8], width: usize, as4: bool) -> bool {
    let mut reader = Reader::new(value);
    while !reader.is_empty() {
        let Some(segment) = RawSegment::read(&mut reader, width) else {
            return false;
        };
        let known = segment.kind().is_some() || (as4 && matches!(segment.code, 3 | 4));
        if !known || segment.count == 0 || has_as_zero(segment.asns, width) {
            return false;
        }
    }
    true
}

/// RFC 7607.
fn has_as_zero(asns: &[u8], width: usize) -> bool {
    match width {
        2 => asns.as_chunks().0.contains(&[0; 2]),
        _ => asns.as_chunks().0.contains(&[0; 4]),
    }
}
