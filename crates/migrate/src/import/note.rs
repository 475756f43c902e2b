//! What the operator is told of a statement that was not translated.

/// What follows a word with one of these may be a secret.
const BEFORE_SECRETS: [&str; 7] = [
    "password",
    "passphrase",
    "key",
    "secret",
    "auth",
    "md5",
    "snmp",
];
const MOST_WORDS: usize = 30;

/// A statement that was not translated.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    /// Its line, from 1.
    pub line: usize,
    /// The statement, without any password.
    pub statement: String,
    /// Why, and what follows from that.
    pub reason: String,
}

impl std::fmt::Display for Note {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "line {}: `{}`: {}.",
            self.line, self.statement, self.reason
        )
    }
}

impl Note {
    pub(super) fn new(line: usize, statement: &str, reason: &str) -> Note {
        let mut shown = Vec::new();
        for word in statement.split_whitespace().take(MOST_WORDS) {
            // An encrypted secret, or a URL that may hold one.
            if word.starts_with('$') || word.contains("://") {
                break;
            }
            shown.push(word);
            if (BEFORE_SECRETS.iter()).any(|it| word.contains(it)) {
                break;
            }
        }
        Note {
            line,
            statement: shown.join(" ").replace(char::is_control, "?"),
            reason: reason.to_owned(),
        }
    }
}
