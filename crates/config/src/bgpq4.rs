//! Lists of prefixes and of AS numbers, in the JSON that `bgpq4 -j` writes.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use ipnet::IpNet;
use serde::de::{DeserializeOwned, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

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

/// The lists of a file, by name. `bgpq4` calls every list `NN` by default, so those of one name are joined.
struct Lists<T>(BTreeMap<String, Vec<T>>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Lists<T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Vec<T>, A::Error> {
        while let Some((name, list)) = map.next_entry::<_, Vec<T>>()? {
            self.0.entry(name).or_default().extend(list);
        }
        Ok(self.0.into_values().flatten().collect())
    }
}

fn entries<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>, Box<dyn std::error::Error>> {
    let text = read_text(path)?;
    let mut json = serde_json::Deserializer::from_str(&text);
    let all = json.deserialize_map(Lists(BTreeMap::new()))?;
    json.end()?;
    Ok(all)
}

/// The file as a list in TOML.
pub(crate) fn read(path: &Path) -> Result<String, Box<dyn std::error::Error>> {
    let mut out = String::from("[");
    for (position, entry) in entries::<Entry>(path)?.iter().enumerate() {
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
    Ok(format!("{:?}", entries::<u32>(path)?))
}
