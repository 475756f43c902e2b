//! The chains of `security authentication-key-chains` that are for TCP-AO.

use std::collections::BTreeMap;

use super::lines::Line;
use crate::import::key_chain::Key;

/// The chain's keys, and its lines. None if one of them is not understood.
pub(super) fn read<'a>(name: &'a str, lines: &[Line<'a>]) -> Option<(Vec<Key<'a>>, Vec<usize>)> {
    let (mut keys, mut numbers) = (BTreeMap::new(), Vec::new());
    for line in lines {
        let head = ["security", "authentication-key-chains", "key-chain", name];
        let Some(words) = line.words.strip_prefix(&head[..]) else {
            continue;
        };
        numbers.push(line.number);
        let ["key", number, ref words @ ..] = *words else {
            matches!(words, ["description" | "tolerance", _]).then_some(())?;
            continue;
        };
        let key = keys.entry(number).or_insert(Key {
            omits_options: true,
            ..Key::default()
        });
        for pair in words
            .strip_prefix(&["ao-attribute"])
            .unwrap_or(words)
            .chunks(2)
        {
            match *pair {
                ["secret", secret] if !secret.starts_with('$') && !secret.contains('\\') => {
                    key.secret = Some(secret)
                }
                // We follow the peer, whose own clock moves it to the next key.
                ["secret", ..] | ["start-time", _] | ["algorithm", "ao"] => {}
                ["send-id", id] => key.send_id = id.parse().ok(),
                ["recv-id", id] => key.receive_id = id.parse().ok(),
                ["tcp-ao-option", state] => key.omits_options = state != "enabled",
                ["cryptographic-algorithm", name] => {
                    key.algorithm = ["hmac-sha-1-96", "aes-128-cmac-96"]
                        .into_iter()
                        .find(|it| *it == name)
                }
                _ => return None,
            }
        }
    }
    Some((keys.into_values().collect(), numbers))
}
