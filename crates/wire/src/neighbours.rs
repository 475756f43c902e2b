//! Which MAC a packet for a peer goes to.
//!
//! A node may inherit sessions at any moment, so it resolves the gateways from the start and keeps
//! asking, which also tests its link both ways. Peers on the link itself are learned from their own
//! broadcasts, and asked for on first use. An entry never expires: an old answer is likelier to work
//! than none, and is used while we ask again. Nothing is learned from TCP frames, whose source may be
//! a node that forwarded them.
//!
//! An IPv4 gateway is asked with ARP probes, which every router answers. But one that stops answering
//! may be checking its address, and a probe would take that from it. So it is asked from an alias for as
//! long as it answers those. Two probes follow a question that it misses, to show whether it still does.
//!
//! Routers police ARP. So once a gateway has missed a request, any evidence that it forwards keeps it
//! alive, and while that lasts it is asked only once a second (RFC 4861 sections 7.2.2 and 7.3.1).
//! But a router that has given the gateway's address to another may still forward. So evidence is no
//! answer: missed requests lead to a broadcast as quickly with it as without.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use ipnet::IpNet;

use crate::frame::Mac;

const MAX_ON_LINK: usize = 16_384;
/// How soon an unanswered request for a gateway is repeated. A neighbour that is silent, or has never
/// answered, is asked half as often.
const RETRY: Duration = Duration::from_millis(50);
/// How long an answer, or evidence of forwarding, puts the next request off.
const FRESH_FOR: Duration = RETRY.saturating_mul(3);
/// The time between requests for a gateway that is known to forward.
const CONFIRMED_GAP: Duration = Duration::from_secs(1);
/// After this many questions without an answer, the gateway's MAC may have changed.
const BROADCAST_AFTER: u8 = 3;
/// After this many, with no evidence of forwarding either, it is silent. Questions are counted, not time, so our own pauses prove nothing.
const SILENT_AFTER: u8 = 8;
/// So many questions from the alias, a minute's worth, and a gateway gets a probe after all. It may have
/// been replaced. The wait then doubles.
const PROBED_AFTER: u32 = 512;
/// The least time between two reports that a gateway's MAC has changed.
const EVENT_GAP: Duration = Duration::from_secs(1);
/// A peer whose MAC is known is asked for once `PEER_REFRESH` has passed, and then this often.
const PEER_RETRY: Duration = Duration::from_secs(2);
/// It is long because there may be thousands, and each question is a broadcast.
const PEER_REFRESH: Duration = Duration::from_secs(30);
/// A peer's MAC gives way to another after so many questions. The last may have had no time to be answered.
const REPLACED_AFTER: u8 = 2;

/// What an ARP or neighbour discovery message says: `address` is at `mac`, and perhaps a question.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Discovery {
    pub(crate) mac: Mac,
    pub(crate) address: IpAddr,
    pub(crate) asks_for: Option<IpAddr>,
    /// It answers a question that was no probe, but came from our alias.
    pub(crate) answers_alias: bool,
}

/// Something about a gateway's MAC that an operator should hear of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayEvent {
    /// The gateway.
    pub address: IpAddr,
    /// The MAC that we had for it.
    pub known: Mac,
    /// The other one that ARP or neighbour discovery has named.
    pub claimed: Mac,
    /// If so, the claim was ignored.
    pub is_pinned: bool,
}

/// What a [`Port`](crate::Port) that only sends needs to know of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayState {
    /// The gateway.
    pub address: IpAddr,
    /// Its MAC, once that is known.
    pub mac: Option<Mac>,
    /// Whether it has stopped answering, or never did.
    pub is_silent: bool,
    /// Whether it has ever missed a request. Until then, no other evidence is wanted.
    pub has_missed: bool,
    is_avoided: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    mac: Option<Mac>,
    /// `None` if we have never asked.
    ask_at: Option<Instant>,
    asked_at: Option<Instant>,
    /// For a peer: the questions since one was promptly answered from `mac`.
    unanswered: u8,
}

impl Entry {
    /// Whether to ask now, in which case the time of the next question is set.
    fn take_question(&mut self, now: Instant) -> bool {
        let due = self.ask_at.is_none_or(|at| now >= at);
        if due {
            self.asked_at = Some(now);
            self.unanswered = self.unanswered.saturating_add(1);
            self.ask_at = Some(
                now + if self.mac.is_some() {
                    PEER_RETRY
                } else {
                    RETRY * 2
                },
            );
        }
        due
    }
}

#[derive(Clone, Copy, Debug)]
struct Gateway {
    address: IpAddr,
    entry: Entry,
    /// The requests since its last answer, and those of them since the last evidence of forwarding.
    unanswered: u8,
    unconfirmed: u8,
    /// The questions since it last fell silent, or came back.
    asked: u32,
    last_asked_at: Option<Instant>,
    /// When it last missed a request, and when it was last seen to forward.
    missed_at: Option<Instant>,
    confirmed_at: Option<Instant>,
    answers_alias: bool,
    is_avoided: bool,
    is_pinned: bool,
    /// The last, until it is polled, and when the next may be.
    event: Option<GatewayEvent>,
    next_event_at: Option<Instant>,
}

impl Gateway {
    fn is_doubted(&self, now: Instant) -> bool {
        (self.missed_at.max(self.confirmed_at)).is_some_and(|at| now < at + CONFIRMED_GAP)
    }

    fn is_silent(&self) -> bool {
        self.unconfirmed >= SILENT_AFTER
    }

    /// Whether a request is unanswered, and no broadcast has yet asked who has the address now.
    fn may_have_moved(&self) -> bool {
        (1..=BROADCAST_AFTER).contains(&self.unanswered)
    }

    fn confirm(&mut self, at: Instant) {
        (self.confirmed_at, self.unconfirmed) = (Some(at), 0);
        if !self.may_have_moved() {
            let latest = self.last_asked_at.map(|asked_at| asked_at + CONFIRMED_GAP);
            self.entry.ask_at = latest.min(Some(at + FRESH_FOR));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Neighbours {
    gateways: Vec<Gateway>,
    on_link: Vec<IpNet>,
    peers: BTreeMap<IpAddr, Entry>,
    /// The last of them that was heard of, until it is polled.
    pub(crate) heard: Option<(IpAddr, Mac)>,
}

impl Neighbours {
    /// Keeps what is known of the neighbours that remain.
    pub(crate) fn configure(&mut self, gateways: &[IpAddr], on_link: Vec<IpNet>) {
        let gateway = |&address| {
            let known = self.gateways.iter().find(|old| old.address == address);
            known.copied().unwrap_or(Gateway {
                address,
                entry: Entry::default(),
                unanswered: SILENT_AFTER,
                unconfirmed: SILENT_AFTER,
                asked: 0,
                last_asked_at: None,
                missed_at: None,
                confirmed_at: None,
                answers_alias: false,
                is_avoided: false,
                is_pinned: false,
                event: None,
                next_event_at: None,
            })
        };
        self.gateways = gateways.iter().map(gateway).collect();
        self.peers
            .retain(|peer, _| on_link.iter().any(|net| net.contains(peer)));
        self.on_link = on_link;
    }

    pub(crate) fn pin(&mut self, mac_of: impl Fn(IpAddr) -> Option<Mac>) {
        for gateway in &mut self.gateways {
            let pinned = mac_of(gateway.address);
            gateway.is_pinned = pinned.is_some();
            gateway.entry.mac = pinned.or(gateway.entry.mac);
        }
    }

    pub(crate) fn avoid(&mut self, is_avoided: impl Fn(IpAddr) -> bool) {
        (self.gateways.iter_mut()).for_each(|it| it.is_avoided = is_avoided(it.address));
    }

    /// The best of the gateways that are of the same IP version as `address`.
    fn gateway_to(&self, address: IpAddr) -> Option<&Gateway> {
        let fits = |it: &&Gateway| it.address.is_ipv4() == address.is_ipv4();
        let rank = |it: &&Gateway| (it.is_silent(), it.is_avoided);
        self.gateways.iter().filter(fits).min_by_key(rank)
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = GatewayState> {
        self.gateways.iter().map(|it| GatewayState {
            address: it.address,
            mac: it.entry.mac,
            is_silent: it.is_silent(),
            has_missed: it.missed_at.is_some(),
            is_avoided: it.is_avoided,
        })
    }

    pub(crate) fn copy_gateways(&mut self, states: &[GatewayState]) {
        for gateway in &mut self.gateways {
            if let Some(state) = states.iter().find(|it| it.address == gateway.address) {
                (gateway.entry.mac, gateway.is_avoided) = (state.mac, state.is_avoided);
                gateway.unconfirmed = if state.is_silent { SILENT_AFTER } else { 0 };
            }
        }
    }

    pub(crate) fn poll_event(&mut self, now: Instant) -> Option<GatewayEvent> {
        let is_due = |it: &&mut Gateway| it.event.is_some() && it.next_event_at <= Some(now);
        let gateway = self.gateways.iter_mut().find(is_due)?;
        gateway.next_event_at = Some(now + EVENT_GAP);
        gateway.event.take()
    }

    fn is_on_link(&self, address: IpAddr) -> bool {
        self.on_link.iter().any(|net| net.contains(&address))
    }

    pub(crate) fn learn(&mut self, heard: Discovery, now: Instant) {
        let Discovery { mac, address, .. } = heard;
        if address.is_unspecified() {
            // It is checking its address just now, and will announce it afterwards.
            let is_own =
                |it: &&mut Gateway| (Some(it.address), it.entry.mac) == (heard.asks_for, Some(mac));
            self.gateways
                .iter_mut()
                .filter(is_own)
                .for_each(|it| it.asked = 0);
        }
        if mac.is_multicast() || address.is_unspecified() {
            return;
        }
        let fresh = |refresh| Entry {
            mac: Some(mac),
            ask_at: Some(now + refresh),
            ..Entry::default()
        };
        if let Some(gateway) = self.gateways.iter_mut().find(|it| it.address == address) {
            if let Some(known) = gateway.entry.mac.filter(|&known| known != mac) {
                gateway.event = Some(GatewayEvent {
                    address,
                    known,
                    claimed: mac,
                    is_pinned: gateway.is_pinned,
                });
                if gateway.is_pinned {
                    return;
                }
            }
            gateway.entry.mac = Some(mac);
            // One that speaks has its address, and may be another router.
            let was_silent = gateway.unanswered >= SILENT_AFTER;
            gateway.answers_alias &= !was_silent;
            // Its own questions do not show that it hears us.
            if heard.asks_for.is_none() {
                if was_silent || gateway.answers_alias {
                    gateway.asked = 0;
                }
                gateway.answers_alias = heard.answers_alias;
                gateway.entry = fresh(FRESH_FOR);
                (gateway.unanswered, gateway.unconfirmed) = (0, 0);
            }
        }
        // An unsolicited message never pushes out an entry, so a flood of it cannot cut off a live session.
        let has_room = self.peers.len() < MAX_ON_LINK || self.peers.contains_key(&address);
        if has_room && self.is_on_link(address) {
            let entry = self.peers.entry(address).or_default();
            let is_rival = entry.mac.is_some_and(|known| known != mac);
            // Anybody can claim an address, and as often as it likes. The peer answers when it is asked.
            let is_answer = !is_rival && entry.asked_at.is_some_and(|at| now < at + RETRY);
            if entry.mac.is_none() || is_answer || is_rival && entry.unanswered >= REPLACED_AFTER {
                (entry.mac, entry.unanswered) = (Some(mac), 0);
            }
            match is_rival {
                true => self.doubt(address, now),
                false => entry.ask_at = Some(now + PEER_REFRESH),
            }
            self.heard = Some((address, mac));
        }
    }

    pub(crate) fn doubted(&self, now: Instant) -> impl Iterator<Item = (IpAddr, Mac)> {
        let doubted = self.gateways.iter().filter(move |it| it.is_doubted(now));
        doubted.filter_map(|it| Some((it.address, it.entry.mac?)))
    }

    pub(crate) fn confirm(&mut self, address: IpAddr, at: Instant) {
        if let Some(gateway) = self.gateways.iter_mut().find(|it| it.address == address) {
            gateway.confirm(at);
        }
    }

    /// ACKs keep a gateway alive, but do not revive one: idle sessions' KEEPALIVEs would make it flap.
    pub(crate) fn confirm_delivery(&mut self, address: IpAddr, at: Instant, now: Instant) {
        let is_news = |it: &&Gateway| it.confirmed_at < Some(at) && now < at + FRESH_FOR;
        let is_wanted = |it: &&Gateway| it.is_doubted(now) && !it.is_silent();
        if let Some(gateway) = self.gateway_to(address).filter(is_news).filter(is_wanted) {
            self.confirm(gateway.address, at);
        }
    }

    /// Has a peer on the link asked for at its next packet, but not more often than TCP resends.
    pub(crate) fn doubt(&mut self, peer: IpAddr, now: Instant) {
        if let Some(entry) = self.peers.get_mut(&peer) {
            let soonest = entry.asked_at.map_or(now, |at| at + tcp::MIN_RTO);
            entry.ask_at = entry.ask_at.min(Some(soonest));
        }
    }

    /// That of the gateway of the same IP version as `address`.
    pub(crate) fn gateway_mac(&self, address: IpAddr) -> Option<Mac> {
        self.gateway_to(address)?.entry.mac
    }

    /// The next hop towards `peer`, if known, and whether to ask the link for `peer` now.
    pub(crate) fn route(&mut self, peer: IpAddr, now: Instant) -> (Option<Mac>, bool) {
        if !self.is_on_link(peer) {
            return (self.gateway_mac(peer), false);
        }
        if self.peers.len() >= MAX_ON_LINK && !self.peers.contains_key(&peer) {
            self.make_room();
        }
        let entry = self.peers.entry(peer).or_default();
        (entry.mac, entry.take_question(now))
    }

    /// Frees half the table at once, so that the scan is rare: first those who never answered,
    /// then those heard from longest ago.
    fn make_room(&mut self) {
        let worth = |(peer, entry): (&IpAddr, &Entry)| (entry.mac.is_some(), entry.ask_at, *peer);
        let mut ranked: Vec<_> = self.peers.iter().map(worth).collect();
        ranked.sort_unstable();
        for (_, _, peer) in ranked.iter().take(MAX_ON_LINK / 2) {
            self.peers.remove(peer);
        }
    }

    /// A gateway that is due to be asked for, and its MAC if nobody else need be disturbed, and whether
    /// to ask from the alias.
    pub(crate) fn poll_question(&mut self, now: Instant) -> Option<(IpAddr, Option<Mac>, bool)> {
        let is_due = |gateway: &&mut Gateway| gateway.entry.ask_at.is_none_or(|at| now >= at);
        let gateway = self.gateways.iter_mut().find(is_due)?;
        let gap = RETRY * (1 + u32::from(gateway.is_silent()));
        let mac = (gateway.entry.mac).filter(|_| gateway.unanswered < BROADCAST_AFTER);
        if gateway.last_asked_at.replace(now).is_some() && gateway.unanswered > 0 {
            gateway.missed_at = Some(now);
        }
        gateway.asked = gateway.asked.saturating_add(1);
        let is_rare_turn = gateway.asked.is_power_of_two();
        let is_from_alias = match (gateway.answers_alias, gateway.unanswered) {
            (false, unanswered) => unanswered == 0 && is_rare_turn,
            (true, unanswered @ ..BROADCAST_AFTER) => unanswered == 0,
            (true, _) => !is_rare_turn || gateway.asked < PROBED_AFTER,
        };
        gateway.unanswered = gateway.unanswered.saturating_add(1);
        gateway.unconfirmed = gateway.unconfirmed.saturating_add(1);
        let confirmed_at = gateway.confirmed_at.filter(|_| !gateway.may_have_moved());
        gateway.entry.ask_at = confirmed_at.map(|at| at + FRESH_FOR).max(Some(now + gap));
        if gateway.unanswered == BROADCAST_AFTER {
            gateway.asked = 0;
        }
        Some((gateway.address, mac, is_from_alias))
    }

    pub(crate) fn is_gateway_silent(&self, address: IpAddr) -> bool {
        (self.gateway_to(address)).is_some_and(Gateway::is_silent)
    }

    pub(crate) fn misses_gateway_to(&self, peer: IpAddr) -> bool {
        self.is_gateway_silent(peer) && !self.is_on_link(peer)
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.gateways
            .iter()
            .filter_map(|gateway| gateway.entry.ask_at)
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(address: IpAddr, mac: Mac) -> Discovery {
        Discovery {
            mac,
            address,
            asks_for: None,
            answers_alias: false,
        }
    }

    #[test]
    fn a_gateway_that_only_asks_is_silent_within_half_a_second() {
        let (start, mac) = (Instant::now(), Mac([2; 6]));
        let gateway = IpAddr::from([10, 0, 0, 1]);
        let question = Discovery {
            asks_for: Some(IpAddr::from([10, 0, 0, 2])),
            ..answer(gateway, mac)
        };
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[gateway], Vec::new());
        assert!(neighbours.is_gateway_silent(gateway));
        neighbours.learn(answer(gateway, mac), start);
        let (mut now, mut asked_at) = (start, Vec::new());
        while !neighbours.is_gateway_silent(gateway) {
            now = neighbours.deadline().unwrap();
            asked_at.push(neighbours.poll_question(now).unwrap().1);
            neighbours.learn(question, now);
        }
        assert_eq!(now - start, Duration::from_millis(500));
        assert_eq!((asked_at[0], asked_at[7]), (Some(mac), None));
        neighbours.learn(answer(gateway, mac), now);
        assert!(!neighbours.is_gateway_silent(gateway));
    }

    /// A gateway answers once, and then gives only `evidence` at each tick for 10 s. Returns how often
    /// it was asked in that time, and how long after that it is silent.
    fn without_answers(evidence: impl Fn(&mut Neighbours, IpAddr, Instant)) -> (usize, Duration) {
        let (start, gateway) = (Instant::now(), IpAddr::from([10, 0, 0, 1]));
        let (mut neighbours, mut asked) = (Neighbours::default(), 0);
        neighbours.configure(&[gateway], Vec::new());
        neighbours.learn(answer(gateway, Mac([2; 6])), start);
        assert_eq!(neighbours.doubted(start).count(), 0);
        let (mut now, end) = (start, start + Duration::from_secs(10));
        while !neighbours.is_gateway_silent(gateway) {
            now += Duration::from_millis(1);
            asked += usize::from(neighbours.poll_question(now).is_some() && now < end);
            if now < end && (now - start).as_millis() % 50 == 49 {
                evidence(&mut neighbours, gateway, now);
            }
        }
        (asked, now.saturating_duration_since(end))
    }

    #[test]
    fn bug_1882_a_gateway_that_forwards_is_alive_and_asked_once_a_second() {
        let by_echoes = without_answers(|neighbours, gateway, now| {
            if neighbours.doubted(now).any(|it| it.0 == gateway) {
                neighbours.confirm(gateway, now);
            }
        });
        let by_acks = without_answers(|it, gateway, now| it.confirm_delivery(gateway, now, now));
        assert_eq!([by_echoes, by_acks], [(13, Duration::from_millis(499)); 2]);
    }

    #[test]
    fn bug_1950_a_router_that_still_forwards_delays_no_search_for_the_gateways_new_mac() {
        let (start, gateway) = (Instant::now(), IpAddr::from([10, 0, 0, 1]));
        let (mut neighbours, mut asked) = (Neighbours::default(), Vec::new());
        neighbours.configure(&[gateway], Vec::new());
        neighbours.learn(answer(gateway, Mac([2; 6])), start);
        for ms in 0..2500 {
            let now = start + Duration::from_millis(ms);
            asked.extend(neighbours.poll_question(now).map(|it| (ms, it.1)));
            if neighbours.doubted(now).next().is_some() {
                neighbours.confirm(gateway, now);
            }
        }
        let broadcasts = asked.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        assert_eq!(Vec::from_iter(broadcasts), [300, 1300, 2300]);
    }

    #[test]
    fn an_ack_neither_counts_twice_nor_revives_a_gateway() {
        let once = std::cell::OnceCell::new();
        let (_, silent_after) = without_answers(|neighbours, gateway, now| {
            neighbours.confirm_delivery(gateway, *once.get_or_init(|| now + RETRY * 4), now);
        });
        assert!(silent_after.is_zero());
        let (now, gateway) = (Instant::now(), IpAddr::from([10, 0, 0, 1]));
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[gateway], Vec::new());
        neighbours.confirm_delivery(gateway, now, now);
        assert!(neighbours.is_gateway_silent(gateway));
    }

    /// The times, after its last answer, at which a gateway is sent probes in a silence of 100 s.
    fn probes_in_silence(answers_alias: bool) -> Vec<Duration> {
        let (start, gateway) = (Instant::now(), IpAddr::from([10, 0, 0, 1]));
        let (mut neighbours, mut probes) = (Neighbours::default(), Vec::new());
        neighbours.configure(&[gateway], Vec::new());
        let (mut now, mut answered) = (start, start);
        while now < start + Duration::from_secs(103) {
            let (.., is_from_alias) = neighbours.poll_question(now).unwrap();
            if now >= start + Duration::from_secs(3) {
                probes.extend((!is_from_alias).then(|| now - answered));
            } else if answers_alias || !is_from_alias {
                let heard = Discovery {
                    answers_alias: is_from_alias,
                    ..answer(gateway, Mac([2; 6]))
                };
                neighbours.learn(heard, now);
                answered = now;
            }
            assert!(!probes.is_empty() || !neighbours.is_gateway_silent(gateway));
            now = neighbours.deadline().unwrap();
        }
        probes
    }

    #[test]
    fn a_gateway_that_may_be_checking_its_address_is_not_probed_for() {
        let millis = probes_in_silence(true).into_iter().map(|it| it.as_millis());
        assert_eq!(Vec::from_iter(millis), [200, 250, 51_150]);
        assert!(probes_in_silence(false).len() > 990);
    }

    #[test]
    fn the_alias_is_given_up_when_only_probes_are_answered_and_kept_during_a_check() {
        let (gateway, mac) = (IpAddr::from([10, 0, 0, 1]), Mac([2; 6]));
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[gateway], Vec::new());
        let check = Discovery {
            asks_for: Some(gateway),
            ..answer([0; 4].into(), mac)
        };
        let mut probes = |questions, reply: &dyn Fn(bool) -> Option<Discovery>| {
            let ask = |_: &u32| {
                let now = neighbours.deadline().unwrap_or_else(Instant::now);
                let (.., is_from_alias) = neighbours.poll_question(now).unwrap();
                (reply(is_from_alias).into_iter()).for_each(|it| neighbours.learn(it, now));
                !is_from_alias
            };
            (0..questions).filter(ask).count()
        };
        let to_all = |answers_alias| {
            Some(Discovery {
                answers_alias,
                ..answer(gateway, mac)
            })
        };
        assert_eq!(probes(100, &to_all), 1);
        assert_eq!(probes(500, &|_| None) + probes(100, &|_| Some(check)), 2);
        probes(10, &to_all);
        probes(10, &|is_from_alias| {
            (!is_from_alias).then(|| answer(gateway, mac))
        });
        assert!(probes(100, &|_| None) >= 99);
    }

    /// What is left of bug 285.
    #[test]
    #[should_panic = "bug 285"]
    fn nor_is_a_gateway_that_ignores_the_alias_probed_for() {
        let probes = probes_in_silence(false).len();
        assert!(probes <= 3, "bug 285: {probes} probes");
    }

    #[test]
    fn of_two_gateways_the_first_is_used_that_answers_and_is_not_avoided() {
        let (now, peer) = (Instant::now(), IpAddr::from([10, 9, 0, 1]));
        let [first, second] = [1, 2].map(|host| IpAddr::from([10, 0, 0, host]));
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[first, second], Vec::new());
        neighbours.learn(answer(second, Mac([4; 6])), now);
        neighbours.avoid(|it| it == second);
        assert!(!neighbours.is_gateway_silent(peer));
        assert_eq!(neighbours.route(peer, now).0, Some(Mac([4; 6])));
        neighbours.learn(answer(first, Mac([2; 6])), now);
        assert_eq!(neighbours.route(peer, now).0, Some(Mac([2; 6])));
        neighbours.avoid(|it| it == first);
        assert_eq!(neighbours.route(peer, now).0, Some(Mac([4; 6])));
    }

    #[test]
    fn a_claim_to_a_gateways_address_is_reported_and_ignored_if_its_mac_is_pinned() {
        let (now, known, claimed) = (Instant::now(), Mac([2; 6]), Mac([4; 6]));
        for (address, is_pinned) in [("10.0.0.1", false), ("10.0.0.1", true), ("fe80::1", true)] {
            let address = address.parse().unwrap();
            let mut neighbours = Neighbours::default();
            neighbours.configure(&[address], Vec::new());
            neighbours.pin(|_| is_pinned.then_some(known));
            neighbours.learn(answer(address, known), now);
            assert_eq!(neighbours.poll_event(now), None);
            neighbours.learn(answer(address, claimed), now);
            let event = GatewayEvent {
                address,
                known,
                claimed,
                is_pinned,
            };
            assert_eq!(neighbours.poll_event(now), Some(event));
            let next_hop = if is_pinned { known } else { claimed };
            assert_eq!(neighbours.route(address, now).0, Some(next_hop));
            neighbours.learn(answer(address, Mac([6; 6])), now);
            assert_eq!(neighbours.poll_event(now), None);
            assert!(neighbours.poll_event(now + EVENT_GAP).is_some());
        }
    }

    #[test]
    fn a_flood_of_strangers_stays_bounded_and_spares_known_peers() {
        let (now, mac) = (Instant::now(), Mac([2; 6]));
        let host = |n: u32| IpAddr::from((0x0a00_0000 + n).to_be_bytes());
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[], vec!["10.0.0.0/8".parse().unwrap()]);
        neighbours.learn(answer(host(1), mac), now);
        for n in 2..50_000 {
            assert_eq!(neighbours.route(host(n), now), (None, true));
        }
        for n in 50_000..100_000 {
            neighbours.learn(answer(host(n), Mac([4; 6])), now);
        }
        assert_eq!(neighbours.peers.len(), MAX_ON_LINK);
        assert_eq!(neighbours.route(host(1), now), (Some(mac), false));
    }

    #[test]
    fn a_peer_is_asked_for_again_when_its_mac_changes_or_its_session_stalls() {
        let (now, own, forged) = (Instant::now(), Mac([2; 6]), Mac([4; 6]));
        let (peer, later) = (IpAddr::from([10, 0, 0, 1]), now + tcp::MIN_RTO);
        let mut neighbours = Neighbours::default();
        neighbours.configure(&[], vec!["10.0.0.0/8".parse().unwrap()]);
        neighbours.learn(answer(peer, own), now);
        neighbours.learn(answer(peer, forged), now);
        assert_eq!(neighbours.route(peer, now), (Some(own), true));
        neighbours.learn(answer(peer, own), now);
        assert_eq!(neighbours.route(peer, later), (Some(own), false));
        neighbours.doubt(peer, now);
        assert_eq!(
            [now, later].map(|at| neighbours.route(peer, at).1),
            [false, true]
        );
    }

    /// For two seconds a packet is sent every 200 ms, and the peer answers each question at once.
    /// A stranger claims its address every `gap_ms`. Returns where the packets went.
    fn contest(first: Mac, peers: Mac, gap_ms: u64) -> Vec<Mac> {
        let (start, peer) = (Instant::now(), IpAddr::from([10, 0, 0, 1]));
        let (mut neighbours, mut used) = (Neighbours::default(), Vec::new());
        neighbours.configure(&[], vec!["10.0.0.0/8".parse().unwrap()]);
        neighbours.learn(answer(peer, first), start);
        for ms in 1..=2000 {
            let now = start + Duration::from_millis(ms);
            if ms % gap_ms == gap_ms * 3 / 4 {
                neighbours.learn(answer(peer, Mac([4; 6])), now);
            }
            if ms % 200 == 0 {
                let (mac, asks) = neighbours.route(peer, now);
                used.extend(mac);
                if asks {
                    neighbours.learn(answer(peer, peers), now);
                }
            }
        }
        used
    }

    #[test]
    fn a_peer_keeps_its_mac_for_as_long_as_it_answers_there() {
        let [own, new] = [2, 6].map(|it| Mac([it; 6]));
        assert_eq!(contest(own, own, 2), [own; 10]);
        assert_eq!(contest(own, new, 100)[2..], [new; 8]);
    }
}
