//! The metrics of the peers whose slots this node owns, also while they are down.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::IpAddr;
use std::time::Duration;

use cluster::{Map, NodeId, SlotId};
use node::observe::{MessageCounts, PeerInfo, SessionInfo, UpdateCounts};

use super::Text;
use crate::api::model::{FamilyCount, Peer};
use crate::api::questions::owns;
use crate::api::routes::counts::Counted;
use crate::api::{Api, Failure, lock, peers, unix_time};

/// A peer that has no entry of its own may have gone for good, and must not raise an alert for ever.
const RANGE_PEER_LINGERS: Duration = Duration::from_secs(24 * 3600);

impl Api {
    /// `connected` are those that the workers report, who know all sessions of `known_slots`.
    pub(crate) fn peer_metrics(
        &self,
        text: &mut Text,
        map: Option<&Map>,
        (connected, known_slots): (Vec<PeerInfo>, Vec<SlotId>),
    ) -> Result<(), Failure> {
        sessions(text, &connected);
        // Without a majority, another node may have taken these peers over.
        let Some(map) = map else {
            return Ok(());
        };
        self.renew_counts(&connected);
        counts(text, &lock(&self.counted), &connected);
        let (config, me) = (&self.running(map)?.config, NodeId::of(&self.handle.name));
        let mut all = BTreeMap::new();
        for address in self.expected_peers(config) {
            if known_slots.contains(&map.slot_of(address)) {
                all.insert(address, PeerInfo::idle(address));
            }
        }
        all.extend(connected.into_iter().map(|it| (it.address, it)));
        all.retain(|&address, _| owns(map, me, map.slot_of(address)));
        let describe = |(address, info)| peers::describe(self, map, config, address, Some(info));
        let mut peers = all
            .into_iter()
            .map(describe)
            .collect::<Result<Vec<_>, _>>()?;
        let forgotten_ms = unix_time().saturating_sub(RANGE_PEER_LINGERS).as_millis() as u64;
        peers.retain(|peer| {
            let has_entry =
                (config.peer(peer.address)).is_none_or(|it| it.range == peer.address.into());
            has_entry || peer.state != "idle" || peer.last_error_time_ms > Some(forgotten_ms)
        });
        states(text, &peers);
        counters(text, &peers);
        Ok(())
    }
}

impl Text {
    /// A family whose samples each have a peer, and perhaps further labels.
    fn of_peers<'a, V: Display>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl Iterator<Item = (IpAddr, Vec<(&'a str, &'a str)>, V)>,
    ) {
        let kind = if name.ends_with("_total") {
            "counter"
        } else {
            "gauge"
        };
        self.family(name, kind, help);
        for (peer, labels, value) in samples {
            let labels = labels
                .iter()
                .map(|(name, value)| format!(",{name}=\"{}\"", escaped(value)));
            let labels = String::from_iter(labels);
            self.sample(&format!("{name}{{peer=\"{peer}\"{labels}}}"), value);
        }
    }
}

/// Descriptions and the names of groups are the operator's own text.
fn escaped(value: &str) -> String {
    (value.replace('\\', r"\\").replace('"', "\\\"")).replace('\n', r"\n")
}

fn states(text: &mut Text, peers: &[Peer]) {
    let plain = |pick: fn(&Peer) -> Option<u64>| {
        (peers.iter()).filter_map(move |it| Some((it.address, Vec::new(), pick(it)?)))
    };
    let help = "Whether the peer's session is established";
    text.of_peers(
        "peer_up",
        help,
        plain(|it| Some((it.state == "established").into())),
    );
    let states = peers
        .iter()
        .map(|it| (it.address, vec![("state", &*it.state)], 1));
    text.of_peers(
        "peer_state",
        "The peer's state, as `stratus show peer` has it",
        states,
    );
    let infos = peers.iter().map(|it| {
        let [group, description] =
            [&it.group, &it.description].map(|it| it.as_deref().unwrap_or_default());
        (
            it.address,
            vec![("group", group), ("description", description)],
            1,
        )
    });
    text.of_peers("peer_info", "The peer's group and description", infos);
    let help = "How often an established session of the peer has ended, on whichever nodes";
    text.of_peers("peer_flaps_total", help, plain(|it| Some(it.flaps)));
    let help = "When a session or a connection of the peer last ended";
    let times = plain(|it| Some(it.last_error_time_ms? / 1000));
    text.of_peers("peer_last_error_timestamp_seconds", help, times);
}

#[rustfmt::skip]
fn counters(text: &mut Text, peers: &[Peer]) {
    let sessions = peers.iter().filter_map(|peer| Some((peer.address, peer.session.as_ref()?.counters.as_ref()?)));
    let directions = sessions.clone().flat_map(|(peer, it)| [(peer, "received", &it.received), (peer, "sent", &it.sent)]);
    let messages = directions.clone().map(|(peer, direction, it)| (peer, vec![("direction", direction)], it.messages));
    text.of_peers("peer_messages_total", "BGP messages on the peer's connection, on whichever nodes", messages);
    type Pick = fn(&UpdateCounts) -> u64;
    let by_family: [(_, Pick, _); 3] = [
        ("peer_updates_total", |it| it.updates, "UPDATEs on the peer's connection"),
        ("peer_announcements_total", |it| it.announcements, "Routes that those announced"),
        ("peer_withdrawals_total", |it| it.withdrawals, "Routes that those withdrew"),
    ];
    for (name, pick, help) in by_family {
        let samples = directions.clone().flat_map(|(peer, direction, MessageCounts { families, .. })| {
            families.iter().map(move |it| (peer, vec![("direction", direction), ("family", &*it.family)], pick(it)))
        });
        text.of_peers(name, help, samples);
    }
}

#[rustfmt::skip]
fn sessions(text: &mut Text, peers: &[PeerInfo]) {
    let established = peers.iter().filter(|peer| peer.dialect.is_some());
    let sessions = established.filter_map(|peer| Some((peer.address, peer.session.as_ref()?)));
    type Pick = fn(&SessionInfo) -> Option<f64>;
    let gauges: [(_, Pick, _); 8] = [
        ("peer_routes", |it| Some(it.routes as f64), "Routes in a peer's Adj-RIB-In"),
        ("peer_near_max_prefixes", |it| Some(it.near_max_prefixes.into()), "Whether a peer has reached its `max_prefixes_warning`"),
        ("peer_lag_seconds", |it| Some(it.lag_s), "The age of the oldest change of best path that is not yet queued for a peer"),
        ("peer_uptime_seconds", |it| Some(it.uptime_s? as f64), "For how long the session has been established"),
        ("peer_hold_time_seconds", |it| it.hold_time_s.map(f64::from), "The hold time agreed on"),
        ("peer_bfd_up", |it| Some((it.bfd.as_ref()?.state == "up").into()), "Whether BFD is up, for an established peer whose group has it"),
        ("peer_bfd_suspended", |it| Some(it.bfd.as_ref()?.suspended.into()), "Whether the peer is silent beyond BFD's detection time, and is kept because the fault may be ours"),
        ("peer_asn", |it| it.asn.map(f64::from), "The peer's AS"),
    ];
    for (name, pick, help) in gauges {
        text.of_peers(name, help, sessions.clone().filter_map(|(peer, it)| Some((peer, Vec::new(), pick(it)?))));
    }
    let capabilities = sessions.clone().flat_map(|(peer, it)| {
        it.capabilities.iter().map(move |name| (peer, vec![("capability", &**name)], 1))
    });
    text.of_peers("peer_capability", "A capability that both sides have agreed on", capabilities);
    let unagreed = sessions.flat_map(|(peer, it)| {
        let ours = it.families_only_we_offer.iter().map(|family| (family, "us"));
        let theirs = it.families_only_it_offers.iter().map(|family| (family, "peer"));
        ours.chain(theirs).map(move |(family, by)| (peer, vec![("family", &**family), ("offered_by", by)], 1))
    });
    text.of_peers("peer_family_not_agreed", "A family that only one side has offered", unagreed);
}

fn counts(text: &mut Text, counted: &Counted, peers: &[PeerInfo]) {
    let age_s = counted.at.map(|it| it.elapsed().as_secs());
    // Those of a younger session would be its predecessor's.
    let is_older = |it: &SessionInfo| it.state == "restarting" || it.uptime_s >= age_s;
    let current = peers
        .iter()
        .filter(|it| it.session.as_ref().is_some_and(is_older));
    let families = current.flat_map(|peer| {
        let all = counted.peers.get(&peer.address).into_iter().flatten();
        all.map(|count| (peer.address, count))
    });
    type Pick = fn(&FamilyCount) -> u64;
    let gauges: [(_, Pick, _); 3] = [
        (
            "peer_received_routes",
            |it| it.received,
            "Routes that the peer has sent, before import policy",
        ),
        (
            "peer_accepted_routes",
            |it| it.accepted,
            "Those that import accepts",
        ),
        (
            "peer_sent_routes",
            |it| it.sent,
            "Routes in the peer's Adj-RIB-Out",
        ),
    ];
    for (name, pick, help) in gauges {
        let samples = families
            .clone()
            .map(|(peer, it)| (peer, vec![("family", &*it.family)], pick(it)));
        text.of_peers(name, help, samples);
    }
    let name = "route_counts_age_seconds";
    text.family(
        name,
        "gauge",
        "How long ago the peers' routes were counted by family",
    );
    age_s.inspect(|age_s| text.sample(name, age_s));
}

#[test]
fn a_description_cannot_end_its_label_or_its_line() {
    assert_eq!(escaped("a\"} 1\nb\\"), r#"a\"} 1\nb\\"#);
}
