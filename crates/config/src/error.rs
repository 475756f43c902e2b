//! Refusals that say what is wrong, where, and what to do about it.

use std::ops::Range;
use std::path::{Path, PathBuf};

use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use crate::secret::HIDDEN;
use crate::wording;

const LONGEST_EXCERPT: usize = 160;

/// Why a configuration was refused.
#[derive(Clone, Debug)]
pub struct Error(Box<Details>);

#[derive(Clone, Debug)]
struct Details {
    file: Option<PathBuf>,
    /// What is at fault, if the text was generated, so that its line numbers help nobody.
    subject: Option<String>,
    /// The number of the line, from 1, and as much of it as is safe to show.
    line: Option<(usize, String)>,
    problem: String,
    remedy: String,
}

/// A refusal whose place is still a range of bytes.
pub(crate) struct Mistake {
    pub(crate) span: Range<usize>,
    pub(crate) problem: String,
    pub(crate) remedy: String,
}

impl Mistake {
    /// Its line may be one that is right for the other peers of the group.
    pub(crate) fn for_peer(mut self, address: &str) -> Mistake {
        self.problem = format!("for the peer {address}, {}", self.problem);
        self
    }

    pub(crate) fn locate(self, text: &str) -> Error {
        self.locate_showing(text, text.len())
    }

    /// Shows nothing of the line beyond the byte `limit`.
    fn locate_showing(self, text: &str, limit: usize) -> Error {
        let before = &text[..text.floor_char_boundary(self.span.start)];
        let start = before.rfind('\n').map_or(0, |newline| newline + 1);
        let rest = text.get(start..limit).unwrap_or_default();
        let line = rest.lines().next().unwrap_or_default().trim();
        let mut excerpt: String = line.chars().take(LONGEST_EXCERPT).collect();
        // A slip may have taken the first letters.
        if let Some(at) = excerpt.find("ssword") {
            excerpt.replace_range(at.., &format!("ssword = {HIDDEN}"));
        }
        if let Some(at) = value_of_unknown_key(&excerpt) {
            excerpt.replace_range(at.., HIDDEN);
        }
        if is_in_a_key_chain(&text[..start], &excerpt) {
            excerpt.replace_range(
                excerpt.find('=').map_or(0, |at| at + 1)..,
                &format!(" {HIDDEN}"),
            );
        }
        if continues_a_value(text, start)
            || is_among_passwords(&text[..start])
            || may_end_a_password(&text[..start], &excerpt)
        {
            excerpt = HIDDEN.to_owned();
        }
        Error(Box::new(Details {
            file: None,
            subject: None,
            line: Some((before.matches('\n').count() + 1, excerpt)),
            problem: self.problem,
            remedy: self.remedy,
        }))
    }
}

impl Error {
    pub(crate) fn new(problem: impl Into<String>, remedy: impl Into<String>) -> Error {
        Error(Box::new(Details {
            file: None,
            subject: None,
            line: None,
            problem: problem.into(),
            remedy: remedy.into(),
        }))
    }

    pub(crate) fn cannot_edit() -> Error {
        let problem = "the configuration is laid out in a way that this command cannot edit";
        Error::new(problem, "edit the file, and use `stratus config apply`")
    }

    pub(crate) fn unreadable(path: &Path, error: &std::io::Error) -> Error {
        let refusal = match error.kind() {
            std::io::ErrorKind::InvalidData => {
                Error::new("this file is not UTF-8 text", "save it as UTF-8")
            }
            _ => Error::new(
                format!("cannot read the file: {error}"),
                "check its name and its permissions",
            ),
        };
        refusal.in_file(path)
    }

    pub(crate) fn from_toml(error: &toml::de::Error, text: &str) -> Error {
        let span = error.span().unwrap_or_default();
        let before = &text[..text.floor_char_boundary(span.start)];
        let line = text[before.rfind('\n').map_or(0, |at| at + 1)..]
            .lines()
            .next();
        let (problem, remedy) = (line.and_then(wording::look_alike))
            .unwrap_or_else(|| wording::reword(error.message()));
        // What follows a misspelt key may be a password.
        let limit = span.end;
        let mistake = Mistake {
            span,
            problem,
            remedy,
        };
        mistake.locate_showing(text, limit)
    }

    pub(crate) fn in_file(mut self, path: &Path) -> Error {
        self.0.file = Some(path.to_owned());
        self
    }

    pub(crate) fn about(mut self, subject: impl Into<String>) -> Error {
        self.0.subject = Some(subject.into());
        self
    }

    /// The line at fault, counted from 1.
    pub fn line(&self) -> Option<usize> {
        self.0.line.as_ref().map(|(number, _)| *number)
    }
}

/// Where the first value begins whose key is neither one of ours nor an address, unless it is a table.
/// That key may be a misspelt `password`.
fn value_of_unknown_key(line: &str) -> Option<usize> {
    let tokens = Source::new(line).lex();
    let tokens = Vec::from_iter(tokens.filter(|it| it.kind() != TokenKind::Whitespace));
    let schema = crate::schema();
    tokens.array_windows().find_map(|[key, equals, value]| {
        let key = line[key.span().start()..key.span().end()].trim_matches(['"', '\'']);
        let is_address = key.starts_with(|it: char| it.is_ascii_digit()) || key.contains(':');
        let is_known = is_address || schema.contains(&format!("\"{key}\":"));
        let is_value = equals.kind() == TokenKind::Equals
            && !matches!(value.kind(), TokenKind::LeftCurlyBracket | TokenKind::Eof);
        (is_value && !is_known).then_some(value.span().start())
    })
}

/// Any value there may be a password in the wrong place.
fn is_in_a_key_chain(above: &str, line: &str) -> bool {
    let header = above.lines().rfind(|it| it.trim_start().starts_with('['));
    let is_below = header.is_some_and(|it| it.contains("key_chain")) && !line.starts_with('[');
    is_below || line.starts_with("key_chain") && (header.is_none() || line.contains(['.', '{']))
}

/// Whether the line that begins at `start` has a value, or the rest of one, whose key is further up. It may be a password.
fn continues_a_value(text: &str, start: usize) -> bool {
    use TokenKind::{Comment, Equals, Newline, Whitespace};
    let mut follows_sign = false;
    let tokens = Source::new(text).lex();
    for token in tokens.filter(|it| !matches!(it.kind(), Comment | Newline | Whitespace)) {
        if token.span().end() > start {
            return follows_sign || token.kind() == Equals || token.span().start() < start;
        }
        follows_sign = token.kind() == Equals;
    }
    false
}

/// Whether a list or an inline table is still open that began after a key like `password`.
fn is_among_passwords(above: &str) -> bool {
    use TokenKind::{LeftCurlyBracket, LeftSquareBracket, RightCurlyBracket, RightSquareBracket};
    let (mut depth, mut before) = (0_usize, ["", ""]);
    let tokens = Source::new(above).lex();
    for token in tokens.filter(|it| {
        !matches!(
            it.kind(),
            TokenKind::Comment | TokenKind::Newline | TokenKind::Whitespace
        )
    }) {
        let follows_key = before[1] == "="
            && (before[0].to_ascii_lowercase().contains("pass") || before[0] == "key_chain");
        match token.kind() {
            LeftSquareBracket | LeftCurlyBracket if depth > 0 || follows_key => depth += 1,
            RightSquareBracket | RightCurlyBracket => depth = depth.saturating_sub(1),
            _ => {}
        }
        before = [before[1], &above[token.span().start()..token.span().end()]];
    }
    depth > 0
}

/// The tokens cannot tell that if its key is commented out, or a line has been broken inside it.
fn may_end_a_password(above: &str, line: &str) -> bool {
    let last = above.trim_end().lines().last().unwrap_or_default();
    let stands_alone = line.contains('=') || line.starts_with('[');
    let is_cut = last.parse::<toml::Table>().is_err();
    last.contains("password") && (last.ends_with('=') || is_cut || !stands_alone)
}

impl std::fmt::Display for Error {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let details = &self.0;
        if let Some(subject) = &details.subject {
            writeln!(f, "{subject}: {}", details.problem)?;
            if let Some((_, excerpt)) = &details.line {
                writeln!(f, "  | {excerpt}")?;
            }
            return write!(f, "  remedy: {}", details.remedy);
        }
        match (&details.file, self.line()) {
            (Some(file), Some(line)) => write!(f, "{}:{line}: ", file.display())?,
            (Some(file), None) => write!(f, "{}: ", file.display())?,
            (None, Some(line)) => write!(f, "line {line}: ")?,
            (None, None) => {}
        }
        writeln!(f, "{}", details.problem)?;
        if let Some((number, excerpt)) = &details.line {
            writeln!(f, "  {number} | {excerpt}")?;
        }
        write!(f, "  remedy: {}", details.remedy)
    }
}

impl std::error::Error for Error {}

#[test]
fn no_excerpt_shows_a_value_whose_key_is_on_an_earlier_line() {
    let excerpt = |text: &str| {
        let at = text.find("hunter2").unwrap();
        let mistake = Mistake {
            span: at..at,
            problem: String::new(),
            remedy: String::new(),
        };
        mistake.locate(text).to_string()
    };
    for text in [
        "password =\n'hunter2'",
        "password = 'c2Vj\nhunter2=='",
        "password = 'c2Vj\n[hunter2'",
        "password = c2Vj\nhunter2==",
        "'assword = \"hunter2\"",
        "password = [\n'hunter1',\n'hunter2'",
        "passwords = [\n{ id = 1 },\n\n['hunter2']]",
        "a = { # password =\n\n'hunter2', b = 2 }",
        "password = 'correct horse\n hunter2'",
        "a = { password = # changed\n\n 'hunter2', b = 2 }",
        "a = { password\n = 'hunter2' }",
        "a = { \"password\" =\r\n'hunter2' }",
        "passwd = \"\"\"\nfirst\nhunter2\\q\"\"\"",
        "password = \'\'\'\nhunter2",
    ] {
        assert!(!excerpt(text).contains("hunter2"), "{text}");
    }
    assert!(excerpt("password = 'a'\nrole = 'hunter2'").contains("hunter2"));
    assert!(excerpt("prefixes = [\n'hunter2',\n]").contains("hunter2"));
}
