//! What a session has carried.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Counts that begin with the TCP connection, and move with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct SessionCounters {
    /// What we have acknowledged, before import policy and RFC 7606.
    pub received: MessageCounts,
    /// What we have written. That includes the session's `backlog_bytes`.
    pub sent: MessageCounts,
    /// About how many routes the peer has announced or withdrawn in the last minute.
    pub churn_per_minute: u64,
    /// The session was handed over by a release without counters, so they begin only there.
    pub begin_at_hand_over: bool,
}

/// One direction of a connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MessageCounts {
    /// The offset in the stream at which the last of these messages ends.
    pub bytes: u64,
    /// Messages of all types.
    pub messages: u64,
    /// OPEN messages.
    pub opens: u64,
    /// UPDATE messages.
    pub updates: u64,
    /// NOTIFICATION messages.
    pub notifications: u64,
    /// KEEPALIVE messages.
    pub keepalives: u64,
    /// ROUTE-REFRESH messages.
    pub route_refreshes: u64,
    /// The families that some UPDATE was about.
    pub families: Vec<UpdateCounts>,
}

/// The UPDATEs of one family.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UpdateCounts {
    /// Its name.
    pub family: String,
    /// End-of-RIB is one of them.
    pub updates: u64,
    /// Routes that they announced.
    pub announcements: u64,
    /// Routes that they withdrew.
    pub withdrawals: u64,
}

impl MessageCounts {
    /// The report of a stream that has been counted up to `bytes`.
    pub fn new(counts: &bgp::Counts, bytes: u64) -> MessageCounts {
        let [opens, updates, notifications, keepalives, route_refreshes] = counts.messages;
        let family = |(family, counts): &(bgp::Family, bgp::FamilyCounts)| UpdateCounts {
            family: family.to_string(),
            updates: counts.updates,
            announcements: counts.announcements,
            withdrawals: counts.withdrawals,
        };
        MessageCounts {
            bytes,
            messages: counts.messages.iter().sum(),
            opens,
            updates,
            notifications,
            keepalives,
            route_refreshes,
            families: counts.families.iter().map(family).collect(),
        }
    }

    /// Each type's count, under its name in RFC 4271 and RFC 2918.
    pub fn by_type(&self) -> [(&'static str, u64); 5] {
        [
            ("OPEN", self.opens),
            ("UPDATE", self.updates),
            ("NOTIFICATION", self.notifications),
            ("KEEPALIVE", self.keepalives),
            ("ROUTE-REFRESH", self.route_refreshes),
        ]
    }

    /// The announcements and withdrawals of all families.
    pub fn changes(&self) -> u64 {
        let each = self.families.iter();
        each.map(|it| it.announcements + it.withdrawals).sum()
    }
}
