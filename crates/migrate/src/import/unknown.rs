//! Statements outside filters that have no translation.

use super::note::SPARES_ROUTES;

pub(super) const UNKNOWN: &str = "there is no translation for this, and it may filter or change routes; see whether docs/configuration.md has a key for it";
pub(super) const NO_INCLUDES: &str = "included files are not read; put their text in its place";
pub(super) const NO_GROUPS: &str =
    "groups are not expanded; import what `show configuration | display inheritance` prints";
pub(super) const COMPUTED_AS: &str = "the AS is not a plain number, so the peer's role is unknown; write the number, and import again";
pub(super) const LATE_DEFAULT: &str = "FRR applies this only to what follows, and it is imported for all peers; compare with what `show running-config` prints";
pub(super) const MIXED_NUMBERS: &str = "earlier entries of this list have no `seq`, so its order is in doubt; import what `show running-config` prints";
pub(super) const OTHER_AUTHENTICATION: &str = "this is not plain TCP-MD5 or TCP-AO; without a `password_file` or a `key_chain` the session is not authenticated";
pub(super) const ONE_TABLE: &str = "Stratus has one table for each family, which all peers share";

/// `harmless` has the beginnings of the statements that change no route, peer or authentication.
pub(super) fn reason(words: &[&str], harmless: &[&str]) -> &'static str {
    let statement = words.strip_prefix(&["no"]).unwrap_or(words).join(" ");
    match words {
        ["include", ..] => NO_INCLUDES,
        _ if harmless.iter().any(|it| statement.starts_with(it)) => SPARES_ROUTES,
        _ => UNKNOWN,
    }
}
