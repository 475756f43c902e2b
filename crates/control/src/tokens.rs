//! The API's named tokens.
//!
//! Their hashes travel with the configuration's [history](crate::history), and are no part of its text. So they
//! are saved and handed over like it, but neither a file nor a rollback can bring back one that was revoked.

use std::collections::BTreeMap;

use cluster::Settings;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MOST_TOKENS: usize = 256;
const LONGEST_NAME: usize = 64;

/// What a token allows. Each role includes those before it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// To read.
    Read,
    /// Also to add, remove, clear, disable, drain and release peers.
    Peers,
    /// Everything.
    Admin,
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// What is stored of a token.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// What it allows.
    pub role: Role,
    /// The hash of its secret. That is random and long, so it needs no salt.
    pub sha256: String,
    /// When it was made, in seconds since 1970.
    pub time_s: u64,
    /// Who made it.
    pub by: Option<String>,
}

/// The tokens in force, by name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tokens(BTreeMap<String, Token>);

impl Tokens {
    /// Those of some settings. This reads none of the earlier configurations.
    pub fn of(settings: &Settings) -> Tokens {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Part {
            tokens: Tokens,
        }
        let part = serde_json::from_str::<Part>(&settings.history);
        part.unwrap_or_default().tokens
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each with its name, in that order.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Token)> {
        self.0.iter()
    }

    /// A name stands in the audit trail, where it must not pass for anything else.
    pub fn check_name(name: &str) -> Result<(), String> {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"._-@".contains(&it);
        let is_good = name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.len() <= LONGEST_NAME
            && name.bytes().all(is_plain);
        let rule = format!(
            "a token's name has up to {LONGEST_NAME} letters, digits and `._-@`, and begins with a letter or digit"
        );
        is_good.then_some(()).ok_or(rule)
    }

    /// These and one more, or why that cannot be.
    pub fn with(&self, name: &str, token: Token) -> Result<Tokens, String> {
        let mut more = self.clone();
        let refusal = match more.0.insert(name.to_owned(), token) {
            Some(_) => format!("there is a token {name} already; to replace it, remove it first"),
            None if more.0.len() > MOST_TOKENS => {
                format!("there are {MOST_TOKENS} tokens, which is the most; remove one first")
            }
            None => return Ok(more),
        };
        Err(refusal)
    }

    /// These but for one. None if there is no such token.
    pub fn without(&self, name: &str) -> Option<Tokens> {
        let mut fewer = self.clone();
        fewer.0.remove(name).map(|_| fewer)
    }
}
