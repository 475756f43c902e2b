//! The files that a configuration names: lists and passwords.
//!
//! Only the machine on which the operator works may have them, so they are written into the text
//! of the configuration before it goes to the cluster. Each replaces its key on the same line,
//! which keeps the line numbers in error messages true.

use std::path::Path;

use toml::de::DeTable;

use crate::error::{Error, Mistake};
use crate::{bgpq4, secret};

/// A key that names a file, in some section, in each of its entries, or in each `key` of those.
struct Reference {
    section: &'static str,
    key: &'static str,
    /// The key that takes its place. An entry that has both is left for the checks to refuse.
    becomes: &'static str,
    /// Makes that key's value from the file.
    read: fn(&Path) -> Result<String, Box<dyn std::error::Error>>,
    remedy: &'static str,
}

const REFERENCES: [Reference; 6] = [
    Reference {
        section: "prefix_set",
        key: "file",
        becomes: "prefixes",
        read: bgpq4::read,
        remedy: "make it with `bgpq4 -j`; its name is relative to this file",
    },
    Reference {
        section: "as_set",
        key: "file",
        becomes: "asns",
        read: bgpq4::read_asns,
        remedy: "make it with `bgpq4 -j -t`; its name is relative to this file",
    },
    password_file("group"),
    password_file("peer"),
    password_file("steering"),
    password_file("key_chain"),
];

const fn password_file(section: &'static str) -> Reference {
    Reference {
        section,
        key: "password_file",
        becomes: "password",
        read: secret::read,
        remedy: "put the password alone in it, with mode 0600; its name is relative to this file",
    }
}

/// The text with the content of each file in place of its name. None is read that is longer than `most_bytes`.
pub(crate) fn inline(text: &str, folder: &Path, most_bytes: usize) -> Result<String, Error> {
    let document = DeTable::parse(text).map_err(|error| Error::from_toml(&error, text))?;
    let mut edits = Vec::new();
    for reference in &REFERENCES {
        let section = document.get_ref().get(reference.section);
        let listed = section.and_then(|section| section.get_ref().as_array());
        let section = section.and_then(|section| section.get_ref().as_table());
        let named = section.into_iter().flat_map(DeTable::values);
        let entries = named.chain(listed.into_iter().flatten());
        let entries = Vec::from_iter(entries.filter_map(|entry| entry.get_ref().as_table()));
        let chained = (entries.iter()).filter_map(|entry| entry.get("key")?.get_ref().as_table());
        let keys = chained
            .flat_map(DeTable::values)
            .filter_map(|it| it.get_ref().as_table());
        for entry in entries.iter().copied().chain(keys).chain(section) {
            if let Some((key, value)) = entry.get_key_value(reference.key)
                && let Some(name) = value.get_ref().as_str()
                && !entry.contains_key(reference.becomes)
            {
                let path = folder.join(name);
                let content = match path.metadata() {
                    Ok(it) if it.len() > most_bytes as u64 => {
                        Err("it is too long for the budget that is in force".into())
                    }
                    _ => (reference.read)(&path),
                };
                let content = content.map_err(|problem| {
                    let mistake = Mistake {
                        span: value.span(),
                        problem: format!("cannot use {}: {problem}", path.display()),
                        remedy: reference.remedy.to_owned(),
                    };
                    mistake.locate(text)
                })?;
                let span = key.span().start..value.span().end;
                edits.push((span, format!("{} = {content}", reference.becomes)));
            }
        }
    }
    edits.sort_by_key(|(span, _)| std::cmp::Reverse(span.start));
    let mut whole = text.to_owned();
    for (span, setting) in edits {
        whole.replace_range(span, &setting);
    }
    Ok(whole)
}
