//! The keys with which sessions are signed.
//!
//! A session uses one key at a time, and accepts every key of its chain that is of the same kind, TCP-MD5
//! or TCP-AO. A `password` is a chain of one.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use ao::MasterKey;
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Item, value};

use crate::Config;
use crate::check::{Checked, require, resolve};
use crate::file::{self, At};
use crate::secret::{HIDDEN, Secret};

/// While the key of a silent peer is in doubt, each retransmission is sent with every key.
const MOST_KEYS: usize = 3;

/// All that it takes to sign. A journal holds this, and not an id, as a session's last segments outlive its chain.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// RFC 2385.
    Md5(Arc<[u8]>),
    /// RFC 5925.
    Ao(Arc<MasterKey>),
}

impl Key {
    /// Its secret, if it is for TCP-MD5.
    pub fn md5(&self) -> Option<&Arc<[u8]>> {
        match self {
            Key::Md5(secret) => Some(secret),
            Key::Ao(_) => None,
        }
    }

    /// Its parts, if it is for TCP-AO.
    pub fn ao(&self) -> Option<&Arc<MasterKey>> {
        match self {
            Key::Md5(_) => None,
            Key::Ao(key) => Some(key),
        }
    }

    /// Whether one connection can change between the two.
    pub fn is_like(&self, other: &Key) -> bool {
        self.ao().is_some() == other.ao().is_some()
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        match self {
            Key::Md5(secret) => secret,
            Key::Ao(key) => &key.secret,
        }
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(HIDDEN)
    }
}

/// The keys that a group's peers may use. There is at least one.
#[derive(Clone, Debug)]
pub struct KeyChain {
    /// Its name in the file, unless it stands for a `password`.
    pub name: Option<String>,
    /// Each with its id, the preferred first.
    keys: Vec<(u8, Key)>,
}

impl KeyChain {
    /// The preferred first, with which we open a connection, and which TCP-AO asks the peer for.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &Key> + Clone {
        self.keys.iter().map(|it| &it.1)
    }

    /// The key with this id.
    pub fn key(&self, id: u8) -> Option<&Key> {
        self.keys.iter().find(|it| it.0 == id).map(|it| &it.1)
    }

    /// The id under which the file has `key`. A `password` has none.
    pub fn id_of(&self, key: &Key) -> Option<u8> {
        let found = self.keys.iter().find(|it| it.1 == *key);
        self.name.as_ref().and(found).map(|it| it.0)
    }
}

impl Config {
    /// This earlier configuration with the keys of the `present` one that these peers use, by their ids. None of
    /// those is preferred. None if it has no such chain, or they do not fit there.
    pub fn with_keys_of(&self, present: &Config, used: &BTreeMap<IpAddr, u8>) -> Option<Config> {
        let mut kept = BTreeMap::new();
        for (&peer, &id) in used {
            let [was, is] = [self, present].map(|it| it.peer(peer)?.group.keys.as_deref());
            if let Some((was, is)) = was.zip(is)
                && was.name == is.name
                && was.key(id).is_none()
            {
                kept.insert((was.name.as_ref()?, id.to_string()), was.keys[0].0);
            }
        }
        let edit = |document: &mut DocumentMut| {
            let source: DocumentMut = present.text().parse().ok()?;
            for (&(name, ref id), &preferred) in &kept {
                let key = source.get("key_chain")?.get(name)?.get("key")?.get(id)?;
                let mut key = key.clone().into_value().ok()?;
                key.as_inline_table_mut()?.set_dotted(false);
                let chain = document["key_chain"][name].as_table_like_mut()?;
                chain.insert("preferred", value(i64::from(preferred)));
                (chain.get_mut("key")?.as_table_like_mut()?).insert(id, Item::Value(key));
            }
            Some(())
        };
        (!kept.is_empty()).then(|| self.edit(edit).ok())?
    }
}

pub(crate) type KeyChains<'a> = BTreeMap<&'a str, Arc<KeyChain>>;

pub(crate) fn chains(written: &BTreeMap<At<String>, file::KeyChain>) -> Checked<KeyChains<'_>> {
    let each = written.iter();
    each.map(|(name, it)| Ok((name.as_str(), Arc::new(chain(name, it)?))))
        .collect()
}

fn chain(name: &At<String>, written: &file::KeyChain) -> Checked<KeyChain> {
    let mut keys = Vec::<(u8, Key)>::new();
    for (word, key) in &written.key {
        // Any other spelling would let two entries have one id. The word is not quoted, as it may be a password.
        let id = word
            .parse::<u8>()
            .ok()
            .filter(|it| it.to_string() == **word);
        let remedy = "write it like `key.1.password_file = \"first.key\"`";
        let id =
            id.ok_or_else(|| name.mistake("a key's id must be a number from 0 to 255", remedy))?;
        check_password(key.password.as_ref(), key.password_file.as_ref())?;
        let password = (key.password.as_deref())
            .ok_or_else(|| word.mistake("this key has no password", remedy))?;
        let new = of_chain(id, key, password)?;
        let shares_an_id = |(_, other): &(u8, Key)| {
            (other.ao().zip(new.ao()))
                .is_some_and(|(a, b)| a.send_id == b.send_id || a.receive_id == b.receive_id)
        };
        let problem = "another key of the chain has the same `send_id` or `receive_id`";
        let remedy = "a segment names its key by that id, so give each key its own";
        require(!keys.iter().any(shares_an_id), word, problem, remedy)?;
        keys.push((id, new));
    }
    let problem = format!("a key chain has 1 to {MOST_KEYS} keys");
    let remedy = "list the keys that peers use now, and the next one";
    require(
        (1..=MOST_KEYS).contains(&keys.len()),
        name,
        &problem,
        remedy,
    )?;
    let preferred = written.preferred.as_deref().copied();
    keys.sort_by_key(|&(id, _)| std::cmp::Reverse((Some(id) == preferred, id)));
    if let Some(id) = &written.preferred {
        let remedy = "name one of its keys, or leave this out";
        require(keys[0].0 == **id, id, "the chain has no such key", remedy)?;
    }
    Ok(KeyChain {
        name: Some(name.to_string()),
        keys,
    })
}

fn of_chain(id: u8, key: &file::Key, password: &Secret) -> Checked<Key> {
    let Some(algorithm) = key.algorithm else {
        let remedy = "add its `algorithm`, such as \"hmac-sha-1-96\"";
        let problem = "only a TCP-AO key has this";
        let of_id = [&key.send_id, &key.receive_id].into_iter().flatten().next();
        return match (of_id, &key.include_options) {
            (Some(id), _) => Err(id.mistake(problem, remedy)),
            (_, Some(flag)) => Err(flag.mistake(problem, remedy)),
            _ => Ok(md5(password)),
        };
    };
    Ok(Key::Ao(Arc::new(MasterKey {
        algorithm,
        send_id: key.send_id.as_deref().map_or(id, |it| *it),
        receive_id: key.receive_id.as_deref().map_or(id, |it| *it),
        covers_options: key.include_options.as_deref().is_none_or(|it| *it),
        secret: password.as_bytes().into(),
    })))
}

fn md5(password: &Secret) -> Key {
    Key::Md5(password.as_bytes().into())
}

pub(crate) fn of_group(group: &file::Group, chains: &KeyChains) -> Checked<Option<Arc<KeyChain>>> {
    check_password(group.password.as_ref(), group.password_file.as_ref())?;
    match (&group.key_chain, &group.password) {
        (Some(name), Some(_)) => Err(name.mistake(
            "there is a `password` too",
            "make that password a key of the chain",
        )),
        (Some(name), None) => resolve("key_chain", name, chains).map(Some),
        (None, password) => Ok(password.as_deref().map(|it| {
            let keys = vec![(0, md5(it))];
            Arc::new(KeyChain { name: None, keys })
        })),
    }
}

/// Checks a `password`, beside which no `password_file` may be left.
pub(crate) fn check_password(
    password: Option<&At<Secret>>,
    file: Option<&At<String>>,
) -> Checked<()> {
    if let Some(file) = file {
        return Err(match password {
            Some(_) => file.mistake("there is a `password` too", "keep one of them"),
            None => file.mistake(
                "a configuration that is given as text cannot name a file",
                "use `stratus config apply FILE`, which reads the password in",
            ),
        });
    }
    if let Some(password) = password {
        let fits = (1..=80).contains(&password.as_bytes().len());
        let problem = "a TCP-MD5 key has 1 to 80 bytes";
        require(fits, password, problem, "choose another, or leave it out")?;
        let real = password.as_bytes() != HIDDEN.as_bytes();
        let problem = "this is the stand-in that Stratus shows instead of a secret";
        let remedy = "put the real one back; only `stratus config apply` can do without it";
        require(real, password, problem, remedy)?;
    }
    Ok(())
}
