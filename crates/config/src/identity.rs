//! The two keys by which a node's own file says which cluster it belongs to.

use ids::ClusterId;
use toml_edit::{DocumentMut, Item, table, value};
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use crate::Error;
use crate::check::Checked;
use crate::file::{At, Cluster};

pub(crate) fn cluster_id(cluster: &Cluster) -> Checked<Option<ClusterId>> {
    let read = |id: &At<String>| {
        let remedy = "copy it from `stratus show cluster`, or for a new cluster delete the line";
        ClusterId::parse(id).ok_or_else(|| id.mistake("this is no cluster's id", remedy))
    };
    cluster.id.as_ref().map(read).transpose()
}

/// The text of a file with these keys, and with the operator's comments and layout kept.
pub fn with_identity(text: &str, id: ClusterId, is_standalone: bool) -> Result<String, Error> {
    let edit = || {
        let mut document: DocumentMut = text.parse().ok()?;
        let cluster = document.entry("cluster").or_insert_with(table);
        let cluster = cluster.as_table_like_mut()?;
        *cluster.entry("id").or_insert(Item::None) = value(id.to_string());
        match is_standalone {
            true => *cluster.entry("standalone").or_insert(Item::None) = value(true),
            false => _ = cluster.remove("standalone"),
        }
        Some(document.to_string())
    };
    edit().ok_or_else(|| {
        let problem = "the cluster's id cannot be written into this file, as it is not valid TOML";
        Error::new(problem, "mend what `stratus config check` finds")
    })
}

/// The id in a file, which need not even be valid TOML. It fails if the file may mean more than one cluster.
///
/// A node whose file has no id belongs to the cluster of its disk, which a restore may just have replaced.
/// So an id counts also if its key or heading is mistyped.
pub fn identity_of(text: &str) -> Result<Option<ClusterId>, Error> {
    let (mut ids, mut heading) = (Vec::new(), None);
    let lines = around_long_values(text).into_iter().flat_map(str::lines);
    for line in lines.filter_map(|it| it.split('#').next()) {
        let words = line.split(|c: char| c.is_whitespace() || "\u{feff}[]{}=,.:'\"".contains(c));
        let words = || words.clone().filter(|it| !it.is_empty());
        let first = words().next();
        if line
            .trim_start_matches(['\u{feff}', ' ', '\t'])
            .starts_with('[')
        {
            heading = first;
        }
        let is_clusters = heading.or(first) == Some("cluster");
        if is_clusters || matches!(first, Some("cluster" | "id")) {
            let before = ids.len();
            ids.extend(words().filter_map(ClusterId::parse).map(Some));
            if is_clusters && ids.len() == before && words().any(|it| it == "id") {
                ids.push(None);
            }
        }
    }
    ids.dedup();
    match ids[..] {
        [] => Ok(None),
        [Some(id)] => Ok(Some(id)),
        _ => Err(Error::new(
            "the cluster's `id` is mistyped, or is there twice",
            "keep one line `id` under [cluster], with the id that the other nodes now have",
        )),
    }
}

/// The parts of a file around the values that are strings of several lines, such as a description.
/// If a string is left open, no one can tell which lines are inside, so all of them count.
fn around_long_values(text: &str) -> Vec<&str> {
    let (mut parts, mut start, mut is_value) = (Vec::new(), 0, false);
    for token in Source::new(text).lex() {
        let span = token.span();
        if let TokenKind::MlBasicString | TokenKind::MlLiteralString = token.kind() {
            let (quotes, rest) = text[span.start()..span.end()].split_at(3);
            if !rest.ends_with(quotes) {
                return vec![text];
            }
            if is_value && rest.contains('\n') {
                parts.push(&text[start..span.start()]);
                start = span.end();
            }
        }
        if token.kind() != TokenKind::Whitespace {
            is_value = token.kind() == TokenKind::Equals;
        }
    }
    parts.push(&text[start..]);
    parts
}

/// A configuration with the `[cluster]` and the nodes of another. None unless both are valid TOML.
pub fn with_cluster_of(text: &str, other: &str) -> Option<String> {
    let (mut document, other): (DocumentMut, DocumentMut) =
        (text.parse().ok()?, other.parse().ok()?);
    for key in ["cluster", "node"] {
        document.remove(key);
        // A table remembers its place in its own document, and a value does not.
        let value = other
            .get(key)
            .cloned()
            .and_then(|it| it.into_value().ok())
            .map(Item::Value);
        let item = value.map(|it| match it.into_array_of_tables() {
            Ok(tables) => Item::ArrayOfTables(tables),
            Err(it) => it.into_table().map_or_else(|it| it, Item::Table),
        });
        document.extend(item.map(|it| (key, it)));
    }
    Some(document.to_string())
}

#[test]
fn the_keys_are_written_and_replaced_however_the_file_is_laid_out() {
    let router = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] } # ours";
    for cluster in [
        "",
        "cluster.heartbeat_ms = 20",
        "cluster = { heartbeat_ms = 20 }",
        "[cluster]\r\nheartbeat_ms = 20\r\n",
    ] {
        let mut text = format!("\u{feff}{router}\n{cluster}");
        for (id, is_standalone) in [(ClusterId(7), true), (ClusterId(u64::MAX), false)] {
            text = with_identity(&text, id, is_standalone).unwrap();
            let config = crate::Config::parse(&text).unwrap();
            assert_eq!(
                (config.cluster_id, config.is_standalone),
                (Some(id), is_standalone)
            );
            assert!(text.contains("# ours"));
        }
    }
    assert!(crate::Config::parse(&format!("{router}\ncluster.id = '7'")).is_err());
}

/// Bug 1607.
#[test]
fn a_text_of_several_lines_says_nothing_about_the_id() {
    let (id, other) = (ClusterId(7), ClusterId(8));
    let own = format!("[cluster]\nid = '{id}'\n");
    for quotes in ["'", "\""].map(|it| it.repeat(3)) {
        let quotes = quotes.as_str();
        let peer = |text: &str, end| format!("[[peer]]\ndescription = {quotes}\n{text}\n{end}\n");
        for text in ["[cluster B] #2\ncircuit id 4711", &format!("id {other}")] {
            assert_eq!(identity_of(&peer(text, quotes)).unwrap(), None);
            let file = peer(text, quotes) + &own;
            assert_eq!(identity_of(&file).unwrap(), Some(id));
        }
        for file in [
            peer("left open", "") + &own,
            peer("left open", "") + &own + &peer("closed", quotes),
            format!("{quotes}\n{own}{quotes}"),
            format!("[cluster]\nid = {quotes}{id}{quotes}"),
        ] {
            assert_eq!(identity_of(&file).unwrap(), Some(id), "{file}");
        }
    }
}
