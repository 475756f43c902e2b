//! A chain of TCP-AO keys, as the file is to have it.

use toml::{Table, Value};

const MOST_KEYS: usize = 3;

/// One key, as far as its statements have been understood.
#[derive(Default)]
pub(super) struct Key<'a> {
    pub(super) send_id: Option<u8>,
    pub(super) receive_id: Option<u8>,
    pub(super) algorithm: Option<&'static str>,
    pub(super) omits_options: bool,
    /// None if the old file does not show it.
    pub(super) secret: Option<&'a str>,
    pub(super) is_preferred: bool,
}

/// The table of `[key_chain.NAME]`, in which each key has its SendID for an id. A secret that is not known
/// is expected in a file.
pub(super) fn table(name: &str, keys: &[Key]) -> Result<Table, &'static str> {
    if !(1..=MOST_KEYS).contains(&keys.len()) {
        return Err(
            "a chain of Stratus has one to three keys; write the `key_chain` with those in use",
        );
    }
    let (mut chain, mut entries) = (Table::new(), Table::new());
    for key in keys {
        let (Some(id), Some(receive_id), Some(algorithm)) =
            (key.send_id, key.receive_id, key.algorithm)
        else {
            return Err(
                "a key does not name both its ids and an algorithm that Stratus has; write the `key_chain` by hand",
            );
        };
        let secret = match key.secret {
            Some(secret) => ("password", Value::from(secret)),
            None => ("password_file", format!("{name}-{id}.key").into()),
        };
        let settings = [
            Some(secret),
            Some(("algorithm", algorithm.into())),
            (receive_id != id).then(|| ("receive_id", receive_id.into())),
            (key.omits_options).then(|| ("include_options", false.into())),
        ];
        let settings = settings
            .into_iter()
            .flatten()
            .map(|(key, value)| (key.to_owned(), value));
        if entries
            .insert(id.to_string(), Table::from_iter(settings).into())
            .is_some()
        {
            return Err("two keys have the same id; write the `key_chain` by hand");
        }
        if key.is_preferred {
            chain.entry("preferred").or_insert(id.into());
        }
    }
    chain.insert("key".to_owned(), entries.into());
    Ok(chain)
}
