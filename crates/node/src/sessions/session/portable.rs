//! A replica, to and from the hand-over format. Its routes and its output travel apart.

use std::time::Duration;

use bytes::Bytes;
use config::{Config, Key};
use handover::{Result, narrow, parse, refused, session::State};
use rib::{Chunk, SessionId};

use super::Replica;
use crate::messages::Reading;
use crate::peer_bfd::BfdPacket;
use crate::sessions::journal::hand_over_feature;
use crate::sessions::journal::{
    AwaitedBfd, BfdUp, Clocks, Counters, Elapsed, Origin, Parting, Phase, Record, Staleness,
};
use crate::upgrade::terms;

/// Output is cut into chunks of this size, so that it is freed as the peer reads it.
const CHUNK_BYTES: usize = 256 << 10;

impl Replica {
    /// The peer has `acked` so much of our stream at least.
    pub(crate) fn to_portable(&self, acked: u64) -> handover::Session {
        let Replica {
            ref origin,
            ref phase,
            life,
            faults,
            ref counters,
            staleness,
            ref overtaken,
            reading,
            parting,
            ref bfd,
            ref awaited_bfd,
            clocks,
            // These go with the connection, the routes or the output, or mean nothing to another cluster.
            id: _,
            routes: _,
            adj_rib_out: _,
            unpurged: _,
            input: _,
            parsed: _,
            epoch_since: _,
            in_hand: _,
            is_unparsed: _,
            is_damaged: _,
            inherited_bugs: _,
            fed: _,
            refreshed: _,
            peer_fin: _,
            peer_reset: _,
            peer_notified: _,
            path_mtu: _,
            round_trip_ms: _,
            ttl: _,
            macs: _,
            brought_about: _,
            asleep_since: _,
            unacked: _,
            acked: _,
            written: _,
            place: _,
            taken: _,
        } = *self;
        let (state, close_reason) = match phase {
            Phase::OpenSent => (State::OpenSent, ""),
            Phase::OpenConfirm(_) => (State::OpenConfirm, ""),
            Phase::Established(_) => (State::Established, ""),
            Phase::Restarting(_) => (State::Restarting, ""),
            Phase::Closing(reason) => (State::Closing, reason.as_str()),
        };
        let families = phase.routing().map(|it| it.dialect.families);
        let required = [
            faults.respelling.map(hand_over_feature),
            origin.ao_key().map(|_| handover::TCP_AO),
        ];
        handover::Session {
            requires: Vec::from_iter(required.into_iter().flatten().map(str::to_owned)),
            state: state.into(),
            connection: Some(self.write_connection(acked)),
            our_open: origin.open.encode().into(),
            agreement: phase.agreement().map(terms::write),
            timers: Some(write_timers(&clocks)),
            stale: staleness.write(overtaken, families.unwrap_or(bgp::Families::NONE)),
            received_end_of_rib: terms::numbers(staleness.whole),
            owed_end_of_rib: Vec::new(),
            owed_refresh: Vec::new(),
            awaits_memberships: false,
            bfd: bfd.as_deref().map(write_bfd),
            awaited_bfd: awaited_bfd.as_deref().map(write_awaited_bfd),
            close_reason: close_reason.to_owned(),
            is_patient: (parting != Parting::Ordinary).then_some(parting == Parting::Patient),
            is_slow_reader: reading == Reading::Slow,
            established_unix_s: life.since_s,
            moves: life.moves,
            faulty_updates: faults.count,
            counters: Some(counters.to_portable()),
        }
    }

    fn write_connection(&self, acked: u64) -> handover::Connection {
        let Origin {
            tcp,
            dialed,
            open: _,
            terms: _,
            key,
            tcp_mss,
        } = &self.origin;
        let &tcp::Opened {
            local,
            remote,
            local_isn,
            remote_isn,
            remote_mss,
            local_scale,
            remote_scale,
            sack,
        } = tcp;
        let parsed = if self.phase.is_closing() {
            self.input.end()
        } else {
            self.parsed
        };
        handover::Connection {
            local: local.to_string(),
            remote: remote.to_string(),
            local_isn,
            remote_isn,
            remote_mss: remote_mss.into(),
            configured_mss: Some(tcp_mss.unwrap_or(0).into()),
            local_scale: local_scale.into(),
            remote_scale: remote_scale.into(),
            sack,
            md5_key: (key.as_ref().and_then(Key::md5)).map(|secret| Bytes::copy_from_slice(secret)),
            ao_key: self.origin.ao_key().map(write_ao_key),
            is_dialed: *dialed,
            parsed,
            input: Bytes::copy_from_slice(self.input.from(parsed)),
            acked,
            output: Bytes::new(),
            own_route_bytes: None,
            has_peer_fin: self.peer_fin,
            has_peer_reset: self.peer_reset,
            has_peer_notification: self.peer_notified,
            path_mtu: self.path_mtu.map(u32::from),
            round_trip_ms: self.round_trip_ms.map(u32::from),
            received_ttl: self.ttl.map(u32::from),
        }
    }

    /// A replica without routes, whose peer holds nothing. Both clusters must have the same `config`.
    pub(crate) fn from_portable(
        id: SessionId,
        session: &handover::Session,
        config: &Config,
    ) -> Result<Replica> {
        handover::require(&session.requires)?;
        let it = (session.connection.as_ref())
            .ok_or_else(|| refused("a session lacks its connection"))?;
        let mut replica = Replica::new(
            id,
            read_origin(it, &session.our_open, config)?,
            it.parsed,
            it.acked,
        );
        let peer = config.peer(replica.peer());
        let agreement = || {
            let mut agreed = terms::read(session.agreement.as_ref())?;
            if let Some(peer) = peer {
                peer.group.complete(&mut agreed.dialect);
            }
            Result::Ok(agreed)
        };
        replica.phase = match session.state() {
            State::OpenSent => Phase::OpenSent,
            State::OpenConfirm => Phase::OpenConfirm(agreement()?),
            State::Established => Phase::Established(agreement()?),
            State::Restarting => Phase::Restarting(agreement()?),
            State::Closing => Phase::Closing(session.close_reason.clone()),
            State::Unknown => return Err(refused("this release does not know a session's state")),
        };
        let dropped = it.own_route_bytes.unwrap_or(0) as usize;
        let output = &it.output[..it.output.len().saturating_sub(dropped)];
        let offsets = (it.parsed, it.acked + output.len() as u64);
        replica.counters = Counters::from_portable(session.counters.as_ref(), offsets);
        replica.apply(Record::Input(it.input.clone()));
        let own = (replica
            .phase
            .established()
            .filter(|_| it.own_route_bytes.is_none()))
        .map(|agreed| {
            let owed = terms::known(&session.owed_end_of_rib);
            rib::OwnRouteUpdates::new(config, replica.peer(), &agreed.dialect, owed).from_portable
        })
        .unwrap_or_default();
        // The chunks below end in the middle of messages, so they cannot be counted as they are written.
        let dialect = replica.phase.agreement().map(|agreed| &agreed.dialect);
        (replica.counters).count_handed_over(output, it.acked, dialect);
        (replica.counters).count_handed_over(&own, offsets.1, dialect);
        let chunks = output
            .chunks(CHUNK_BYTES)
            .chain(own.chunks(CHUNK_BYTES))
            .map(Bytes::copy_from_slice);
        replica.write(chunks.map(|it| Chunk::new(it).into()));
        (replica.peer_fin, replica.peer_reset) = (it.has_peer_fin, it.has_peer_reset);
        replica.peer_notified = it.has_peer_notification;
        replica.path_mtu = it.path_mtu.map(narrow).transpose()?;
        replica.round_trip_ms = it.round_trip_ms.map(narrow).transpose()?;
        replica.ttl = it.received_ttl.map(narrow).transpose()?;
        replica.clocks = read_timers(&session.timers.unwrap_or_default());
        (replica.staleness, replica.overtaken) = Staleness::read(session)?;
        let bfd = session.bfd.as_ref().map(|it| read_bfd(it, &replica));
        replica.bfd = bfd.transpose()?.map(Box::new);
        replica.awaited_bfd = session.awaited_bfd.map(read_awaited_bfd).map(Box::new);
        replica.parting = match session.is_patient {
            None => Parting::Ordinary,
            Some(true) => Parting::Patient,
            Some(false) => Parting::Hurried,
        };
        if session.is_slow_reader {
            replica.reading = Reading::Slow;
        }
        (replica.life.since_s, replica.life.moves) = (session.established_unix_s, session.moves);
        replica.faults.count = session.faulty_updates;
        replica.faults.respelling = [bgp::Respelling::Terms, bgp::Respelling::Prefixes]
            .into_iter()
            .find(|&it| (session.requires.iter()).any(|name| name == hand_over_feature(it)));
        Ok(replica)
    }
}

fn read_origin(it: &handover::Connection, our_open: &[u8], config: &Config) -> Result<Origin> {
    let mut decoder = bgp::Decoder::default();
    let Ok(bgp::Message::Open(open)) = decoder.decode(our_open, &Default::default()) else {
        return Err(refused(
            "this release cannot read the OPEN that a peer was sent",
        ));
    };
    let tcp = tcp::Opened {
        local: parse(&it.local)?,
        remote: parse(&it.remote)?,
        local_isn: it.local_isn,
        remote_isn: it.remote_isn,
        remote_mss: narrow(it.remote_mss)?,
        local_scale: narrow(it.local_scale)?,
        remote_scale: narrow(it.remote_scale)?,
        sack: it.sack,
    };
    let tcp_mss = match it.configured_mss {
        Some(0) => None,
        Some(mss) => Some(narrow(mss)?),
        None => (config.peer(tcp.remote.ip())).and_then(|it| it.group.tcp_mss),
    };
    Ok(Origin {
        tcp_mss,
        terms: config.session_fingerprint(tcp.remote.ip()).unwrap_or(0),
        tcp,
        dialed: it.is_dialed,
        open,
        key: match &it.ao_key {
            Some(key) => Some(read_ao_key(key)?),
            None => it.md5_key.as_deref().map(|secret| Key::Md5(secret.into())),
        },
    })
}

fn write_ao_key(key: &ao::MasterKey) -> handover::AoKey {
    handover::AoKey {
        algorithm: key.algorithm.name().to_owned(),
        secret: Bytes::copy_from_slice(&key.secret),
        send_id: key.send_id.into(),
        receive_id: key.receive_id.into(),
        covers_options: key.covers_options,
    }
}

fn read_ao_key(key: &handover::AoKey) -> Result<Key> {
    let algorithm = (ao::Algorithm::ALL.into_iter()).find(|it| it.name() == key.algorithm);
    let unknown = || refused(format!("this release cannot sign with {:?}", key.algorithm));
    let key = ao::MasterKey {
        algorithm: algorithm.ok_or_else(unknown)?,
        secret: key.secret.to_vec(),
        send_id: narrow(key.send_id)?,
        receive_id: narrow(key.receive_id)?,
        covers_options: key.covers_options,
    };
    Ok(Key::Ao(key.into()))
}

fn write_timers(clocks: &Clocks) -> handover::Timers {
    let write = |Elapsed { counted, total }| handover::Elapsed {
        counted_ms: counted.as_millis() as u64,
        total_ms: total.as_millis() as u64,
    };
    handover::Timers {
        hold: Some(write(clocks.hold)),
        send_hold: clocks.send_hold.map(|it| write(it.1)),
        send_hold_acked: clocks.send_hold.map_or(0, |it| it.0),
        stale: Some(write(clocks.stale)),
        age_ms: clocks.age.as_millis() as u64,
    }
}

fn read_timers(timers: &handover::Timers) -> Clocks {
    let read = |it: handover::Elapsed| Elapsed {
        counted: Duration::from_millis(it.counted_ms),
        total: Duration::from_millis(it.total_ms),
    };
    let mut clocks = Clocks::default();
    clocks.hold = read(timers.hold.unwrap_or_default());
    clocks.send_hold = timers
        .send_hold
        .map(|it| (timers.send_hold_acked, read(it)));
    clocks.stale = read(timers.stale.unwrap_or_default());
    clocks.age = Duration::from_millis(timers.age_ms);
    clocks
}

fn write_bfd(&BfdUp { settings, theirs }: &BfdUp) -> handover::Bfd {
    let config::Bfd {
        receive,
        transmit,
        multiplier,
        graceful,
    } = settings;
    handover::Bfd {
        peer_packet: Bytes::copy_from_slice(&theirs.bytes),
        is_multihop: theirs.is_multihop,
        receive_ms: receive.as_millis() as u32,
        transmit_ms: transmit.as_millis() as u32,
        multiplier: multiplier.into(),
        is_graceful: graceful,
    }
}

fn read_bfd(it: &handover::Bfd, replica: &Replica) -> Result<BfdUp> {
    Ok(BfdUp {
        settings: config::Bfd {
            receive: Duration::from_millis(it.receive_ms.into()),
            transmit: Duration::from_millis(it.transmit_ms.into()),
            multiplier: narrow(it.multiplier)?,
            graceful: it.is_graceful,
        },
        theirs: BfdPacket {
            peer: replica.peer(),
            is_multihop: it.is_multihop,
            // The peer's next packet corrects it.
            ttl: u8::MAX,
            bytes: it.peer_packet[..].try_into().map_err(refused)?,
        },
    })
}

fn write_awaited_bfd(it: &AwaitedBfd) -> handover::AwaitedBfd {
    let &AwaitedBfd {
        detection_time,
        is_independent,
        established_at,
    } = it;
    handover::AwaitedBfd {
        detection_ms: detection_time.as_millis() as u64,
        is_independent,
        established_at,
    }
}

fn read_awaited_bfd(it: handover::AwaitedBfd) -> AwaitedBfd {
    AwaitedBfd {
        detection_time: Duration::from_millis(it.detection_ms),
        is_independent: it.is_independent,
        established_at: it.established_at,
    }
}
