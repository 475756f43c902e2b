//! All paths that passed import as an MRT table dump (RFC 6396), for `bgpdump` and similar tools.
//!
//! They come from the shards' owners, a page at a time. The format cannot mark a best path, so it is
//! the first of its prefix. It has the unicast families only.

use std::collections::BTreeMap;
use std::net::IpAddr;

use axum::extract::State;
use axum::response::Response;
use bgp::{Family, Prefix};
use bytes::{BufMut, Bytes};
use futures_util::{StreamExt, stream};
use node::observe::{Page, PeerInfo, RankedPath, Selection};

use super::{ages, streamed};
use crate::api::{Api, Failure, unix_time};

const TABLE_DUMP_V2: u16 = 13;
const PEER_INDEX_TABLE: u16 = 1;
const RIB_IPV4_UNICAST: u16 = 2;
const RIB_IPV6_UNICAST: u16 = 4;
const RIB_IPV4_UNICAST_ADDPATH: u16 = 8;
const RIB_IPV6_UNICAST_ADDPATH: u16 = 10;

/// A path, and when it was announced. The format has only zero for a time that is not known.
type Dated = (RankedPath, Option<u32>);

struct Writer {
    time_s: u32,
    indexes: BTreeMap<IpAddr, u16>,
    sequence: u32,
}

pub(crate) async fn dump(State(api): State<Api>) -> Result<Response, Failure> {
    let map = api.view().await?.map;
    let peers = api.all_peers(super::tables::TAKEOVER_TIME).await?;
    let mut writer = Writer {
        time_s: unix_time().as_secs() as u32,
        indexes: BTreeMap::new(),
        sequence: 0,
    };
    let index = writer.peer_index(&api.running(&map)?.config, &peers);
    let pages = api.pages(dated_paths);
    let records = pages.map(move |paths| {
        let paths = paths?;
        super::require_room_for(paths.iter().map(|it| &it.0.route), usize::MAX)?;
        writer.routes(&paths)
    });
    let all = stream::iter([Ok(index)]).chain(records);
    Ok(streamed("application/octet-stream", all))
}

async fn dated_paths(api: Api, selection: Selection) -> Result<Page<Dated>, Failure> {
    let (map, page) = api.paths(selection).await?;
    let names = (page.items.iter()).map(|path| ages::name(&path.route, Some(path.path_id)));
    let times = ages::Ages::default().of(&api, &map, names.collect()).await;
    let mut times = times.into_iter();
    Ok(page.map(|path| (path, times.next().flatten())))
}

impl Writer {
    fn record(&self, out: &mut Vec<u8>, subtype: u16, body: &[u8]) {
        out.put_u32(self.time_s);
        out.put_u16(TABLE_DUMP_V2);
        out.put_u16(subtype);
        out.put_u32(body.len() as u32);
        out.put(body);
    }

    fn peer_index(&mut self, config: &config::Config, peers: &[PeerInfo]) -> Bytes {
        const FOUR_BYTE_AS: u8 = 2;
        let known = peers.iter().filter_map(|peer| {
            let session = peer.session.as_ref()?;
            Some((peer.address, session.router_id?, session.asn?))
        });
        let config::Router { router_id, asn, .. } = config.router;
        let own = (!config.routes.is_empty()).then_some((config::OWN_SOURCE, router_id, asn));
        let all: Vec<_> = own.into_iter().chain(known).take(0xffff).collect();
        let mut body = router_id.octets().to_vec();
        // The view has no name.
        body.put_u16(0);
        body.put_u16(all.len() as u16);
        for (index, (address, router_id, asn)) in (0..u16::MAX).zip(all) {
            self.indexes.insert(address, index);
            body.put_u8(FOUR_BYTE_AS | u8::from(address.is_ipv6()));
            body.put(&router_id.octets()[..]);
            body.put(&octets(address)[..]);
            body.put_u32(asn);
        }
        let mut out = Vec::new();
        self.record(&mut out, PEER_INDEX_TABLE, &body);
        out.into()
    }

    fn routes(&mut self, paths: &[Dated]) -> Result<Bytes, Failure> {
        let mut out = Vec::new();
        for paths in paths.chunk_by(|a, b| a.0.route.key == b.0.route.key) {
            let key = &paths[0].0.route.key;
            if let Some(prefix) = key.prefix().filter(|it| it.family() == key.family()) {
                self.prefix(&mut out, prefix, paths)?;
            }
        }
        Ok(out.into())
    }

    /// The format lists all peers before the first path.
    fn index_of(&self, peer: IpAddr) -> Result<u16, Failure> {
        self.indexes.get(&peer).copied().ok_or_else(|| {
            Failure::unavailable(format!(
                "the session of {peer} began or ended about when the dump did; try again"
            ))
        })
    }

    /// Only a prefix that has a path with an id gets the form of RFC 8050, which old readers lack.
    fn prefix(
        &mut self,
        out: &mut Vec<u8>,
        prefix: Prefix,
        paths: &[Dated],
    ) -> Result<(), Failure> {
        let with_ids = paths.iter().any(|(path, _)| path.path_id != 0);
        let fitting =
            (paths.iter()).filter_map(|p| Some((p, attributes(prefix, &p.0.route.attrs)?)));
        let entries: Vec<_> = fitting.take(0xffff).collect();
        let mut body = self.sequence.to_be_bytes().to_vec();
        self.sequence = self.sequence.wrapping_add(1);
        prefix.write(&mut body);
        body.put_u16(entries.len() as u16);
        for ((path, since_s), attributes) in entries {
            body.put_u16(self.index_of(path.route.from)?);
            body.put_u32(since_s.unwrap_or(0));
            if with_ids {
                body.put_u32(path.path_id);
            }
            body.put_u16(attributes.len() as u16);
            body.put(&attributes[..]);
        }
        let subtype = match (prefix.family(), with_ids) {
            (Family::Ipv4, false) => RIB_IPV4_UNICAST,
            (_, false) => RIB_IPV6_UNICAST,
            (Family::Ipv4, true) => RIB_IPV4_UNICAST_ADDPATH,
            (_, true) => RIB_IPV6_UNICAST_ADDPATH,
        };
        self.record(out, subtype, &body);
        Ok(())
    }
}

/// The attributes as on the wire, but MP_REACH_NLRI holds only the next hop (section 4.3.4).
fn attributes(prefix: Prefix, canonical: &[u8]) -> Option<Vec<u8>> {
    let (length, rest) = canonical.split_first()?;
    let (next_hop, others) = rest.split_at_checked(usize::from(*length))?;
    let header = match (prefix.family(), length) {
        (Family::Ipv4, 4) => vec![0x40, 3, 4],
        _ => vec![0x80, 14, length + 1, *length],
    };
    Some([others, &header, next_hop].concat()).filter(|all| all.len() <= 0xffff)
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().to_vec(),
        IpAddr::V6(address) => address.octets().to_vec(),
    }
}
