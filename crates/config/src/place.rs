//! Places in the network, and how many paths are chosen for each.
//!
//! Optimal route reflection (RFC 9107) runs the decision process once for each place, with the IGP
//! costs as they are from there. ADD-PATH (RFC 7911) runs it again on the paths that are left. The
//! places of a configuration are all that a shard's owner needs to know of either.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use toml::Value;

use crate::build::{Checked, range, require};
use crate::file::{self, At};
use crate::longest::Longest;
use crate::{Group, Igp, fingerprint};

/// The most paths to one prefix that a peer is sent. `send = "all"` stands for this many.
pub const MOST_PATHS: u8 = 64;

/// A decision counts its places in one byte.
const MOST_PLACES: usize = 255;

/// Names a place. It comes from the name alone, so it means the same in every configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlaceId(pub u32);

impl PlaceId {
    /// The reflector's own place, whose costs are those of `[igp]`.
    pub const OWN: PlaceId = PlaceId(0);

    /// The id of `[igp.place.NAME]`.
    pub fn named(name: &str) -> PlaceId {
        PlaceId((fingerprint(&name) as u32).max(1))
    }
}

/// A point from which paths are weighed.
#[derive(Clone, Debug)]
pub struct Place {
    /// What decisions call it.
    pub id: PlaceId,
    /// The cost of each next hop from here.
    pub igp: Igp,
    /// The most paths to a prefix that any of its groups is sent.
    pub depth: u8,
}

/// What a group offers of RFC 7911. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddPath {
    /// Its peers may send several paths to a prefix.
    pub receive: bool,
    /// How many of the best paths they are sent, if they can take more than one.
    pub send: Option<u8>,
}

pub(crate) fn add_path(written: &file::AddPath) -> Checked<AddPath> {
    let count = |send: &At<Value>| {
        let count = match &**send {
            Value::String(word) if word == "all" => Some(MOST_PATHS),
            Value::Integer(count) => u8::try_from(*count).ok(),
            _ => None,
        };
        let usable = count.filter(|count| (1..=MOST_PATHS).contains(count));
        usable.ok_or_else(|| {
            let remedy = format!("write a number from 1 to {MOST_PATHS}, or \"all\"");
            send.mistake("this is not a number of paths that can be sent", remedy)
        })
    };
    Ok(AddPath {
        receive: written.receive,
        send: written.send.as_ref().map(count).transpose()?,
    })
}

/// The id of each named place.
pub(crate) fn ids(written: &file::Igp) -> Checked<BTreeMap<&str, PlaceId>> {
    let mut ids = BTreeMap::new();
    for name in written.place.keys() {
        let id = PlaceId::named(name);
        let problem = format!("there are more than {MOST_PLACES} places");
        let remedy = "let groups that are near each other share one";
        require(ids.len() < MOST_PLACES, name, &problem, remedy)?;
        let unique = ids.values().all(|&other| other != id);
        let problem = "this name has the same hash as that of another place";
        require(unique, name, problem, "change it a little")?;
        ids.insert(name.as_str(), id);
    }
    Ok(ids)
}

/// The reflector's own place, then the named ones. One without groups counts too, so that its
/// choices are there before a group moves to it.
pub(crate) fn places(
    written: &file::Igp,
    groups: &BTreeMap<&str, Arc<Group>>,
) -> Checked<Vec<Place>> {
    let place = |id, default_cost, costs| {
        let here = groups.values().filter(|group| group.place == id);
        let depth = here.filter_map(|group| group.add_path.send).max();
        Ok(Place {
            id,
            igp: igp(default_cost, costs)?,
            depth: depth.unwrap_or(1),
        })
    };
    let own = place(PlaceId::OWN, written.default_cost, &written.costs);
    let named = (written.place.iter())
        .map(|(name, named)| place(PlaceId::named(name), named.default_cost, &named.costs));
    std::iter::once(own).chain(named).collect()
}

fn igp(default_cost: u32, written: &BTreeMap<At<String>, u32>) -> Checked<Igp> {
    let mut costs = Longest::default();
    for (next_hop, cost) in written {
        let new = costs.insert(range(next_hop, next_hop)?, *cost);
        require(new, next_hop, "this has two costs", "keep one of them")?;
    }
    Ok(Igp {
        default_cost,
        costs,
    })
}
