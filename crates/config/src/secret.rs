//! Text that must never be shown.

use std::borrow::Cow;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Deserialize, Deserializer, de::Error};
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

/// What stands in for a secret wherever one would be shown.
pub(crate) const HIDDEN: &str = "<hidden>";

/// A password. It cannot be printed or serialised, only read on purpose.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(String);

impl Secret {
    /// The bytes, for signing with.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(HIDDEN)
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // The usual message for a wrong type quotes the value.
        String::deserialize(deserializer)
            .map(Secret)
            .map_err(|_| D::Error::custom("a password must be a string in quotes"))
    }
}

impl JsonSchema for Secret {
    fn schema_name() -> Cow<'static, str> {
        "Secret".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        String::json_schema(generator)
    }
}

/// The first line of a file that is no business of other users, as a string in TOML.
pub(crate) fn read(path: &Path) -> Result<String, Box<dyn std::error::Error>> {
    if std::fs::metadata(path)?.permissions().mode() & 0o007 != 0 {
        return Err("every user of this machine has access to it".into());
    }
    let text = crate::read_text(path)?;
    Ok(toml::Value::from(text.lines().next().unwrap_or_default()).to_string())
}

/// The beginning of a valid `text` as it may be shown, and how much of the text that stands for: `bytes`
/// or a little more. The rest can be given to it in turn. It goes by tokens, which takes no memory.
pub fn public_part(text: &str, bytes: usize) -> (String, usize) {
    let (mut shown, mut taken) = (String::new(), 0);
    let (mut follows_key, mut is_secret) = (false, false);
    for token in Source::new(text).lex() {
        if taken >= bytes && !follows_key {
            break;
        }
        let word = &text[std::mem::replace(&mut taken, token.span().end())..taken];
        match token.kind() {
            TokenKind::Comment => shown += &public_comment(word),
            // Within braces, a line may end on either side of the sign.
            TokenKind::Whitespace | TokenKind::Newline => shown += word,
            TokenKind::Equals => {
                shown += word;
                is_secret = follows_key;
            }
            _ if is_secret && word.starts_with(['"', '\'']) => {
                shown += &format!("\"{HIDDEN}\"");
                (follows_key, is_secret) = (false, false);
            }
            _ => {
                shown += word;
                (follows_key, is_secret) = (is_password_key(word), false);
            }
        }
    }
    (shown, taken)
}

/// A key may be quoted, and then have escapes.
fn is_password_key(word: &str) -> bool {
    const LONGEST_SPELLING: usize = 2 + "password".len() * r"\U00000000".len();
    let is_escaped = || word.len() <= LONGEST_SPELLING && word.contains('\\');
    let unescaped = || word.parse::<toml::Value>().ok();
    word.trim_matches(['"', '\'']) == "password"
        || is_escaped() && unescaped() == Some("password".into())
}

fn public_comment(comment: &str) -> Cow<'_, str> {
    let is_assigned = |&(at, key): &(usize, &str)| {
        let after = comment[at + key.len()..].trim_start_matches(['"', '\'']);
        after.trim_start().starts_with('=')
    };
    match comment.match_indices("password").find(is_assigned) {
        Some((at, _)) => format!("{}password = \"{HIDDEN}\"", &comment[..at]).into(),
        None => comment.into(),
    }
}

#[test]
fn a_value_that_is_called_password_hides_no_key_after_it() {
    let text = "import = 'password'\n'export' = 'all'\n";
    assert_eq!(public_part(text, usize::MAX).0, text);
}

#[test]
fn a_password_is_hidden_however_it_is_written_and_wherever_a_part_ends() {
    for written in [
        "password='hunter2'",
        "group.a.'password' \t = \"hunter2\" # password = 'hunter1'",
        r#"a = { "pass\u0077ord" = "hunter2", b = 'password' }"#,
        "password = \'\'\'\nhunter2\n\'\'\'\r\npassword = \"#hunter2\"",
        "a = { password =\n'hunter2' }\nb = { password # c\n= # d\r\n'hunter2' }",
        "# The old password: \"password\" = 'hunter1'",
    ] {
        let text = format!("\u{feff}a = 'é'\n{written}\n[group.password]\nrole = 'client'\n");
        let whole = public_part(&text, usize::MAX).0;
        assert!(!whole.contains("hunter") && whole.ends_with("'client'\n"));
        for bytes in 1..text.len() {
            let (mut shown, mut rest) = (String::new(), &*text);
            while !rest.is_empty() {
                let (part, taken) = public_part(rest, bytes);
                (shown, rest) = (shown + &part, &rest[taken..]);
            }
            assert_eq!(shown, whole);
        }
    }
}
