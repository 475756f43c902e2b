//! A text that `config show` has printed can be applied: each hidden secret stays as it is in force.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::path::Path;

use toml::de::{DeTable, DeValue};

use crate::error::Mistake;
use crate::secret::HIDDEN;
use crate::{Config, Error, peer_name, peer_range, shared};

/// A secret in a text.
struct Place {
    /// Whose it is, in words that stay the same when entries are moved or respelt.
    owner: String,
    span: Range<usize>,
    is_hidden: bool,
}

fn places(text: &str) -> Result<Vec<Place>, Error> {
    let _turn = shared::turn();
    let document = DeTable::parse(text).map_err(|error| Error::from_toml(&error, text))?;
    let section = |name: &str| document.get_ref().get(name).map(|it| it.get_ref());
    let mut all = Vec::new();
    let mut note = |table: &DeValue, owner: &dyn Fn() -> String| {
        all.extend(table.get("password").map(|value| Place {
            owner: owner(),
            span: value.span(),
            is_hidden: value.get_ref().as_str() == Some(HIDDEN),
        }));
    };
    if let Some(steering) = section("steering") {
        note(steering, &|| "[steering]".to_owned());
    }
    for (name, group) in section("group")
        .and_then(DeValue::as_table)
        .into_iter()
        .flatten()
    {
        note(group.get_ref(), &|| format!("[group.{name}]"));
    }
    for peer in section("peer")
        .and_then(DeValue::as_array)
        .into_iter()
        .flatten()
    {
        let address = peer.get_ref().get("address");
        let address = address
            .and_then(|it| it.get_ref().as_str())
            .unwrap_or_default();
        let name = || peer_range(address).map_or(address.to_owned(), peer_name);
        note(peer.get_ref(), &|| format!("the peer {}", name()));
    }
    for (name, chain) in section("key_chain")
        .and_then(DeValue::as_table)
        .into_iter()
        .flatten()
    {
        let keys = chain
            .get_ref()
            .get("key")
            .and_then(|it| it.get_ref().as_table());
        for (id, key) in keys.into_iter().flatten() {
            note(key.get_ref(), &|| format!("key {id} of [key_chain.{name}]"));
        }
    }
    all.sort_by_key(|it| it.span.start);
    Ok(all)
}

/// `text` with what `secret_of` gives, as TOML, in the place of each hidden secret.
fn filled<'a>(text: &str, secret_of: impl Fn(&str) -> Option<&'a str>) -> Result<String, Error> {
    let (mut whole, mut copied) = (String::new(), 0);
    for Place { owner, span, .. } in places(text)?.into_iter().filter(|it| it.is_hidden) {
        let unmatched = || Mistake {
            span: span.clone(),
            problem: format!("{HIDDEN} keeps the secret that is in force, but {owner} has none"),
            remedy: "write the secret itself, or name a file that holds it".to_owned(),
        };
        whole += &text[copied..span.start];
        whole += secret_of(&owner).ok_or_else(|| unmatched().locate(text))?;
        copied = span.end;
    }
    Ok(whole + &text[copied..])
}

/// `text` with a secret that nobody knows in the place of each hidden one.
pub(crate) fn with_stand_ins(text: &str) -> Result<Cow<'_, str>, Error> {
    if !text.contains(HIDDEN) {
        return Ok(text.into());
    }
    let unknown = format!("'{:016x}'", RandomState::new().hash_one(text.len()));
    filled(text, |_| Some(&unknown)).map(Cow::Owned)
}

impl Config {
    /// A new `text` with this configuration's secrets in the place of those that it hides.
    pub fn fill_in_secrets<'a>(&'a self, text: &'a str) -> Result<Cow<'a, str>, Error> {
        if !text.contains(HIDDEN) {
            return Ok(text.into());
        }
        // Comments are shown without their passwords too, and that alone is no change.
        if text.trim_end() == self.public_text().trim_end() {
            return Ok(self.text().into());
        }
        let own = places(self.text())?.into_iter();
        let own = BTreeMap::from_iter(own.map(|it| (it.owner, &self.text()[it.span])));
        filled(text, |owner| own.get(owner).copied()).map(Cow::Owned)
    }

    /// Like [`Config::load`], for a file that is only checked, or sent to a cluster. Its secrets may be hidden.
    /// They stay so in its text, and none of the others must be used.
    pub fn load_for_change(path: &Path) -> Result<Config, Error> {
        Config::load_with(path, usize::MAX, |text, most_bytes| {
            Ok(Config {
                text: text.to_owned(),
                ..Config::parse_within(&with_stand_ins(text)?, most_bytes)?
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IN_FORCE: &str = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1', '2001:db8::1'] }\n\
        [group.a]\nrole = 'client'\npassword = 'of-a' # password = 'earlier'\n\
        [group.b]\nrole = 'client'\n\
        [[peer]]\naddress = '2001:db8::7'\ngroup = 'a'\npassword = '''of-7'''\n\
        [[peer]]\naddress = '10.0.0.8'\ngroup = 'a'\n";

    fn applied(edit: impl Fn(String) -> String) -> Result<Config, Error> {
        let old = Config::parse(IN_FORCE).unwrap();
        Config::parse_new(&old.fill_in_secrets(&edit(old.public_text()))?)
    }

    #[test]
    fn a_shown_text_is_the_one_in_force() {
        assert_eq!(applied(|shown| shown + "\n").unwrap().text(), IN_FORCE);
    }

    #[test]
    fn a_hidden_secret_follows_its_entry_wherever_that_moves() {
        let first = "[[peer]]\naddress = '10.0.0.9'\ngroup = 'b'\npassword = 'new'\n[group.a]";
        let edit = |it: String| {
            it.replace("[group.a]", first)
                .replace("db8::7", "DB8:0::7/128")
        };
        let config = applied(edit).unwrap();
        for (peer, secret) in [
            ("2001:db8::7", "of-7"),
            ("10.0.0.8", "of-a"),
            ("10.0.0.9", "new"),
        ] {
            let group = &config.peer(peer.parse().unwrap()).unwrap().group;
            assert_eq!(group.keys().next().unwrap().as_ref(), secret.as_bytes());
        }
    }

    #[test]
    fn a_hidden_secret_that_matches_nothing_is_refused() {
        for (before, after, cause) in [
            ("db8::7", "db8::6", "the peer 2001:db8::6 has none"),
            (
                "[group.b]",
                "[group.b]\npassword = '<hidden>'",
                "[group.b] has none",
            ),
            (
                "'10.0.0.8'",
                "'10.0.0.8'\npassword = '<hidden>'",
                "the peer 10.0.0.8 has none",
            ),
            (
                "[group.b]",
                "[steering]\npassword = '<hidden>'\n[group.b]",
                "[steering] has none",
            ),
        ] {
            let error = applied(|it| it.replace(before, after))
                .unwrap_err()
                .to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn a_shown_file_can_be_sent_and_start_a_node_but_not_found_a_cluster() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let shown = Config::parse(IN_FORCE).unwrap().public_text();
        std::fs::write(&file, &shown).unwrap();
        assert_eq!(Config::load_for_change(file.path()).unwrap().text(), shown);
        assert!(Config::load(file.path()).is_err());
        // Bug 3109.
        let texts = [Config::load_within, Config::load_old]
            .map(|it| it(file.path(), usize::MAX).unwrap().text);
        assert_ne!(texts[0], texts[1]);
    }
}
