//! The `keys` of a protocol with TCP-AO.

use super::expression::Scope;
use crate::import::key_chain::Key;
use crate::import::tokens::{Statement, statements};

/// None if some statement is not understood.
pub(super) fn read<'a>(keys: &Statement<'a>, scope: &Scope<'a>) -> Option<Vec<Key<'a>>> {
    let each = statements(keys.block?).into_iter().map(|written| {
        let mut key = Key::default();
        for option in statements(written.block.filter(|_| written.words() == ["key"])?) {
            let last = &option.head[option.head.len().checked_sub(1)?..];
            let id = || u8::try_from(scope.number(last)?).ok();
            match option.words()[..] {
                ["id", _] => (key.send_id, key.receive_id) = (id(), id()),
                ["send", "id", _] => key.send_id = id(),
                ["recv", "id", _] => key.receive_id = id(),
                ["secret", _]
                    if let [it] = scope.value(last)
                        && it.is_quoted =>
                {
                    key.secret = Some(it.text)
                }
                ["algorithm", "hmac", "sha1"] => key.algorithm = Some("hmac-sha-1-96"),
                // BIRD leaves the length of the MAC to Linux.
                ["algorithm", "hmac", "sha256"] => key.algorithm = Some("hmac-sha-256-96"),
                ["algorithm", "cmac", "aes128"] => key.algorithm = Some("aes-128-cmac-96"),
                ["preferred"] => key.is_preferred = true,
                ["deprecated"] => {}
                _ => return None,
            }
        }
        key.secret.and(Some(key))
    });
    each.collect()
}
