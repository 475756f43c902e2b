//! Lists of prefixes and of AS numbers, in the JSON that `bgpq4 -j` writes.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, de::Error};

use crate::read_text;

/// A bound that is misspelt or null must not pass for one that is absent, which admits more.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an entry with `prefix` and `exact`")]
struct Entry {
    prefix: IpNet,
    exact: bool,
    #[serde(rename = "greater-equal", default, deserialize_with = "length")]
    shortest: Option<u8>,
    #[serde(rename = "less-equal", default, deserialize_with = "length")]
    longest: Option<u8>,
}

fn length<'de, D: Deserializer<'de>>(value: D) -> Result<Option<u8>, D::Error> {
    let refusal = |_| D::Error::custom("`less-equal` and `greater-equal` must be prefix lengths");
    u8::deserialize(value).map(Some).map_err(refusal)
}

/// The file as a list in TOML.
pub(crate) fn read(path: &Path) -> Result<String, Box<dyn std::error::Error>> {
    let lists: BTreeMap<String, Vec<Entry>> = serde_json::from_str(&read_text(path)?)?;
    let mut out = String::from("[");
    for (position, entry) in lists.values().flatten().enumerate() {
        let separator = if position == 0 { "" } else { ", " };
        write!(out, "{separator}\"{}", entry.prefix)?;
        if entry.exact == entry.shortest.or(entry.longest).is_some() {
            let either = "`\"exact\": true`, or `less-equal` or `greater-equal`";
            return Err(format!("{} must have either {either}", entry.prefix).into());
        }
        if !entry.exact {
            let shortest = entry.shortest.unwrap_or(entry.prefix.prefix_len());
            let longest = entry.longest.unwrap_or(entry.prefix.max_prefix_len());
            write!(out, " ge {shortest} le {longest}")?;
        }
        out.push('"');
    }
    Ok(out + "]")
}

/// A file of AS numbers, as `bgpq4 -j -t` writes it, as a list in TOML.
pub(crate) fn read_asns(path: &Path) -> Result<String, Box<dyn std::error::Error>> {
    let lists: BTreeMap<String, Vec<u32>> = serde_json::from_str(&read_text(path)?)?;
    Ok(format!("{:?}", Vec::from_iter(lists.values().flatten())))
}
