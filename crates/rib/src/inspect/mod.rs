//! Answers to an operator's questions, from copies of the tables.
//!
//! A routing thread only copies an [`Excerpt`]. The rules that routing runs are then run on that again,
//! on another thread: `inbound` those of import, `outbound` those of export, and `preview` both, with
//! the decision process between them, under two configurations; `census` counts. So routing keeps no record of what it
//! has refused, and counts nothing for each route.

mod by_targets;
mod census;
mod inbound;
mod outbound;
mod preview;
#[cfg(test)]
mod tests;

pub use self::{
    census::{ExportCensus, Hits, ImportCensus, Likes},
    inbound::{Accepted, Importer, Refusal},
    outbound::{Outbound, Withheld},
    preview::{
        Backups, Batch, Counts, Example, Findings, Kind, Losses, Neighbour, Outage, Preview,
    },
};
pub use crate::{
    change_log::{Buckets, ChangeCursor, Changes, bucket_of},
    excerpt::{Excerpt, Keys, Nlri, Picker, Row, Window},
    loc_rib::LinkStateChanges,
};

use bgp::{Family, Key, Membership, with_format};
use config::{Destination, Policy};

use crate::family::typed;

/// What a policy can see of a key.
pub fn destination(key: &Key) -> Destination {
    with_format!(key.family(), F => Destination::of::<F>(&typed::<F>(key)))
}

/// The one route of a family that we may originate: a default route, or the default target.
pub fn own_key(family: Family) -> Option<Key> {
    Key::default_route(family)
        .or((family == Family::RtConstrain).then(|| Membership::DEFAULT.key().into()))
}

/// [`class_of`] for import, where ROAs can tell routes apart too.
fn import_class(
    (key, attrs): (&Key, &[u8]),
    policy: &Policy,
    config: &config::Config,
    roas_and_costs: &crate::RoasAndCosts,
) -> u64 {
    if !policy.validates() {
        return class_of(key, policy);
    }
    let to = destination(key);
    policy.class(to.with_validity(roas_and_costs.validity(to, attrs, config.router.asn)))
}

/// Keys of one family and class fare alike under `policy`, given the same path.
pub fn class_of(key: &Key, policy: &Policy) -> u64 {
    match policy.is_selective() {
        // A group may originate its own in place of this one.
        _ if key.is_default_route() => u64::MAX,
        true => policy.class(destination(key)),
        false => 0,
    }
}
