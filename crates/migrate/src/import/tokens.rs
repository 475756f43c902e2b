//! Words, strings and signs, and the statements and blocks that BIRD and Junos both make of them.

use anyhow::{bail, ensure};

/// Deeper nesting is refused, so that no file can overflow the stack.
pub(super) const DEEPEST: usize = 40;

#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'a> {
    /// Without its quotes.
    pub(super) text: &'a str,
    pub(super) is_quoted: bool,
    pub(super) line: usize,
}

impl Token<'_> {
    pub(super) fn is(&self, sign: &str) -> bool {
        !self.is_quoted && self.text == sign
    }
}

/// `signs` stand by themselves wherever they are. The longer ones must come first.
/// Within quotes, the character after `escape` closes nothing.
pub(super) fn split<'a>(
    mut rest: &'a str,
    signs: &[&str],
    escape: Option<char>,
) -> anyhow::Result<Vec<Token<'a>>> {
    let (mut tokens, mut line, mut depth) = (Vec::new(), 1, 0);
    let sign = |text: &str| {
        signs
            .iter()
            .find(|it| text.starts_with(**it))
            .map(|it| it.len())
    };
    while let Some(first) = rest.chars().next() {
        let until = |end: &str| rest[1..].find(end).map(|at| 1 + at + end.len());
        let (len, text) = match first {
            _ if first.is_whitespace() => (first.len_utf8(), None),
            '#' => (until("\n").unwrap_or(rest.len()), None),
            '/' if rest.starts_with("/*") => match until("*/") {
                Some(len) => (len, None),
                None => bail!("line {line}: this comment is never closed"),
            },
            '"' | '\'' => match quoted_len(rest, first, escape) {
                Some(len) => (len, Some(&rest[1..len - 1])),
                None => bail!("line {line}: this quote is never closed"),
            },
            _ => {
                let ends = |&(at, c): &(usize, char)| {
                    c.is_whitespace() || "#\"".contains(c) || sign(&rest[at..]).is_some()
                };
                let len = sign(rest).or_else(|| rest.char_indices().find(ends).map(|it| it.0));
                let len = len.unwrap_or(rest.len());
                (len, Some(&rest[..len]))
            }
        };
        if let Some(text) = text {
            let token = Token {
                text,
                is_quoted: first == '"',
                line,
            };
            depth = (depth + usize::from(token.is("{") || token.is("(")))
                .saturating_sub(usize::from(token.is("}") || token.is(")")));
            ensure!(depth <= DEEPEST, "line {line}: this is nested too deeply");
            tokens.push(token);
        }
        line += rest[..len].matches('\n').count();
        rest = &rest[len..];
    }
    ensure!(
        depth == 0,
        "a brace or a parenthesis is never closed; is the file cut short?"
    );
    Ok(tokens)
}

/// The length of the string with which `text` begins, with both of its quotes.
fn quoted_len(text: &str, quote: char, escape: Option<char>) -> Option<usize> {
    let mut inside = text.char_indices().skip(1);
    loop {
        match inside.next()? {
            (at, it) if it == quote => return Some(at + 1),
            (_, it) if Some(it) == escape => _ = inside.next(),
            _ => {}
        }
    }
}

/// Words up to a semicolon, or up to a block.
#[derive(Clone, Copy, Debug)]
pub(super) struct Statement<'a> {
    pub(super) head: &'a [Token<'a>],
    /// What is between the braces.
    pub(super) block: Option<&'a [Token<'a>]>,
}

impl<'a> Statement<'a> {
    pub(super) fn words(&self) -> Vec<&'a str> {
        self.head.iter().map(|it| it.text).collect()
    }

    pub(super) fn line(&self) -> usize {
        self.head.first().map_or(0, |it| it.line)
    }
}

/// Braces inside brackets, as in BIRD's `[ 10.0.0.0/8{16,24} ]`, begin no block.
pub(super) fn statements<'a>(mut tokens: &'a [Token<'a>]) -> Vec<Statement<'a>> {
    let mut all = Vec::new();
    while !tokens.is_empty() {
        let mut brackets = 0_usize;
        let end = tokens.iter().position(|it| {
            brackets += usize::from(it.is("[") || it.is("("));
            brackets = brackets.saturating_sub(usize::from(it.is("]") || it.is(")")));
            brackets == 0 && (it.is(";") || it.is("{"))
        });
        let (head, rest) = tokens.split_at(end.unwrap_or(tokens.len()));
        let (block, rest) = match rest.split_first() {
            Some((first, _)) if first.is("{") => {
                let (inside, rest) = enclosed(rest, "{", "}");
                (Some(inside), rest)
            }
            after => (None, after.map_or(rest, |it| it.1)),
        };
        if !head.is_empty() || block.is_some() {
            all.push(Statement { head, block });
        }
        tokens = rest;
    }
    all
}

/// What lies between the first token and the one that closes it, and what follows.
pub(super) fn enclosed<'a>(
    tokens: &'a [Token<'a>],
    open: &str,
    close: &str,
) -> (&'a [Token<'a>], &'a [Token<'a>]) {
    let mut depth = 0_isize;
    let end = tokens.iter().position(|it| {
        depth += isize::from(it.is(open)) - isize::from(it.is(close));
        depth == 0
    });
    match end {
        Some(end @ 1..) => (&tokens[1..end], &tokens[end + 1..]),
        _ => (tokens.get(1..).unwrap_or_default(), &[]),
    }
}

pub(super) fn text(tokens: &[Token]) -> String {
    Vec::from_iter(tokens.iter().map(|it| it.text)).join(" ")
}
