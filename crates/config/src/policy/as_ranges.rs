//! Ranges of AS numbers in AS-path expressions.
//!
//! A path's text has no `-`, so `64512-65534` can only mean a range. It is rewritten into the digits
//! that it stands for. Ranges come from Junos, whose expressions differ in more than that: `.` is a
//! whole AS number, and the whole path must match. One with a range and no `_` is read in that way.

use std::borrow::Cow;
use std::fmt::Write;

/// Why an expression cannot be read in only one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unclear {
    /// A range falls, or ends beyond 32 bits.
    Bounds,
    /// Junos would match other paths with it than FRR and IOS.
    Dialect,
}

/// Whether an AS-path expression has what we read as a range, and FRR as plain text or a class of characters.
pub fn has_as_range(written: &str) -> bool {
    tokens(written).any(Token::has_range)
}

/// An expression without ranges that matches what `written` means.
pub(super) fn expand(written: &str) -> Result<Cow<'_, str>, Unclear> {
    let bare = written.trim();
    if !has_as_range(written) {
        let is_anchored = written.contains(['_', '^', '$']);
        let is_like_junos = !is_anchored && (bare.starts_with(".* ") || bare.ends_with(" .*"));
        return (!is_like_junos)
            .then_some(written.into())
            .ok_or(Unclear::Dialect);
    }
    if written.contains('_') {
        return over_text(written).map(Cow::Owned);
    }
    match (bare.starts_with('^'), bare.ends_with('$')) {
        (true, true) => over_numbers(&bare[1..bare.len() - 1]).map(Cow::Owned),
        // A range by itself would have to be the whole path, which is seldom what is meant.
        (false, false) if bare.contains(['.', ' ']) => over_numbers(bare).map(Cow::Owned),
        _ => Err(Unclear::Dialect),
    }
}

/// About the most characters that [`expand`] adds, where `_` counts as eight.
pub(crate) fn most_growth(written: &str) -> usize {
    const RANGE: usize = 400;
    const NUMBER: usize = 32;
    let growth = |token| match token {
        Token::Numbers(items) => NUMBER + RANGE * items.matches('-').count(),
        Token::Other(".") => NUMBER,
        Token::Class(_) | Token::Other(_) => 0,
    };
    match has_as_range(written) {
        true => tokens(written).map(growth).sum(),
        false => 0,
    }
}

#[derive(Clone, Copy)]
enum Token<'a> {
    /// A number, a range, or the inside of brackets that list some.
    Numbers(&'a str),
    /// Any other brackets, with their inside.
    Class(&'a str),
    /// A count, an escape or one character.
    Other(&'a str),
}

impl Token<'_> {
    fn has_range(self) -> bool {
        matches!(self, Token::Numbers(items) if items.contains('-'))
    }
}

fn tokens(mut rest: &str) -> impl Iterator<Item = Token<'_>> {
    std::iter::from_fn(move || {
        let mut chars = rest.chars();
        let first = chars.next()?;
        let through = |end| rest.find(end).map_or(rest.len(), |at| at + 1);
        let len = match first {
            '[' => through(']'),
            '{' => through('}'),
            '\\' => 1 + chars.next().map_or(0, char::len_utf8),
            '0'..='9' => {
                (rest.find(|it: char| !it.is_ascii_digit() && it != '-')).unwrap_or(rest.len())
            }
            _ => first.len_utf8(),
        };
        let token;
        (token, rest) = rest.split_at(len);
        Some(
            match token.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
                Some(inside) if lists_ranges(inside) => Token::Numbers(inside),
                Some(_) => Token::Class(token),
                None if first.is_ascii_digit() => Token::Numbers(token),
                None => Token::Other(token),
            },
        )
    })
}

/// `[64512-65534]` is also a class of characters, but nobody who means one names a digit twice.
fn lists_ranges(inside: &str) -> bool {
    let is_range = |item: &str| {
        let repeats = |digit| item.matches(digit).count() > 1;
        item.contains('-') && ('0'..='9').any(repeats)
    };
    let items = || inside.split(' ');
    items().all(|item| bounds(item).is_some()) && items().any(is_range)
}

fn bounds(item: &str) -> Option<(u64, u64)> {
    let (low, high) = item.split_once('-').unwrap_or((item, item));
    Some((low.parse().ok()?, high.parse().ok()?))
}

/// As FRR and IOS read it. A range stands wherever a number could.
fn over_text(written: &str) -> Result<String, Unclear> {
    let piece = |token| match token {
        Token::Numbers(items) if token.has_range() => any_of(items).map(Cow::Owned),
        Token::Numbers(text) | Token::Class(text) | Token::Other(text) => Ok(text.into()),
    };
    tokens(written).map(piece).collect()
}

/// As Junos reads it. Each number is matched with the edge before it, and the braces of its set.
fn over_numbers(written: &str) -> Result<String, Unclear> {
    let number = |digits: &str| format!(r"(?:_\{{?{digits}\}}?)");
    let piece = |token| match token {
        Token::Numbers(items) => Ok(number(&any_of(items)?)),
        Token::Other(".") => Ok(number("[0-9]+")),
        Token::Other(" ") => Ok(String::new()),
        Token::Other(sign) if sign.starts_with(['(', ')', '|', '*', '+', '?', '{']) => {
            Ok(sign.into())
        }
        Token::Class(_) | Token::Other(_) => Err(Unclear::Dialect),
    };
    let pieces: String = tokens(written).map(piece).collect::<Result<_, _>>()?;
    Ok(format!("^(?:{pieces})$"))
}

/// Matches the digits of any number in these ranges. Each alternative takes the largest round blocks
/// that begin at the first number left.
fn any_of(items: &str) -> Result<String, Unclear> {
    let mut alternatives = Vec::new();
    for item in items.split(' ') {
        let is_usable = |&(low, high): &(u64, u64)| low <= high && high <= u32::MAX.into();
        let (mut low, high) = bounds(item).filter(is_usable).ok_or(Unclear::Bounds)?;
        while low <= high {
            let fits =
                |size: u64| low >= size && low.is_multiple_of(size) && low + size - 1 <= high;
            let places = (1..10).take_while(|&it| fits(10_u64.pow(it))).count();
            let size = 10_u64.pow(places as u32);
            let first = low / size % 10;
            let last = (first + (high + 1 - low) / size - 1).min(9);
            let mut text = (low / size).to_string();
            if first < last {
                text.pop();
                _ = write!(text, "[{first}-{last}]");
            }
            if places > 0 {
                _ = write!(text, "[0-9]{{{places}}}");
            }
            alternatives.push(text);
            low += (last - first + 1) * size;
        }
    }
    Ok(format!("(?:{})", alternatives.join("|")))
}
