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

pub(super) const SPARES_ROUTES: &str =
    "there is no translation for this; see whether docs/configuration.md has a key for it";
pub(super) const UNUSED: &str = "no BGP peer uses it";
pub(super) const NOT_BGP: &str = "this part has nothing to do with BGP";
pub(super) const GROUP_IS_LISTED: &str = "this group is not applied, and its statements are listed";
pub(super) const SHUT_RANGE: &str = "this range is left out, as it is shut down";
pub(super) const NO_REMOTE_AS: &str = "this peer is left out, as it has no `remote-as`";
/// A family that it does have gets a note of its own.
pub(super) const NO_FAMILY_LEFT: &str =
    "this peer is left out, as it has no address family that Stratus carries";
pub(super) const OWN_BFD: &str =
    "BFD is turned on, but with Stratus's own settings, which leave time for a takeover";
pub(super) const LOGGED_LIMIT: &str =
    "this limit only warns, and one of Stratus's ends the session, so it is left out";

/// The only reasons that do not bar the file. With these the same peers, as strictly authenticated, get the same routes.
const REMARKS: [&str; 9] = [
    SPARES_ROUTES,
    UNUSED,
    NOT_BGP,
    GROUP_IS_LISTED,
    SHUT_RANGE,
    NO_REMOTE_AS,
    NO_FAMILY_LEFT,
    OWN_BFD,
    LOGGED_LIMIT,
];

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
    /// Whether the result may mean something else than the old configuration, so that somebody must decide.
    pub(super) fn changes_meaning(&self) -> bool {
        !REMARKS.iter().any(|it| self.reason.starts_with(it))
    }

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
