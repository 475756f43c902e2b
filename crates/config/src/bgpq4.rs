//! Prefix lists in the JSON that `bgpq4 -j` writes.
//!
//! Only the machine on which the operator works has these files, so they are written into the text
//! of the configuration before it goes to the cluster. Each list replaces its `file` key on the
//! same line, which keeps the line numbers in error messages true.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use ipnet::IpNet;
use serde::Deserialize;

use crate::error::Error;
use crate::file::At;

/// Only the keys that name files; the rest is checked once the text is whole.
#[derive(Deserialize)]
struct Outline {
    #[serde(default)]
    prefix_set: BTreeMap<String, BTreeMap<At<String>, At<toml::Value>>>,
}

#[derive(Deserialize)]
struct Entry {
    prefix: IpNet,
    exact: bool,
    #[serde(rename = "greater-equal")]
    shortest: Option<u8>,
    #[serde(rename = "less-equal")]
    longest: Option<u8>,
}

/// Replaces each `file = "..."` by `prefixes = [...]`.
pub(crate) fn inline(text: &str, folder: &Path) -> Result<String, Error> {
    let outline: Outline = toml::from_str(text).map_err(|e| Error::from_toml(&e, text))?;
    let mut edits = Vec::new();
    for set in outline.prefix_set.values().filter(|set| set.len() == 1) {
        for (key, value) in set.iter().filter(|(key, _)| key.as_str() == "file") {
            let Some(name) = value.as_str() else { continue };
            let path = folder.join(name);
            let list = read(&path).map_err(|problem| {
                let problem = format!("cannot use {}: {problem}", path.display());
                let remedy = "make it with `bgpq4 -j`; its name is relative to this file";
                value.mistake(problem, remedy).locate(text)
            })?;
            edits.push((key.span().start..value.span().end, list));
        }
    }
    edits.sort_by_key(|(span, _)| std::cmp::Reverse(span.start));
    let mut whole = text.to_owned();
    for (span, list) in edits {
        whole.replace_range(span, &list);
    }
    Ok(whole)
}

fn read(path: &Path) -> Result<String, Box<dyn std::error::Error>> {
    let lists: BTreeMap<String, Vec<Entry>> = serde_json::from_slice(&std::fs::read(path)?)?;
    let mut out = String::from("prefixes = [");
    for (position, entry) in lists.values().flatten().enumerate() {
        let separator = if position == 0 { "" } else { ", " };
        write!(out, "{separator}\"{}", entry.prefix)?;
        if !entry.exact {
            let shortest = entry.shortest.unwrap_or(entry.prefix.prefix_len());
            let longest = entry.longest.unwrap_or(entry.prefix.max_prefix_len());
            write!(out, " ge {shortest} le {longest}")?;
        }
        out.push('"');
    }
    Ok(out + "]")
}
