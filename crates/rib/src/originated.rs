//! The routes that the reflector originates, as those of a source like any other.
//!
//! The configuration is that source's Adj-RIB-In. Every node has it, so nothing is fed or journalled.

use bgp::{Key, WireRoute, with_format};
use bytes::Bytes;
use config::{Config, OWN_SOURCE, OwnRoute, Role};

use crate::{
    RouteWriter, SessionId, ShardId, Source,
    excerpt::{Excerpt, Keys, Picker, Window},
    family::{TableFormat, typed},
    shard_of,
};

/// No slot gives a session these names. Only a preview uses the last two.
pub(crate) const SESSION: SessionId = SessionId(u64::MAX);
pub(crate) const OF_ONE_SIDE: [SessionId; 2] = [SessionId(u64::MAX - 1), SessionId(u64::MAX - 2)];

pub(crate) fn source(config: &Config) -> Source {
    Source {
        session: SESSION,
        address: OWN_SOURCE,
        router_id: config.router.router_id,
        asn: config.router.asn,
        role: Role::Client,
    }
}

fn attrs_in<'a>(config: Option<&'a Config>, key: &Key) -> Option<&'a [u8]> {
    Some(&config?.routes.get(key)?.attrs)
}

fn write<F: TableFormat>(key: &Key, nlri: &mut Vec<u8>) {
    F::write(&typed::<F>(key), Default::default(), nlri);
}

/// What takes the `wanted` shards from the routes of `old` to those of `new`, as the feed would have it.
pub(crate) fn changes(
    old: Option<&Config>,
    new: &Config,
    wanted: impl Fn(ShardId) -> bool,
) -> Bytes {
    let gone =
        (old.iter().flat_map(|it| it.routes.keys())).filter(|it| !new.routes.contains_key(it));
    let (mut writer, mut nlri) = (RouteWriter::default(), Vec::new());
    for key in (new.routes.keys().chain(gone)).filter(|&key| wanted(shard_of(key.clone()))) {
        nlri.clear();
        with_format!(key.family(), F => write::<F>(key, &mut nlri));
        let route = WireRoute {
            family: key.family(),
            path_id: 0,
            nlri: &nlri,
        };
        match attrs_in(Some(new), key) {
            attrs if attrs == attrs_in(old, key) => {}
            Some(attrs) => writer.announce(attrs, route),
            None => writer.withdraw(route),
        }
    }
    writer.take()
}

/// The routes among `keys` under an old and a new configuration. Those that differ come from [`OF_ONE_SIDE`].
pub(crate) fn excerpt(configs: [&Config; 2], keys: &Keys) -> Excerpt {
    let mut picker = Picker::new(Window {
        keys: keys.clone(),
        most_routes: u32::MAX as usize,
        most_bytes: u32::MAX as usize,
        most_bytes_of_a_key: u32::MAX as usize,
    });
    let shards = Vec::from_iter(keys.shards());
    for (side, is_common) in [(0, true), (0, false), (1, false)] {
        let (config, other) = (configs[side], configs[1 - side]);
        let session = if is_common {
            SESSION
        } else {
            OF_ONE_SIDE[side]
        };
        picker.begin_source(Source {
            session,
            ..source(config)
        });
        for (key, OwnRoute { attrs, .. }) in &config.routes {
            if shards.contains(&shard_of(key.clone()))
                && (attrs_in(Some(other), key) == Some(attrs)) == is_common
            {
                with_format!(key.family(), F => {
                    picker.offer::<F>((typed::<F>(key), 0, Default::default()), || Some(attrs))
                });
            }
        }
    }
    picker.finish()
}
