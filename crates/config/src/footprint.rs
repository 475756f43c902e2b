//! The memory that a configuration takes.
//!
//! The length of a text says little about that: a table of TOML takes kilobytes while it is read,
//! and so does a short AS-path expression once it is compiled. What reading takes is reckoned from
//! the text's tokens, before it is read. What stays is counted as it is compiled.

use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use crate::file::File;

/// So many times the text stay in use: in the log, the history, the settings and their buffers.
const KEPT_COPIES: usize = 6;
/// And so many are there at once while it is also received, sent on and saved.
const CHANGING_COPIES: usize = 12;
/// Nothing is reckoned at less than so many times its length, in use, at a start and in a change.
const LEAST_FACTORS: [usize; 3] = [8, 20, 36];

/// What the readers of TOML take for each of these, at worst.
const TOKEN_BYTES: usize = 56;
const VALUE_BYTES: usize = 224;
const TABLE_BYTES: usize = 1280;
/// One part in so many of that is still held while the policies are compiled.
const FILE_PARTS: usize = 4;
/// What each character of an expression takes while that is compiled, and each `_` besides.
const CHARACTER_BYTES: usize = 256;
const EDGE_BYTES: usize = 2048;
/// What stays of each.
const GROUP_BYTES: usize = 1024;
const PEER_BYTES: usize = 256;
const COST_BYTES: usize = 64;

/// The memory that a configuration takes on each node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// The length of its text.
    pub text_bytes: usize,
    /// What it keeps once it is compiled.
    pub compiled_bytes: usize,
    /// What its TOML takes for a moment, when it is read or edited.
    reading_bytes: usize,
    /// What its longest expression takes for a moment. One is compiled at a time.
    expression_bytes: usize,
}

impl Footprint {
    /// What is known before `text` is read. This takes no memory.
    pub fn of_text(text: &str) -> Footprint {
        let mut this = Footprint {
            text_bytes: text.len(),
            ..Footprint::default()
        };
        let (mut is_line_new, mut is_header, mut key) = (true, false, "");
        let tokens = Source::new(text).lex();
        for (kind, span) in tokens.map(|it| (it.kind(), it.span())) {
            if is_line_new {
                is_header = kind == TokenKind::LeftSquareBracket;
            }
            this.reading_bytes += TOKEN_BYTES;
            this.reading_bytes += match kind {
                TokenKind::LeftSquareBracket if is_line_new => TABLE_BYTES,
                TokenKind::Dot if !is_header => TABLE_BYTES,
                TokenKind::LeftCurlyBracket => TABLE_BYTES,
                TokenKind::Equals | TokenKind::Comma => VALUE_BYTES,
                _ => 0,
            };
            if !matches!(kind, TokenKind::Whitespace | TokenKind::Equals) {
                let word = text.get(span.start()..span.end()).unwrap_or_default();
                if std::mem::replace(&mut key, word).trim_matches(['"', '\'']) == "as_path" {
                    let edges = word.matches('_').count();
                    let characters = word.len() + crate::policy::growth_by_ranges(word);
                    let bytes = CHARACTER_BYTES * characters + EDGE_BYTES * edges;
                    this.expression_bytes = this.expression_bytes.max(bytes);
                }
            }
            if kind != TokenKind::Whitespace {
                is_line_new = kind == TokenKind::Newline;
            }
        }
        this
    }

    pub(crate) fn with(self, file: &File, groups: usize, policies_bytes: usize) -> Footprint {
        let elsewhere = file.igp.location.values().map(|it| it.costs.len());
        let costs = file.igp.costs.len() + elsewhere.sum::<usize>();
        let others = groups * GROUP_BYTES + (file.peer.len() + 2 * file.route.len()) * PEER_BYTES;
        Footprint {
            // The allocator rounds each block up.
            compiled_bytes: policies_bytes / 8 * 9 + others + costs * COST_BYTES,
            ..self
        }
    }

    /// The most that is held at once while it is read and compiled, without the text.
    pub fn peak_bytes(self) -> usize {
        (self.reading_bytes).max(self.compiling_bytes() + self.compiled_bytes)
    }

    fn compiling_bytes(self) -> usize {
        self.reading_bytes / FILE_PARTS + self.expression_bytes
    }

    /// What stays in use between changes.
    pub fn kept_bytes(self) -> usize {
        (LEAST_FACTORS[0] * self.text_bytes)
            .max(KEPT_COPIES * self.text_bytes + self.compiled_bytes)
    }

    /// What a node takes that starts from it.
    pub fn start_bytes(self) -> usize {
        let bytes = KEPT_COPIES * self.text_bytes + self.peak_bytes();
        bytes.max(LEAST_FACTORS[1] * self.text_bytes)
    }

    /// What a change takes. The configuration that it replaces, or the next one, is taken to be like it.
    pub fn change_bytes(self) -> usize {
        let bytes = CHANGING_COPIES * self.text_bytes + self.compiled_bytes + self.peak_bytes();
        bytes.max(LEAST_FACTORS[2] * self.text_bytes)
    }

    /// How much it may keep once compiled, if a change is to take no more than `room_bytes`.
    pub fn most_compiled_bytes(self, room_bytes: usize) -> usize {
        room_bytes.saturating_sub(CHANGING_COPIES * self.text_bytes + self.compiling_bytes()) / 2
    }
}
