//! Whether a peer's OPEN is acceptable (RFC 4271 section 6.2), and what the session then speaks.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use super::{Capabilities, GracefulRestart, LongLived, Open};
use crate::{
    ByFamily, Dialect, MAX_EXTENDED_MESSAGE, MAX_MESSAGE, Notification, notification::OpenError,
};

/// The AS that a peer is configured to be in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedAs {
    /// Ours.
    Internal,
    /// This one, or any but ours.
    External(Option<u32>),
}

/// The outcome of an exchange of OPENs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    /// The form of the session's messages.
    pub dialect: Dialect,
    /// The lower of the two hold times, in seconds. Zero means no timers.
    pub hold_time: u16,
    /// The peer's AS.
    pub peer_asn: u32,
    /// The peer's BGP identifier.
    pub peer_router_id: Ipv4Addr,
    /// The families that the peer has offered, which may be more than the dialect has.
    pub peer_families: crate::Families,
    /// The peer's OPEN as it came, for BMP. Whoever has those bytes fills it in.
    pub peer_open: std::sync::Arc<[u8]>,
    /// The peer's graceful restart capability, if we sent one too. It has the N bit only if ours does,
    /// and no long-lived stale time beyond ours.
    pub graceful_restart: Option<GracefulRestart>,
}

/// Checks the peer's OPEN against ours.
pub fn negotiate(
    ours: &Open,
    theirs: &Open,
    expected: ExpectedAs,
) -> Result<Agreement, Notification> {
    let external = theirs.asn != ours.asn;
    let as_expected = match expected {
        ExpectedAs::Internal => !external,
        ExpectedAs::External(asn) => external && asn.is_none_or(|asn| asn == theirs.asn),
    };
    // RFC 7607 reserves AS 0.
    if !as_expected || theirs.asn == 0 {
        return Err(OpenError::PeerAs.with(&[]));
    }
    // RFC 6286 section 2.2: an identifier need only be unique within its AS.
    if theirs.router_id.is_unspecified() || (!external && theirs.router_id == ours.router_id) {
        return Err(OpenError::Identifier.with(&[]));
    }
    if matches!(theirs.hold_time, 1 | 2) {
        return Err(OpenError::HoldTime.with(&[]));
    }
    let (we, they) = (&ours.capabilities, &theirs.capabilities);
    if external
        && we
            .role
            .zip(they.role)
            .is_some_and(|(ours, theirs)| !ours.fits(theirs))
    {
        return Err(OpenError::RoleMismatch.with(&[]));
    }
    let dialect = common_dialect(we, they, external);
    if dialect.families.is_empty() {
        let needed = Capabilities {
            families: we.families,
            ..Capabilities::default()
        };
        return Err(OpenError::Capability.with(&needed.encode(ours.asn)));
    }
    Ok(Agreement {
        dialect,
        hold_time: ours.hold_time.min(theirs.hold_time),
        peer_asn: theirs.asn,
        peer_router_id: theirs.router_id,
        peer_families: they.families,
        peer_open: Default::default(),
        graceful_restart: (we.graceful_restart.zip(they.graceful_restart)).map(granted),
    })
}

fn granted((ours, mut asked): (GracefulRestart, GracefulRestart)) -> GracefulRestart {
    asked.notification &= ours.notification;
    asked.long_lived = ours.long_lived.and(asked.long_lived);
    if let Some(LongLived { stale_time, .. }) = &mut asked.long_lived {
        *stale_time = ByFamily::from_fn(|it| stale_time[it].min(ours.stale_time(it)));
    }
    asked
}

fn common_dialect(we: &Capabilities, they: &Capabilities, external: bool) -> Dialect {
    let families = we.families.intersection(they.families);
    let extended = we.extended_message && they.extended_message;
    Dialect {
        families,
        four_byte_as: we.four_byte_as && they.four_byte_as,
        max_message: if extended {
            MAX_EXTENDED_MESSAGE
        } else {
            MAX_MESSAGE
        },
        accepts_extended: we.extended_message,
        add_path_in: families
            .intersection(we.add_path_receive)
            .intersection(they.add_path_send),
        add_path_out: families
            .intersection(we.add_path_send)
            .intersection(they.add_path_receive),
        extended_next_hop: families
            .intersection(we.extended_next_hop)
            .intersection(they.extended_next_hop),
        most_labels: ByFamily::from_fn(|it| {
            they.most_labels[it] * u8::from(families.contains(it) && we.most_labels[it] > 1)
        }),
        enhanced_refresh: we.enhanced_refresh && they.enhanced_refresh,
        takes_stale: (they.graceful_restart).is_some_and(|it| it.long_lived.is_some()),
        external,
        // No OPEN says these.
        is_over_ipv6: false,
        has_block_in_key: false,
        ambiguous_labels: crate::AmbiguousLabels::Refuse,
    }
}

/// Whether, of two connections with one peer, the one that we opened is kept (RFC 4271
/// section 6.8, RFC 6286 section 2.3).
pub fn we_win_collision(ours: &Open, theirs: &Agreement) -> bool {
    (ours.router_id, ours.asn) > (theirs.peer_router_id, theirs.peer_asn)
}
