//! The files that a configuration names: lists and passwords.
//!
//! Only the machine on which the operator works may have them, so they are written into the text
//! of the configuration before it goes to the cluster. Each replaces its key on the same line,
//! which keeps the line numbers in error messages true. A comment at the end of that line keeps the names,
//! so that `config show` can write a master copy that follows the files again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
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

/// Begins the comment. A list follows, with a name for each [`Place`] of the line, which is empty if it had none.
const NAMES: &str = " # stratus has read ";

/// A key that names a file, or that has what one could hold.
struct Place {
    reference: &'static Reference,
    /// Of the key with its value.
    span: Range<usize>,
    /// The file, and where its name stands.
    name: Option<(String, Range<usize>)>,
}

/// By the offset at which their line ends.
fn places(text: &str) -> Result<BTreeMap<usize, Vec<Place>>, Error> {
    let document = DeTable::parse(text).map_err(|error| Error::from_toml(&error, text))?;
    let mut all = Vec::new();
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
            let written = [reference.becomes, reference.key].map(|it| entry.get_key_value(it));
            let ((key, value), name) = match written {
                [Some(content), _] if !content.1.get_ref().is_table() => (content, None),
                [None, Some(name)] if name.1.get_ref().is_str() => {
                    (name, name.1.get_ref().as_str())
                }
                _ => continue,
            };
            all.push(Place {
                reference,
                span: key.span().start..value.span().end,
                name: name.map(|it| (it.to_owned(), value.span())),
            });
        }
    }
    all.sort_by_key(|it| it.span.start);
    let (mut lines, mut end) = (BTreeMap::<_, Vec<_>>::new(), 0);
    for place in all {
        if place.span.end > end {
            let rest = &text[place.span.end..];
            end = place.span.end + rest.find(['\r', '\n']).unwrap_or(rest.len());
        }
        lines.entry(end).or_default().push(place);
    }
    Ok(lines)
}

/// `edits` are in order.
fn edited(text: &str, edits: Vec<(Range<usize>, String)>) -> String {
    let (mut whole, mut copied) = (String::new(), 0);
    for (span, new) in edits {
        whole.extend([&text[copied..span.start], &new]);
        copied = span.end;
    }
    whole + &text[copied..]
}

/// The text with the content of each file in place of its name. None is read that is longer than `most_bytes`.
pub(crate) fn inline(text: &str, folder: &Path, most_bytes: usize) -> Result<String, Error> {
    let mut edits = Vec::new();
    for (end, line) in places(text)? {
        for Place {
            reference,
            span,
            name,
        } in &line
        {
            let Some((name, at)) = name else { continue };
            let path = folder.join(name);
            let content = match path.metadata() {
                Ok(it) if it.len() > most_bytes as u64 => {
                    Err("it is too long for the budget that is in force".into())
                }
                _ => (reference.read)(&path),
            };
            let content = content.map_err(|problem| {
                let mistake = Mistake {
                    span: at.clone(),
                    problem: format!("cannot use {}: {problem}", path.display()),
                    remedy: reference.remedy.to_owned(),
                };
                mistake.locate(text)
            })?;
            edits.push((span.clone(), format!("{} = {content}", reference.becomes)));
        }
        let names = Vec::from_iter(
            line.iter()
                .map(|it| it.name.as_ref().map_or("", |it| &it.0)),
        );
        // No comment can stand inside a string of several lines.
        let rest = &text[line.last().map_or(end, |it| it.span.end)..end];
        if names.iter().any(|it| !it.is_empty())
            && !["'''", "\"\"\""].iter().any(|it| rest.contains(it))
        {
            edits.push((end..end, format!("{NAMES}{}", serde_json::json!(names))));
        }
    }
    Ok(edited(text, edits))
}

/// A text that a cluster has, with the names of files in place of what was read from them, as far as those in
/// `folder` still hold just that. Also returns the names of the others, whose content stays. A hidden secret is always
/// among them, as a file with another would undo somebody's change unseen.
pub fn with_file_names(text: &str, folder: &Path) -> Result<(String, BTreeSet<String>), Error> {
    let (mut edits, mut missing) = (Vec::new(), BTreeSet::new());
    for (end, line) in places(text)? {
        let start = line.last().map_or(end, |it| it.span.end);
        let Some((before, names)) = text[start..end].rsplit_once(NAMES) else {
            continue;
        };
        let names: Vec<String> = serde_json::from_str(names).unwrap_or_default();
        let differs = |(place, name): &(&Place, &String)| {
            let Reference { read, becomes, .. } = place.reference;
            let is_shown = |content| text[place.span.clone()] == format!("{becomes} = {content}");
            !name.is_empty() && !read(&folder.join(name)).is_ok_and(is_shown)
        };
        let differing = Vec::from_iter(line.iter().zip(&names).filter(differs));
        if names.len() != line.len() || !differing.is_empty() {
            missing.extend(differing.into_iter().map(|it| it.1.clone()));
            continue;
        }
        for (place, name) in line.into_iter().zip(names).filter(|it| !it.1.is_empty()) {
            let setting = format!("{} = {}", place.reference.key, toml::Value::from(name));
            edits.push((place.span, setting));
        }
        edits.push((start + before.len()..end, String::new()));
    }
    Ok((edited(text, edits), missing))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::Config;

    const MASTER: &str = r#"router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
peer = [{ address = '10.0.0.1', password = "<hidden>", group = 'a' }, { address = '10.0.0.2', password_file = "a.key", group = 'a' }]
[group.a]
role = 'client'
password_file = "a.key" # from the vault
[prefix_set.customer]
file = "customer.json""#;

    /// Bugs 3113 and 3410.
    #[test]
    fn a_shown_text_names_the_files_beside_it_that_hold_what_is_in_force() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| {
            let path = folder.path().join(name);
            std::fs::write(&path, text).unwrap();
            std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o600)).unwrap();
            path
        };
        write("a.key", "first\n");
        for master in [MASTER.to_owned(), MASTER.replace('\n', "\r\n") + "\r\n"] {
            write(
                "customer.json",
                r#"{"NN": [{"prefix": "192.0.2.0/24", "exact": true}]}"#,
            );
            let applied = Config::load(write("master.toml", &master.replace("<hidden>", "own")));
            let shown = applied.unwrap().public_text();
            assert!(shown.contains("192.0.2.0/24") && !shown.contains("first"));
            let (named, others) = with_file_names(&shown, folder.path()).unwrap();
            assert_eq!(named.lines().last(), master.lines().last());
            assert_eq!(others, ["a.key".to_owned()].into());
            let again = Config::load_for_change(&write("shown.toml", &named)).unwrap();
            assert_eq!(again.public_text(), shown);

            write(
                "customer.json",
                r#"{"NN": [{"prefix": "10.0.0.0/8", "exact": true}]}"#,
            );
            let all = ["a.key", "customer.json"].map(str::to_owned).into();
            assert_eq!(
                with_file_names(&shown, folder.path()).unwrap(),
                (shown, all)
            );
        }
    }

    /// A known issue: see journal/bugs/changes/bug-3113-shown-file-freezes-a-list.md.
    #[test]
    #[should_panic = "bug 3113"]
    fn a_shown_text_names_the_file_of_a_key() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("a.key");
        std::fs::write(&key, "first").unwrap();
        std::fs::set_permissions(key, std::fs::Permissions::from_mode(0o600)).unwrap();
        let master = "[group.a]\npassword_file = \"a.key\"\n";
        let applied = inline(master, folder.path(), usize::MAX).unwrap();
        let shown = crate::public_part(&applied, usize::MAX).0;
        assert_eq!(
            with_file_names(&shown, folder.path()).unwrap().0,
            master,
            "bug 3113"
        );
    }
}
