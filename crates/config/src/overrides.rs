//! The keys of a group that a peer sets for itself.
//!
//! They are merged with the group's as TOML, before either has a type. So every key of a group works
//! for a peer, with the same checks, and no list of keys can fall behind.

use serde::Deserialize;
use toml::Spanned;
use toml::de::{DeString, DeTable, DeValue, Deserializer, ValueDeserializer};

use crate::check::Checked;
use crate::error::{Error, Mistake};
use crate::file::{File, GROUP_KEYS, Group};
use crate::wording;

type Setting<'t> = (Spanned<DeString<'t>>, Spanned<DeValue<'t>>);

pub(crate) struct Overrides<'t> {
    /// The section `group`, as it is written.
    groups: Option<DeValue<'t>>,
    /// For each peer, in the order of the file.
    of_peers: Vec<Vec<Setting<'t>>>,
}

/// Reads a text, and sets its peers' overrides aside.
pub(crate) fn parse(text: &str) -> Result<(File, Overrides<'_>), Error> {
    let refusal = |error| Error::from_toml(&error, text);
    let mut document = DeTable::parse(text).map_err(refusal)?;
    let of_peers = match document.get_mut().get_mut("peer").map(Spanned::get_mut) {
        Some(DeValue::Array(peers)) => peers.iter_mut().map(take_group_keys).collect(),
        _ => Vec::new(),
    };
    let groups = (document.get_ref().get("group"))
        .filter(|_| of_peers.iter().any(|it| !it.is_empty()))
        .map(|it| it.get_ref().clone());
    let file = File::deserialize(Deserializer::from(document)).map_err(refusal)?;
    Ok((file, Overrides { groups, of_peers }))
}

fn take_group_keys<'t>(peer: &mut Spanned<DeValue<'t>>) -> Vec<Setting<'t>> {
    let DeValue::Table(peer) = peer.get_mut() else {
        return Vec::new();
    };
    let keys = peer
        .keys()
        .filter(|it| GROUP_KEYS.contains(&**it.get_ref()));
    let keys = Vec::from_iter(keys.cloned());
    (keys.iter().filter_map(|key| peer.remove_entry(key))).collect()
}

impl Overrides<'_> {
    /// Whether some peer sets this key.
    pub(crate) fn have(&self, key: &str) -> bool {
        self.of_peers
            .iter()
            .flatten()
            .any(|it| it.0.get_ref() == key)
    }

    /// The settings of a group as the peer of this number has them, unless it overrides none.
    pub(crate) fn merged(&self, peer: usize, group: &str) -> Checked<Option<Group>> {
        let (own, inherited) = (
            &self.of_peers[peer],
            self.groups.as_ref().and_then(|it| it.get(group)),
        );
        let Some(mut merged) = inherited.filter(|_| !own.is_empty()).cloned() else {
            return Ok(None);
        };
        if let DeValue::Table(table) = merged.get_mut() {
            // Either takes the place of the other.
            const SIGNING: [&str; 2] = ["password", "key_chain"];
            if own.iter().any(|it| SIGNING.contains(&&**it.0.get_ref())) {
                SIGNING.iter().for_each(|&key| _ = table.remove(key));
            }
            merge(table, own.iter().cloned().collect());
        }
        let merged = Group::deserialize(ValueDeserializer::from(merged));
        merged.map(Some).map_err(|error| {
            let (problem, remedy) = wording::reword(error.message());
            Mistake {
                span: error.span().unwrap_or_default(),
                problem,
                remedy,
            }
        })
    }
}

/// A table is merged key by key, so `add_path.send` leaves the group's `add_path.receive` alone.
fn merge<'t>(inherited: &mut DeTable<'t>, own: DeTable<'t>) {
    for (key, value) in own {
        let span = value.span();
        match (
            inherited.get_mut(&key).map(Spanned::get_mut),
            value.into_inner(),
        ) {
            (Some(DeValue::Table(inherited)), DeValue::Table(own)) => merge(inherited, own),
            (_, value) => drop(inherited.insert(key, Spanned::new(span, value))),
        }
    }
}
