//! Adding, replacing and removing `[[peer]]` entries.

mod layout;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::Path;

use ipnet::IpNet;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::check::parse_range;
use crate::{Config, Error, inline, is_one_address, shared};
use layout::Layout;

/// The keys of a `[[peer]]` entry, not checked yet. It may hold a password, so it cannot be printed.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PeerEntry(Table);

impl JsonSchema for PeerEntry {
    fn schema_name() -> Cow<'static, str> {
        "PeerEntry".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        schemars::json_schema!({
            "description": "The keys of a [[peer]] entry, as `stratus config schema` describes them.",
            "type": "object",
            "properties": { "address": { "type": "string" }, "group": { "type": "string" } },
            "required": ["group"],
        })
    }
}

impl PeerEntry {
    /// The entries of a text that has nothing else. The password files that they name are read from `folder`.
    pub fn read_all(text: &str, folder: &Path) -> Result<Vec<PeerEntry>, Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Entries {
            #[serde(default)]
            peer: Vec<PeerEntry>,
        }
        let text = inline::inline(text, folder, usize::MAX)?;
        let entries = toml::from_str::<Entries>(&text);
        Ok(entries.map_err(|it| Error::from_toml(&it, &text))?.peer)
    }

    /// The same for a file.
    pub fn load_all(path: &Path) -> Result<Vec<PeerEntry>, Error> {
        let text = std::fs::read_to_string(path).map_err(|it| Error::unreadable(path, &it))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        PeerEntry::read_all(&text, folder).map_err(|it| it.in_file(path))
    }

    /// An entry from `KEY=VALUE` settings. A value is TOML, or else is taken for text. Space around it does not count.
    pub fn from_settings(settings: &[(&str, String)]) -> Result<PeerEntry, Error> {
        let line = |(key, value): &(&str, String)| match value.trim().parse::<Value>() {
            Ok(Value::Datetime(_)) | Err(_) => format!("{key} = {}\n", Self::quoted(value.trim())),
            Ok(value) => format!("{key} = {value}\n"),
        };
        let text = "[[peer]]\n".to_owned() + &String::from_iter(settings.iter().map(line));
        let entries = PeerEntry::read_all(&text, Path::new(""));
        Ok(entries.map_err(|it| it.about("an option"))?.swap_remove(0))
    }

    /// `text` as a string in TOML.
    pub fn quoted(text: &str) -> String {
        Value::from(text).to_string()
    }

    /// This entry for `address`. Fails if it names another.
    pub fn at(mut self, address: &str) -> Result<PeerEntry, Error> {
        if self.0.contains_key("address") && self.range()? != peer_range(address)? {
            let problem = format!("the entry has another address than {address}");
            return Err(Error::new(problem, "leave its `address` out"));
        }
        self.0.insert("address".into(), address.into());
        Ok(self)
    }

    /// The address or range that it is for.
    pub fn range(&self) -> Result<IpNet, Error> {
        match self.0.get("address").and_then(Value::as_str) {
            Some(address) => peer_range(address),
            None => Err(Error::new(
                "a peer has no `address`",
                "give each an address or a prefix, in quotes",
            )),
        }
    }
}

/// Reads the `address` of a peer.
pub fn peer_range(address: &str) -> Result<IpNet, Error> {
    parse_range(address).map_err(|(problem, remedy)| Error::new(problem, remedy))
}

/// A range as operators write it: one address has no length.
pub fn peer_name(range: IpNet) -> String {
    match is_one_address(range) {
        true => range.addr().to_string(),
        false => range.to_string(),
    }
}

/// A change of some peers' entries. Making it twice is the same as making it once.
pub enum PeerEdit {
    /// Each is added, or replaces the entry with its address.
    Put(Vec<(IpNet, PeerEntry)>),
    /// The entries with just these addresses go.
    Remove(BTreeSet<IpNet>),
}

impl PeerEdit {
    /// Adds or replaces these.
    pub fn put(entries: Vec<PeerEntry>) -> Result<PeerEdit, Error> {
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        for entry in entries {
            let range = entry.range()?;
            if !seen.insert(range) {
                let problem = format!("{} is listed twice", peer_name(range));
                return Err(Error::new(problem, "keep one entry"));
            }
            all.push((range, entry));
        }
        Ok(PeerEdit::Put(all))
    }

    /// Removes the entries with these addresses.
    pub fn remove(addresses: &[String]) -> Result<PeerEdit, Error> {
        let ranges = addresses.iter().map(|it| peer_range(it));
        Ok(PeerEdit::Remove(ranges.collect::<Result<_, _>>()?))
    }

    /// The addresses and ranges that it names.
    pub fn ranges(&self) -> Vec<IpNet> {
        match self {
            PeerEdit::Put(entries) => entries.iter().map(|it| it.0).collect(),
            PeerEdit::Remove(ranges) => ranges.iter().copied().collect(),
        }
    }

    /// The text of `old` after this edit, not checked yet. Every byte outside the entries that change stays.
    pub fn text_after(&self, old: &Config) -> Result<String, Error> {
        let _turn = shared::turn();
        let edited = Layout::of(old.text()).and_then(|layout| match self {
            PeerEdit::Put(entries) => layout.with(entries),
            PeerEdit::Remove(ranges) => Some(layout.without(ranges)),
        });
        edited.ok_or_else(Error::cannot_edit)
    }

    /// Names the entry in which the edited `text` has an `error`, as the caller has never seen that text's lines.
    pub fn blame(&self, error: Error, text: &str) -> Error {
        let _turn = shared::turn();
        let range = (error.line()).and_then(|line| Layout::of(text)?.entry_at(line));
        match range.filter(|it| self.ranges().contains(it)) {
            Some(range) => error.about(format!("peer {}", peer_name(range))),
            None => error.about("the configuration in force"),
        }
    }
}
