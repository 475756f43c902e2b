//! The keys of RPKI, RT-constrain, BMP, syslog, BFD and the removal of private ASes, as they are written.

use std::collections::BTreeSet;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{At, Texts};
use crate::{Facility, Monitored, Transport};

/// Where ROAs come from, for `match.rpki` in import policies.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename = "Rpki")]
pub(crate) struct RpkiKeys {
    /// RTR caches (RFC 8210), such as "192.0.2.53:3323" or "rpki.example.net:3323". The first that works is used.
    pub(crate) caches: At<Texts>,
    /// The cache is asked for news at least once in so many seconds, also without a Serial Notify. Default: 30.
    pub(crate) refresh: Option<At<u32>>,
    /// For so many seconds ROAs are kept while no cache works. Default: what the cache says, usually 7200.
    pub(crate) expire: Option<At<u32>>,
    /// For so many seconds at most, a cluster that has just started holds back the routes whose import
    /// policy needs ROAs. Default: 20.
    pub(crate) startup_wait: Option<u16>,
}

/// Settings for peers with the family "rt-constrain", which are sent only the VPN routes that they ask for.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename = "RtConstrain")]
pub(crate) struct RtConstrainKeys {
    /// Which routes we ask these peers for. Default: "default".
    pub(crate) send: Option<At<Sent>>,
    /// For so many seconds at most, our End-of-RIB in the VPN families waits for the peer's in this one.
    /// Routes do not wait. Default: 60.
    pub(crate) wait: Option<At<u16>>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Sent {
    /// All, by the default target.
    Default,
    /// Those that any peer has asked us for. Not for eBGP.
    Memberships,
}

/// A BMP collector, to which the cluster connects from its service address.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CollectorKeys {
    /// Its address and port, such as "192.0.2.9:1790" or "[2001:db8::9]:1790".
    pub(crate) address: At<String>,
    /// What it is sent. Default: all three.
    pub(crate) tables: Option<BTreeSet<Monitored>>,
    /// The seconds between statistics reports, or 0 for none. Default: 60.
    pub(crate) statistics_interval: Option<u16>,
}

/// A syslog server, to which the leader sends the cluster's events from its own address.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct SyslogKeys {
    /// Its address and port, such as "192.0.2.9:514" or "[2001:db8::9]:514".
    pub(crate) address: At<String>,
    /// Default: "tcp".
    #[serde(default)]
    pub(crate) transport: Transport,
    /// Default: "daemon".
    #[serde(default)]
    pub(crate) facility: Facility,
}

/// BFD with a group's peers (RFC 5880), single-hop or multihop as each peer chooses.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "keys such as `bfd.enabled = true`")]
pub(crate) struct BfdKeys {
    /// Default: true if any other key of `bfd` is given.
    pub(crate) enabled: Option<bool>,
    /// The shortest interval at which peers may send. Their multiplier says after how many they are dead. Default: 100.
    pub(crate) receive_ms: Option<At<u16>>,
    /// The shortest interval at which we send. Default: 500.
    pub(crate) transmit_ms: Option<At<u16>>,
    /// After how many of those intervals peers are to give us up. Default: 10.
    pub(crate) multiplier: Option<At<u8>>,
    /// Keep the routes of a peer with graceful restart whose BFD shares the fate of its control plane
    /// (RFC 5882 section 4.3). Default: true.
    pub(crate) graceful: Option<bool>,
}

/// What becomes of private AS numbers in a path that leaves our AS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Removal {
    /// They stay.
    Keep,
    /// They are removed.
    All,
    /// Each is replaced by our AS, so the path keeps its length.
    Replace,
    /// They are removed from a path that has no public AS number.
    IfAllPrivate,
}
