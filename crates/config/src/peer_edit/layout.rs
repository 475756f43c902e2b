//! Where a text has its peers, and the splices that edit them.
//!
//! Writing a whole document back would change its line ends and the order of its dotted keys, and
//! lose a section's heading with the entry below it. So only the bytes of an entry are rewritten.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ipnet::IpNet;
use toml_edit::{ArrayOfTables, Decor, Document, DocumentMut, Item, Table, TableLike, Value};

use super::{PeerEntry, peer_range};

/// These come first in a new entry, and the other keys in the order of the alphabet.
const FIRST_KEYS: [&str; 3] = ["address", "group", "asn"];

type Span = Range<usize>;
/// Bytes of the text, and what takes their place.
type Splice = (Span, String);

pub(super) struct Layout<'t> {
    text: &'t str,
    entries: BTreeMap<IpNet, Entry>,
    /// The brackets of `peer = [...]`, unless the entries are tables.
    list: Option<Span>,
}

struct Entry {
    /// The whole lines of `[[peer]]` and of each `[peer.KEY]` that belongs to it, or else the braces of an inline table.
    pieces: Vec<Span>,
    /// The blank space and comments before each piece.
    leads: Vec<Span>,
    /// Where the comma after an inline table is.
    comma: Option<usize>,
}

impl<'t> Layout<'t> {
    pub(super) fn of(text: &'t str) -> Option<Layout<'t>> {
        let document = Document::parse(text).ok()?;
        let mut this = Layout {
            text,
            entries: BTreeMap::new(),
            list: None,
        };
        let range_of = |it: &dyn TableLike| peer_range(it.get("address")?.as_str()?).ok();
        match document.get("peer") {
            None => {}
            Some(Item::ArrayOfTables(tables)) => {
                for table in tables {
                    let mut parts = Vec::new();
                    this.find_tables(table, &mut parts)?;
                    parts.sort_by_key(|(piece, _)| piece.start);
                    let (pieces, leads) = parts.into_iter().unzip();
                    let entry = Entry {
                        pieces,
                        leads,
                        comma: None,
                    };
                    this.entries.insert(range_of(table)?, entry);
                }
            }
            Some(list) => {
                this.list = Some(list.span()?);
                for value in list.as_array()? {
                    let braces = value.span()?;
                    let suffix = value.decor().suffix().and_then(|it| it.span());
                    let after = suffix.map_or(braces.end, |it| it.end);
                    let entry = Entry {
                        leads: vec![lead(value.decor(), braces.start)],
                        pieces: vec![braces],
                        comma: text[after..].starts_with(',').then_some(after),
                    };
                    (this.entries).insert(range_of(value.as_inline_table()?)?, entry);
                }
            }
        }
        Some(this)
    }

    /// Adds the lines and the lead of `table`, if it has a header, and of all tables inside it.
    fn find_tables(&self, table: &Table, parts: &mut Vec<(Span, Span)>) -> Option<()> {
        if !table.is_implicit() && !table.is_dotted() {
            let header = table.span()?;
            let ends = table.get_values().into_iter().filter_map(|it| it.1.span());
            let end = ends.fold(header.end, |end, it| end.max(it.end));
            let lines = self.line_start(header.start)..self.line_end(end);
            let lead = lead(table.decor(), header.start).start.min(lines.start)..lines.start;
            parts.push((lines, lead));
        }
        let mut inner = table.iter().filter_map(|it| it.1.as_table());
        inner.try_for_each(|it| self.find_tables(it, parts))
    }

    /// A byte order mark belongs to no line.
    fn line_start(&self, at: usize) -> usize {
        let first = self.text.len() - self.text.trim_start_matches('\u{feff}').len();
        self.text[..at].rfind('\n').map_or(first, |it| it + 1)
    }

    fn line_end(&self, at: usize) -> usize {
        (self.text[at..].find('\n')).map_or(self.text.len(), |it| at + it + 1)
    }

    fn begins_line(&self, at: usize) -> bool {
        self.text[self.line_start(at)..at].trim().is_empty()
    }

    /// The entry that has a part of this line, counted from 1.
    pub(super) fn entry_at(&self, line: usize) -> Option<IpNet> {
        let above = self.text.split_inclusive('\n').take(line - 1);
        let start = above.map(str::len).sum();
        let end = self.line_end(start);
        let has_part =
            |entry: &Entry| (entry.pieces.iter()).any(|it| it.start < end && start < it.end);
        let on_line = self.entries.iter().filter(|it| has_part(it.1));
        on_line
            .max_by_key(|it| it.1.pieces[0].start)
            .map(|it| *it.0)
    }

    pub(super) fn without(&self, ranges: &BTreeSet<IpNet>) -> String {
        let mut splices = Vec::new();
        for entry in ranges.iter().filter_map(|it| self.entries.get(it)) {
            for (piece, lead) in entry.pieces.iter().zip(&entry.leads) {
                let gone = match self.list {
                    None => self.with_comment(piece, lead),
                    Some(_) => self.with_separator(piece, entry.comma),
                };
                splices.push((gone, String::new()));
            }
        }
        self.spliced(splices)
    }

    /// A comment that touches a table from above is about it. One beyond a blank line is a heading, and stays.
    fn with_comment(&self, lines: &Span, lead: &Span) -> Span {
        let mut start = lines.start;
        for line in self.text[lead.clone()].split_inclusive('\n').rev() {
            if line.trim().is_empty() {
                // If the next table follows at once, it needs this gap.
                let next = &self.text[lines.end..self.line_end(lines.end)];
                start -= line.len() * usize::from(next.trim().is_empty());
                break;
            }
            start -= line.len();
        }
        start..lines.end
    }

    /// An inline table goes with its comma, and with its line if that holds no other.
    fn with_separator(&self, braces: &Span, comma: Option<usize>) -> Span {
        let end = comma.map_or(braces.end, |it| it + 1);
        let rest = &self.text[end..self.line_end(end)];
        let is_last = rest.trim().is_empty() || rest.trim_start().starts_with('#');
        match self.begins_line(braces.start) && is_last {
            true => self.line_start(braces.start)..self.line_end(end),
            false => braces.start..end + rest.len() - rest.trim_start_matches(' ').len(),
        }
    }

    pub(super) fn with(&self, entries: &[(IpNet, PeerEntry)]) -> Option<String> {
        let (mut splices, mut added) = (Vec::new(), Vec::new());
        for (range, PeerEntry(keys)) in entries {
            match self.entries.get(range) {
                Some(entry) => splices.extend(self.replacing(entry, keys)?),
                None => {
                    let mut table = Table::new();
                    update(&mut table, keys)?;
                    added.push(table);
                }
            }
        }
        if !added.is_empty() {
            splices.extend(match &self.list {
                None => vec![self.adding_tables(added)],
                Some(list) => self.adding_to_list(list, added),
            });
        }
        Some(self.spliced(splices))
    }

    fn replacing(&self, entry: &Entry, keys: &toml::Table) -> Option<Vec<Splice>> {
        let mut pieces = entry.pieces.clone();
        (pieces.iter_mut().zip(&entry.leads).skip(1)).for_each(|(it, lead)| it.start = lead.start);
        let mut written = String::from_iter(pieces.iter().map(|it| &self.text[it.clone()]));
        let key = self.list.as_ref().map_or("", |_| "peer = ");
        written.insert_str(0, key);
        let mut document = written.parse::<DocumentMut>().ok()?;
        let before = document.to_string();
        let table: &mut dyn TableLike = match &mut document["peer"] {
            Item::ArrayOfTables(tables) => tables.get_mut(0)?,
            inline => inline.as_inline_table_mut()?,
        };
        // An address has several spellings.
        let mut keys = keys.clone();
        keys["address"] = table.get("address")?.as_str()?.into();
        update(table, &keys)?;
        let mut after = document.to_string();
        if after == before {
            return Some(Vec::new());
        }
        if self.list.is_some() {
            after = after[key.len()..].trim_end().to_owned();
        }
        let texts = [after].into_iter().chain(std::iter::repeat(String::new()));
        Some(pieces.into_iter().zip(texts).collect())
    }

    fn last(&self) -> Option<&Entry> {
        self.entries.values().max_by_key(|it| it.pieces[0].start)
    }

    /// They follow the last entry, and any comment that hangs from it.
    fn adding_tables(&self, tables: Vec<Table>) -> Splice {
        let last = self.last().and_then(|it| it.pieces.last());
        let mut at = last.map_or(self.text.len(), |it| it.end);
        let mut below = self.text[at..].split_inclusive('\n').peekable();
        let comments = std::iter::from_fn(|| below.next_if(|it| it.trim_start().starts_with('#')));
        let comment_bytes: usize = comments.map(str::len).sum();
        if below.next().is_none_or(|it| it.trim().is_empty()) {
            at += comment_bytes;
        }
        let mut document = DocumentMut::new();
        document["peer"] = ArrayOfTables::from_iter(tables).into();
        let gap = if self.text[..at].ends_with('\n') {
            "\n"
        } else {
            "\n\n"
        };
        (at..at, format!("{gap}{document}"))
    }

    fn adding_to_list(&self, list: &Span, tables: Vec<Table>) -> Vec<Splice> {
        let (bracket, mut splices) = (list.end - 1, Vec::new());
        if let Some(last) = self.last().filter(|it| it.comma.is_none()) {
            let end = last.pieces[0].end;
            splices.push((end..end, ",".to_owned()));
        }
        let each = tables.into_iter().map(Table::into_inline_table);
        let first_on_line =
            (self.last().map(|it| it.pieces[0].start)).filter(|&it| self.begins_line(it));
        let indent = first_on_line.map_or("    ", |it| &self.text[self.line_start(it)..it]);
        let lines = String::from_iter(each.map(|it| format!("{indent}{it},\n")));
        splices.push(match self.begins_line(bracket) {
            true => (self.line_start(bracket)..self.line_start(bracket), lines),
            false => (bracket..bracket, format!("\n{lines}")),
        });
        splices
    }

    fn spliced(&self, mut splices: Vec<Splice>) -> String {
        splices.sort_by_key(|(span, _)| (span.start, span.end));
        let has_crlf = self.text[..self.line_end(0)].ends_with("\r\n");
        let (mut edited, mut copied) = (String::with_capacity(self.text.len()), 0);
        for (span, text) in splices {
            edited += &self.text[copied..span.start];
            edited += &match has_crlf {
                true => text.replace("\r\n", "\n").replace('\n', "\r\n"),
                false => text,
            };
            copied = span.end;
        }
        edited + &self.text[copied..]
    }
}

/// The blank space and comments before what has this `decor`, and begins at `start`.
fn lead(decor: &Decor, start: usize) -> Span {
    (decor.prefix().and_then(|it| it.span())).unwrap_or(start..start)
}

/// Gives `table` just these `keys`. Those that it has keep their places and comments, and equal values their spelling.
fn update(table: &mut dyn TableLike, keys: &toml::Table) -> Option<()> {
    let mut gone = Vec::from_iter(table.iter().map(|it| it.0.to_owned()));
    gone.retain(|it| !keys.contains_key(it));
    gone.iter().for_each(|it| _ = table.remove(it));
    let mut keys = Vec::from_iter(keys);
    keys.sort_by_key(|(key, _)| {
        FIRST_KEYS
            .iter()
            .position(|it| it == key)
            .unwrap_or(usize::MAX)
    });
    for (key, wanted) in keys {
        let Some(item) = table.get_mut(key) else {
            table.insert(key, Item::Value(wanted.to_string().parse().ok()?));
            continue;
        };
        if let Some((inner, keys)) = item.as_table_like_mut().zip(wanted.as_table()) {
            update(inner, keys)?;
            continue;
        }
        let mut value: Value = wanted.to_string().parse().ok()?;
        if let Some(old) = item.as_value() {
            if old.clone().decorated("", "").to_string().parse().as_ref() == Ok(wanted) {
                continue;
            }
            *value.decor_mut() = old.decor().clone();
        }
        *item = Item::Value(value);
    }
    Some(())
}
