//! AS-path expressions, as FRR and IOS write them and `bgpq4` generates them.
//!
//! An expression is matched against the path as text, `64500 64501 {64502,64503}`, and `_` stands
//! for the edge of a number. The `regex` crate takes time linear in the path whatever the
//! expression, so no peer can craft a path that stalls a node.

use bgp::{AsPath, SegmentKind};
use regex::bytes::{Regex, RegexBuilder};
use regex_syntax::{ParserBuilder, hir::Hir};
use serde::{Serialize, Serializer};
use smallvec::SmallVec;

const EDGE: &str = "(?:^|[ ,{}]|$)";

pub(crate) type Text = SmallVec<[u8; 256]>;

#[derive(Debug)]
pub(crate) struct Expression(Regex);

impl Expression {
    /// The error is a few words that say what is wrong.
    pub(crate) fn new(text: &str) -> Result<Expression, String> {
        let built = RegexBuilder::new(&text.replace('_', EDGE))
            .unicode(false)
            .build();
        built.map(Expression).map_err(|error| {
            let message = error.to_string();
            let reason = message.lines().last().unwrap_or_default();
            reason.trim_start_matches("error: ").to_owned()
        })
    }

    /// Parsed just as [`Expression::new`] has it parsed.
    pub(super) fn syntax(&self) -> Option<Hir> {
        let mut parser = ParserBuilder::new().unicode(false).utf8(false).build();
        parser.parse(self.0.as_str()).ok()
    }

    /// `text` is that of `path`, or else empty. A policy's terms share it.
    pub(super) fn spelt<'t>(path: &AsPath, text: &'t mut Text) -> &'t [u8] {
        if text.is_empty() {
            Expression::spell(path, text);
        }
        text
    }

    pub(crate) fn matches(&self, path: &AsPath, text: &mut Text) -> bool {
        let text = Expression::spelt(path, text);
        // A policy may have thousands of these, which together must not pass for an endless loop.
        guard::progress();
        // The expression keeps a cache, which can take many megabytes.
        guard::roomy(|| self.0.is_match(text))
    }

    /// `Display` gives the same text, but allocates and formats slowly.
    fn spell(path: &AsPath, text: &mut Text) {
        let mut digits = itoa::Buffer::new();
        for segment in &path.segments {
            let is_set = segment.kind == SegmentKind::Set;
            for (position, asn) in segment.asns.iter().enumerate() {
                if !text.is_empty() {
                    text.push(if is_set && position > 0 { b',' } else { b' ' });
                }
                if is_set && position == 0 {
                    text.push(b'{');
                }
                text.extend_from_slice(digits.format(*asn).as_bytes());
            }
            if is_set {
                text.push(b'}');
            }
        }
    }
}

impl Serialize for Expression {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.as_str())
    }
}
