//! The little that a node takes from its own file, read so that no mistake elsewhere in it matters.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, de::DeserializeOwned};
use toml::Spanned;
use toml::de::{DeTable, DeValue, ValueDeserializer};
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use crate::build::DEFAULT_CERTIFICATES;
use crate::file::{self, Cluster};
use crate::{Config, Footprint, Node, NodeAddress};

/// Stands in for the file's own, which may be what is wrong.
const ANY_ROUTER: &str = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";

/// What can still be read of a file that is refused as a whole.
pub struct OwnFile {
    /// Its `cluster.standalone`, if that can be told.
    pub is_standalone: Option<bool>,
    own: Option<Node>,
    /// That entry has no mistyped key, so what it lacks is meant to be missing.
    is_whole: bool,
    /// The entry's interface is the file's. That is usually under `[steering]`, which may have the mistake.
    has_interface: bool,
    certificates: Option<String>,
    folder: PathBuf,
}

impl OwnFile {
    /// Reads it for the node of this `name`, and reads no other file. Nothing is read of one that
    /// would take more than `room_bytes`.
    pub fn read(path: &Path, name: &str, room_bytes: usize) -> OwnFile {
        let fits = |text: &String| Footprint::of_text(text).peak_bytes() <= room_bytes;
        let text = std::fs::read(path).map(|it| String::from_utf8_lossy(&it).into_owned());
        let mut text = text.ok().filter(fits).unwrap_or_default();
        let is_valid = DeTable::parse(&text).is_ok();
        if !is_valid {
            text = sound_sections(&text);
        }
        let (file, errors) = DeTable::parse_recoverable(&text);
        let as_str = |it: &Spanned<DeValue>| it.get_ref().as_str().map(str::to_owned);
        let nodes = file
            .get_ref()
            .get("node")
            .and_then(|it| it.get_ref().as_array());
        let entries = nodes.into_iter().flatten();
        let mut named =
            entries.filter(|it| it.get_ref().get("name").and_then(as_str).as_deref() == Some(name));
        // Of two, either may be the copy that is still to be renamed.
        let entry = named.next().filter(|_| named.next().is_none());
        // What a parser has made of a table with a mistake in it is a guess.
        let is_sound = |table: &Spanned<DeValue>| {
            let lines = extent(table, &text);
            !(errors.iter()).any(|it| it.span().is_none_or(|at| lines.contains(&at.start)))
        };
        let sound = |table: &str| file.get_ref().get(table).filter(|it| is_sound(it));
        let within = |table: &str, key: &str| sound(table)?.get_ref().get(key);
        let is_whole = entry
            .is_some_and(|it| file::Node::deserialize(ValueDeserializer::from(it.clone())).is_ok());
        let entry = entry.filter(|it| is_sound(it)).map(Spanned::get_ref);
        let cluster = sound("cluster").filter(|_| is_valid);
        let cluster =
            cluster.and_then(|it| Cluster::deserialize(ValueDeserializer::from(it.clone())).ok());
        let default = cluster.map(|_| DEFAULT_CERTIFICATES.to_owned());
        let line = |key: &str| {
            let common = within("steering", key).filter(|_| key == "interface");
            Some(format!(
                "{key} = {}\n",
                text.get(entry?.get(key).or(common)?.span())?
            ))
        };
        let keys = ["name", "address", "second_address", "api", "threads"];
        let lines = String::from_iter(keys.into_iter().filter_map(line));
        let with = |interface: &str| {
            Config::parse(&format!("{ANY_ROUTER}\n[[node]]\n{lines}{interface}")).ok()
        };
        let alone = line("interface").and_then(|it| with(&it));
        let has_interface = alone.is_some();
        let alone = alone.or_else(|| with("interface = 'unknown'"));
        OwnFile {
            has_interface,
            is_whole,
            is_standalone: match within("cluster", "standalone") {
                Some(it) => it.get_ref().as_bool(),
                None => (is_valid && !text.is_empty()).then_some(false),
            },
            certificates: within("cluster", "certificates")
                .and_then(as_str)
                .or(default),
            own: alone.and_then(|mut it| it.nodes.pop()),
            folder: path.parent().unwrap_or(Path::new("")).to_owned(),
        }
    }

    /// Whether the node's own entry could be read, which shows that this is a configuration at all.
    pub fn has_entry(&self) -> bool {
        self.own.is_some()
    }

    /// Puts that in the place of what a `saved` configuration says. Its text stays as it is.
    pub fn amend(self, saved: &mut Config) {
        saved.is_standalone = self.is_standalone == Some(true);
        saved.certificates = self.folder.join(match self.certificates {
            Some(own) => own.into(),
            // Without a flawless `[cluster]`, the file may mean the default, or have lost the key by its mistake.
            None if self.folder.join(&saved.certificates).exists() => saved.certificates.clone(),
            None => PathBuf::from(DEFAULT_CERTIFICATES),
        });
        let Some(own) = self.own else { return };
        if let Some(it) = saved.nodes.iter_mut().find(|it| it.name == own.name) {
            (it.address, it.api) = (own.address, own.api);
            it.second_address = own
                .second_address
                .or(it.second_address.filter(|_| !self.is_whole));
            it.threads = own.threads;
            if self.has_interface {
                it.interface = own.interface;
            }
        }
    }
}

/// The names and addresses of the nodes in a valid configuration. Its other tables are not parsed, as they may be long.
pub fn nodes_of(text: &str) -> Option<Vec<(String, NodeAddress)>> {
    #[derive(Deserialize)]
    struct Entry {
        name: String,
        address: NodeAddress,
    }
    let nodes = entries_of::<Entry>(text)?.into_iter();
    Some(nodes.map(|it| (it.name, it.address)).collect())
}

/// Where a node listens to the others.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct NodeAddresses {
    /// Its name.
    pub name: String,
    /// Its address on the first network.
    pub address: NodeAddress,
    /// The same on a second network, if it has one.
    pub second_address: Option<SocketAddr>,
}

/// Like [`nodes_of`], with the second addresses.
pub fn addresses_of(text: &str) -> Option<Vec<NodeAddresses>> {
    entries_of(text)
}

pub(crate) fn entries_of<T: DeserializeOwned>(text: &str) -> Option<Vec<T>> {
    #[derive(Deserialize)]
    struct Nodes<T> {
        node: Vec<T>,
    }
    let (mut heading, mut part) = (None, String::new());
    for statement in statements(text) {
        let words = statement.trim_start_matches(['\u{feff}', ' ', '\t']);
        let key = words.trim_start_matches(['[', ' ', '\t', '"', '\'']);
        let key = key.split(['.', '=', ']', ' ', '\t', '"', '\'']).next();
        if words.starts_with('[') {
            heading = key;
        }
        if heading.or(key) == Some("node") {
            part.push_str(statement);
        }
    }
    Some(toml::from_str::<Nodes<T>>(&part).ok()?.node)
}

/// Each heading, and each key with its value, however many lines that takes.
fn statements(text: &str) -> impl Iterator<Item = &str> {
    let (mut start, mut depth) = (0, 0_usize);
    Source::new(text).lex().filter_map(move |token| {
        match token.kind() {
            TokenKind::LeftSquareBracket | TokenKind::LeftCurlyBracket => depth += 1,
            TokenKind::RightSquareBracket | TokenKind::RightCurlyBracket => {
                depth = depth.saturating_sub(1)
            }
            TokenKind::Newline if depth > 0 => {}
            TokenKind::Newline | TokenKind::Eof => {
                let end = token.span().end();
                return text.get(std::mem::replace(&mut start, end)..end);
            }
            _ => {}
        }
        None
    })
}

/// The text without those sections that are no TOML by themselves, as an open bracket hides all later headings.
/// What stands before the first heading stays if it has the cluster's keys. Of `[cluster]`, whose keys take one
/// line each, the sound lines stay.
fn sound_sections(text: &str) -> String {
    let mut sections = vec![String::new()];
    for line in text.split_inclusive('\n') {
        match sections.last_mut() {
            Some(last) if !line.trim_start().starts_with('[') => last.push_str(line),
            _ => sections.push(line.to_owned()),
        }
    }
    for section in &mut sections {
        let mut lines = section.split_inclusive('\n').peekable();
        let heading = lines.peek().and_then(|it| DeTable::parse(it).ok());
        if section.trim_start().starts_with('[')
            && heading.is_some_and(|it| it.get_ref().contains_key("cluster"))
        {
            *section = lines.filter(|it| DeTable::parse(it).is_ok()).collect();
        }
    }
    let stays = |(at, section): &(usize, String)| {
        let (table, errors) = DeTable::parse_recoverable(section);
        errors.is_empty() || *at == 0 && table.get_ref().contains_key("cluster")
    };
    String::from_iter(
        sections
            .into_iter()
            .enumerate()
            .filter(stays)
            .map(|it| it.1),
    )
}

/// Where a table stands. One with a heading reaches to the next heading.
fn extent(table: &Spanned<DeValue>, text: &str) -> std::ops::RangeInclusive<usize> {
    let span = table.span();
    if !text.get(span.start..).is_some_and(|it| it.starts_with('[')) {
        return span.start..=span.end;
    }
    let lines = text
        .get(span.end..)
        .unwrap_or_default()
        .split_inclusive('\n');
    let own = lines.take_while(|it| !it.trim_start().starts_with('['));
    let end = span.end + own.map(str::len).sum::<usize>();
    span.start..=end - usize::from(end < text.len())
}

#[test]
fn nothing_is_guessed_from_a_table_with_a_mistake_in_it() {
    let folder = tempfile::tempdir().unwrap();
    let read = |rest: &str| {
        let text = "[steering]\ninterface = 'eth0'\n[cluster]\n[[node]]\nname = 'a'\naddress = '10.0.0.1:7179'\n";
        std::fs::write(folder.path().join("file"), format!("{text}{rest}")).unwrap();
        OwnFile::read(&folder.path().join("file"), "a", usize::MAX)
    };
    for own in [
        "name = 'b'\ninterface = 'ens5'\n",
        "interface = 'en",
        "interface =",
    ] {
        assert!(read(own).own.is_none(), "{own}");
    }
    for others in [
        "[[node]]\nname = 'b\n",
        "[[node]\n",
        "[policy.p]\ndefault = 'acept'\n",
    ] {
        assert!(read(others).own.is_some(), "{others}");
    }
    assert_eq!(
        read("[policy.p]\ndefault = 'acept'").certificates.unwrap(),
        "certs"
    );
    let said = ["", "[policy"].map(|rest| read(rest).is_standalone);
    assert_eq!(said, [Some(false), None]);
}

#[test]
fn a_file_that_breaks_off_anywhere_is_read_as_far_as_it_goes() {
    let text =
        "[cluster]\ncertificates = \"é\"\n[[node]]\nname = 'é'\nthreads = [2,\napi = { é }\n";
    let path = std::env::temp_dir().join(format!("stratus-own-{}.toml", std::process::id()));
    for end in 0..=text.len() {
        std::fs::write(&path, &text.as_bytes()[..end]).unwrap();
        assert!(OwnFile::read(&path, "é", usize::MAX).own.is_none());
    }
    assert_eq!(
        OwnFile::read(&path, "é", usize::MAX).certificates.unwrap(),
        "é"
    );
    std::fs::remove_file(path).unwrap();
}

/// Bug 1122.
#[test]
fn a_mistake_hides_no_later_table() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let rest = b"\n[cluster]\nstandalone = true\n[[node]]\nname = 'a'\naddress = '10.0.0.1:1'\ninterface = 'e'";
    for mistake in [
        &b"# Z\xfcrich"[..],
        b"a = [1",
        b"[steering]\ngateways = ['::1'",
        b"[g]\n<<<<<<< HEAD\na = {\n=======",
    ] {
        std::fs::write(&file, [mistake, rest].concat()).unwrap();
        let read = OwnFile::read(file.path(), "a", usize::MAX);
        assert!(read.is_standalone == Some(true) && read.own.is_some());
    }
}

/// Bug 1206.
#[test]
fn a_stray_line_under_cluster_hides_no_other() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (lines, expected) in [
        ("standalone = true\nnode]]\nname = 'a'", Some(true)),
        ("a = [1\nstandalone = true", Some(true)),
        ("standalone = true or not", None),
        ("standalone = true\n=======\nstandalone = false", None),
    ] {
        std::fs::write(&file, format!("[cluster]\n{lines}\n")).unwrap();
        let read = OwnFile::read(file.path(), "a", usize::MAX);
        assert_eq!(read.is_standalone, expected, "{lines}");
    }
}

/// Bug 1276.
#[test]
fn a_mistake_under_steering_hides_only_the_interface() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = |steering: &str, port: u16| {
        format!(
            "{ANY_ROUTER}\n[steering]\n{steering}\n[[node]]\nname = 'a'\naddress = '10.0.0.1:{port}'"
        )
    };
    for mistake in [
        "interface = 'e'\ngateways = ['::1'",
        "interface = 5",
        "interfce = 'e'",
    ] {
        std::fs::write(&file, text(mistake, 2)).unwrap();
        let read = OwnFile::read(file.path(), "a", usize::MAX);
        assert!(read.has_entry(), "{mistake}");
        let mut saved = Config::parse(&text("interface = 'saved'", 1)).unwrap();
        read.amend(&mut saved);
        let node = &saved.nodes[0];
        assert_eq!((&*node.interface, node.address.port()), ("saved", 2));
    }
}
