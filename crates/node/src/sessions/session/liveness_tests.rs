//! A session's BFD against a router's, while the session moves.

use std::time::Duration;

use bgp::{Families, GracefulRestart};

use super::tests::{CONFIG, taken_over};
use super::*;
use crate::clock::TICK;
use crate::peer_bfd::{BfdPacket, Listening};
use crate::sessions::journal::Phase;

const SECOND: Duration = Duration::from_secs(1);

struct Ends {
    owner: Session,
    config: Config,
    router: bfd::Session,
    is_heard: bool,
    has_c_bit: bool,
    now: Instant,
}

fn config(keys: &str) -> Config {
    Config::parse(&CONFIG.replace("role = 'client'", &format!("role = 'client', {keys}"))).unwrap()
}

impl Ends {
    fn up(keys: &str, is_graceful: bool, has_c_bit: bool) -> Ends {
        let (now, config) = (Instant::now(), config(keys));
        let mut replica = taken_over(Vec::new(), now).replica;
        if let Phase::Established(agreed) = &mut replica.phase {
            agreed.graceful_restart = is_graceful.then(|| GracefulRestart {
                families: Families::ALL,
                restart_time: 60,
                ..GracefulRestart::default()
            });
        }
        let mut ends = Ends {
            owner: Session::resume(replica, &config, 1500, now),
            router: bfd::Session::new(bfd::Timers::symmetric(2 * TICK, 3), 1),
            is_heard: true,
            has_c_bit,
            config,
            now,
        };
        ends.run(3 * SECOND);
        assert_eq!(ends.router.transmit_interval(), 2 * TICK);
        let info = ends.owner.bfd_info().unwrap();
        assert_eq!(
            (info.detection_ms, info.peer_detection_ms),
            (Some(300), Some(5000))
        );
        ends
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += TICK;
            let (mut out, peer, now) = (Vec::new(), self.owner.address(), self.now);
            self.owner.run_bfd(1, &mut out, now);
            while let Some(mut packet) = self.router.poll_transmit(now).filter(|_| self.is_heard) {
                packet.is_independent = self.has_c_bit;
                let (is_multihop, bytes) = (true, packet.encode());
                self.owner.handle_bfd(
                    BfdPacket {
                        peer,
                        is_multihop,
                        ttl: 64,
                        bytes,
                    },
                    &mut out,
                    now,
                );
            }
            for sent in out {
                if let Outbound::Bfd(
                    BfdPacket {
                        is_multihop: true,
                        bytes,
                        ..
                    },
                    _,
                ) = sent
                {
                    self.router
                        .handle_packet(bfd::Packet::parse(&bytes).unwrap(), now);
                }
            }
            let mut batch = Vec::new();
            self.owner.poll_records(&mut batch, 0, None);
            batch
                .into_iter()
                .for_each(|(_, it)| self.owner.replica.apply(it));
        }
    }

    fn listen_for(&mut self, time: Duration) {
        let since = self.now;
        self.run(time);
        let listening = Listening {
            scope: crate::peer_bfd::Scope::all()[0],
            since,
            until: self.now,
        };
        self.owner
            .handle_listening(listening, &mut Vec::new(), self.now);
    }

    fn moved(mut self, edit: fn(&mut Replica)) -> Ends {
        let mut replica = self.owner.step_down(self.now);
        edit(&mut replica);
        self.now += 2 * SECOND;
        let owner = Session::resume(replica, &self.config, 1500, self.now);
        Ends { owner, ..self }
    }

    fn router_has_stayed_up(&mut self) -> bool {
        self.router.state() == bfd::State::Up && !self.router.poll_failure()
    }
}

#[test]
fn a_successor_keeps_the_router_up_without_hearing_it_and_gives_it_up_only_once_it_was_listening() {
    let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|_| {});
    ends.is_heard = false;
    ends.run(20 * SECOND);
    ends.listen_for(TICK);
    assert!(ends.router_has_stayed_up() && !ends.owner.fsm.has_ended());
    ends.listen_for(2 * TICK);
    assert!(ends.owner.fsm.has_ended());
}

#[test]
fn a_ttl_limit_that_bfd_would_not_pass_is_known_to_end_the_session() {
    let ends = Ends::up("bfd.enabled = true", false, false).moved(|it| it.ttl = Some(255));
    let unfit = |hops: u8| {
        let new = config(&format!("bfd.enabled = true, ttl_security = {hops}"));
        new.why_unfit(ends.owner.address(), &ends.owner.conduct())
    };
    assert_eq!([4, 200].map(unfit), [Some(config::Unfit::BfdTtl), None]);
}

#[test]
fn a_router_that_is_up_stays_so_although_the_journal_does_not_know_of_it() {
    let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|it| it.bfd = None);
    ends.listen_for(20 * SECOND);
    assert!(ends.router_has_stayed_up() && ends.owner.replica.bfd.is_some());
}

#[test]
fn switching_bfd_off_shows_the_router_nothing_and_its_silence_then_ends_nothing() {
    let mut ends = Ends::up("bfd.enabled = true", false, false);
    ends.config = config("bfd.enabled = false");
    let mut ends = ends.moved(|_| {});
    ends.is_heard = false;
    ends.listen_for(20 * SECOND);
    assert!(ends.router_has_stayed_up() && ends.owner.fsm.established().is_some());
}

#[test]
fn a_failure_keeps_the_routes_only_of_a_graceful_peer_whose_bfd_dies_with_its_control_plane() {
    for (keys, is_graceful, has_c_bit, are_kept) in [
        ("bfd.enabled = true", true, false, true),
        ("bfd.enabled = true", true, true, false),
        ("bfd.enabled = true", false, false, false),
        ("bfd.graceful = false", true, false, false),
    ] {
        let mut ends = Ends::up(keys, is_graceful, has_c_bit);
        ends.is_heard = false;
        ends.listen_for(3 * TICK);
        assert!(ends.owner.fsm.established().is_some());
        ends.listen_for(3 * TICK);
        let fsm = &ends.owner.fsm;
        assert_eq!(
            (fsm.is_restarting(), fsm.has_ended()),
            (are_kept, !are_kept)
        );
    }
}

/// Bug 942.
#[test]
fn once_bfd_is_switched_off_the_router_is_not_told_down_for_its_silence() {
    let mut ends = Ends::up("bfd.enabled = true", false, false);
    ends.config = config("bfd.enabled = false");
    let mut ends = ends.moved(|_| {});
    ends.is_heard = false;
    let (since, mut out) = (ends.now, Vec::new());
    ends.run(SECOND);
    let (scope, until) = (crate::peer_bfd::Scope::all()[0], ends.now);
    (ends.owner).handle_listening(
        Listening {
            scope,
            since,
            until,
        },
        &mut out,
        until,
    );
    assert!(out.is_empty());
    // Bug 1152.
    ends.config = config("bfd.enabled = true");
    ends.listen_for(SECOND);
    assert!(ends.owner.fsm.established().is_some());
}

/// Bug 943.
#[test]
fn a_router_that_may_still_be_up_is_not_told_down_before_it_is_heard() {
    let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|it| it.bfd = None);
    ends.is_heard = false;
    ends.run(2 * SECOND);
    ends.is_heard = true;
    ends.run(20 * SECOND);
    assert!(ends.router_has_stayed_up());
}

/// Bug 945.
#[test]
fn silence_after_an_admin_down_that_proves_nothing_ends_no_session() {
    let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|it| it.bfd = None);
    ends.router = bfd::Session::named(bfd::Timers::symmetric(2 * TICK, 3), 1);
    let (peer, bytes) = (
        ends.owner.address(),
        ends.router.clone().shut_down().encode(),
    );
    ends.run(3 * SECOND);
    let packet = BfdPacket {
        peer,
        is_multihop: true,
        ttl: u8::MAX,
        bytes,
    };
    ends.owner.handle_bfd(packet, &mut Vec::new(), ends.now);
    assert_eq!(ends.owner.bfd_info().unwrap().state, "up");
    ends.is_heard = false;
    ends.listen_for(SECOND);
    assert!(ends.owner.fsm.established().is_some());
}

/// Bug 1210.
#[test]
fn a_router_with_the_c_bit_may_return_with_a_new_bfd_session() {
    let mut ends = Ends::up("bfd.enabled = true", true, true);
    assert!(ends.owner.fsm.begin_restart(""));
    let replica = taken_over(Vec::new(), ends.now).replica;
    let mut next = Session::resume(replica, &ends.config, 1500, ends.now);
    next.inherit(&mut ends.owner);
    ends.owner = next;
    ends.router = bfd::Session::new(bfd::Timers::symmetric(2 * TICK, 3), 2);
    ends.listen_for(3 * SECOND);
    assert!(!ends.owner.fsm.has_ended() && ends.router_has_stayed_up());
}

/// Bug 1212.
#[test]
fn a_close_before_bfd_can_expire_counts_as_silence_only_if_the_router_names_that_cause() {
    let cease = |it| bmp::Ending::Received(Notification::cease(it).encode());
    for (ending, is_silence) in [
        (bmp::Ending::PeerClosed, false),
        (cease(bgp::Cease::Collision), false),
        (cease(bgp::Cease::BfdDown), true),
    ] {
        let mut ends = Ends::up("bfd.enabled = true", true, false);
        ends.owner.note_ending(&ending, ends.now);
        assert_eq!(ends.owner.silence(ends.now).is_some(), is_silence);
    }
}

#[test]
fn a_failure_is_no_hard_reset_even_with_the_c_bit() {
    let mut ends = Ends::up("bfd.enabled = true", true, true).moved(|it| {
        if let Phase::Established(agreed) = &mut it.phase {
            agreed.graceful_restart.as_mut().unwrap().notification = true;
        }
    });
    ends.is_heard = false;
    ends.listen_for(SECOND);
    ends.run(TICK);
    let last = ends.owner.replica.unacked().last().unwrap().bytes();
    assert_eq!(last, Notification::cease(bgp::Cease::BfdDown).encode());
}

/// Bug 1119.
#[test]
fn a_router_whose_bfd_ends_as_it_returns_is_given_up_only_without_another_sign_of_life() {
    for (has_c_bit, acknowledges, speaks, gone_after_s) in [
        (true, false, true, Some(2)),
        (false, false, true, Some(2)),
        (true, true, false, Some(11)),
        (false, true, false, None),
        (true, true, true, None),
    ] {
        let mut ends = Ends::up("bfd.enabled = true", true, has_c_bit);
        assert!(ends.owner.fsm.begin_restart(""));
        let replica = taken_over(Vec::new(), ends.now).replica;
        let mut next = Session::resume(replica, &ends.config, 1500, ends.now);
        next.inherit(&mut ends.owner);
        next.receive(&bgp::KEEPALIVE.repeat(speaks.into()), ends.now);
        (ends.owner, ends.is_heard) = (next, false);
        let (scope, since) = (crate::peer_bfd::Scope::all()[0], ends.now);
        let found = (1..30).find(|_| {
            ends.run(SECOND);
            let until = ends.now;
            super::tests::commit_some_and_parse(&mut ends.owner, usize::MAX, until);
            if acknowledges {
                ends.owner.acknowledge(ends.owner.replica.written, until);
            }
            let listening = Listening {
                scope,
                since,
                until,
            };
            (ends.owner).handle_listening(listening, &mut Vec::new(), until);
            ends.owner.fsm.has_ended()
        });
        assert_eq!(found, gone_after_s);
    }
}

/// Bug 1156.
#[test]
fn once_bfd_is_switched_off_the_router_bears_our_silence_for_two_minutes() {
    let mut ends = Ends::up("bfd.enabled = true", false, false);
    for (keys, bears) in [("bfd.enabled = false", true), ("bfd.enabled = true", false)] {
        ends.config = config(keys);
        ends.owner.handle_config(&ends.config);
        for _ in 0..2 {
            ends.run(SECOND);
            let expires_at = ends.router.expires_at().unwrap();
            assert_eq!(expires_at > ends.now + 120 * SECOND, bears);
            ends = ends.moved(|_| {});
        }
        ends.run(SECOND);
        assert!(ends.router_has_stayed_up());
    }
}

/// Bug 928.
#[test]
fn a_close_counts_as_silence_if_nothing_shows_that_the_router_has_heard_us() {
    for has_acknowledged in [false, true] {
        let mut ends = Ends::up("bfd.enabled = true", true, false);
        ends.run(5 * SECOND);
        for offset in [0, has_acknowledged.into()] {
            (ends.owner.transport.relay).note_acknowledged(offset, ends.now - 4 * SECOND);
        }
        ends.owner.note_ending(&bmp::Ending::PeerClosed, ends.now);
        assert_eq!(ends.owner.silence(ends.now).is_none(), has_acknowledged);
    }
}

/// Bug 1234.
#[test]
fn a_first_packet_that_arrives_once_bfd_is_up_ends_nothing() {
    let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|it| it.bfd = None);
    ends.router = bfd::Session::named(bfd::Timers::symmetric(2 * TICK, 3), 0x7b5d_e6f3);
    let first = BfdPacket {
        peer: ends.owner.address(),
        is_multihop: true,
        ttl: 64,
        bytes: ends.router.poll_transmit(ends.now).unwrap().encode(),
    };
    ends.run(3 * SECOND);
    ends.owner.handle_bfd(first, &mut Vec::new(), ends.now);
    ends.run(SECOND);
    assert!(ends.owner.fsm.is_routing() && ends.router_has_stayed_up());
}

/// Bug 1350.
#[test]
fn a_router_with_the_c_bit_that_dies_as_it_returns_is_given_up_also_without_a_connection() {
    for returns in 1..=2 {
        let mut ends = Ends::up("bfd.enabled = true", true, true);
        assert!(ends.owner.fsm.begin_restart(""));
        ends.is_heard = false;
        for _ in 0..returns {
            let replica = Ends::up("bfd.enabled = true", true, true).moved(|it| it.bfd = None);
            let mut next = Session::resume(replica.owner.replica, &ends.config, 1500, ends.now);
            next.inherit(&mut ends.owner);
            ends.owner = next;
            ends.run(TICK);
            assert!(ends.owner.fsm.begin_restart(""));
        }
        ends.listen_for(9 * SECOND);
        assert!(ends.owner.fsm.is_restarting());
        ends.listen_for(11 * SECOND);
        assert!(ends.owner.fsm.has_ended());
    }
}

/// Bug 1386.
#[test]
fn a_late_admin_down_excuses_the_silence_that_follows_it_and_does_nothing_else() {
    for is_back in [false, true] {
        let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|_| {});
        ends.run(SECOND);
        ends.owner.handle_late_admin_down(
            BfdPacket {
                peer: ends.owner.address(),
                is_multihop: true,
                ttl: 64,
                bytes: ends.router.clone().shut_down().encode(),
            },
            Duration::ZERO,
            ends.now,
        );
        ends.run(SECOND * is_back.into());
        assert!(ends.router_has_stayed_up());
        ends.is_heard = false;
        ends.listen_for(SECOND);
        assert_eq!(ends.owner.fsm.has_ended(), is_back);
    }
}

/// Bug 1387.
#[test]
fn a_router_that_our_init_has_brought_up_is_not_told_down_under_a_former_owners_lease() {
    let mut ends = Ends::up("bfd.enabled = true", false, false).moved(|it| it.bfd = None);
    ends.router = bfd::Session::new(bfd::Timers::symmetric(2 * TICK, 3), 2);
    let first = bfd::Packet {
        desired_min_tx: 2 * TICK,
        ..ends.router.poll_transmit(ends.now).unwrap()
    };
    ends.is_heard = false;
    ends.run(TICK);
    let (peer, bytes, mut out) = (ends.owner.address(), first.encode(), Vec::new());
    let first = BfdPacket {
        peer,
        is_multihop: true,
        ttl: 64,
        bytes,
    };
    ends.owner.handle_bfd(first, &mut out, ends.now);
    let [Outbound::Bfd(init, _)] = &out[..] else {
        panic!("one packet is due");
    };
    (ends.router).handle_packet(bfd::Packet::parse(&init.bytes).unwrap(), ends.now);
    ends.run(cluster::SILENT_AFTER);
    assert!(ends.router_has_stayed_up());
}

impl Ends {
    /// The router, which has the C bit, has just reconnected in a graceful restart, and is no longer heard.
    fn reconnected(moves_first: bool) -> Ends {
        let mut ends = Ends::up("bfd.enabled = true", true, true);
        if moves_first {
            ends = ends.moved(|_| {});
        }
        assert!(ends.owner.fsm.begin_restart(""));
        let next = Ends::up("bfd.enabled = true", true, true).moved(|it| it.bfd = None);
        let mut next = Session::resume(next.owner.replica, &ends.config, 1500, ends.now);
        next.inherit(&mut ends.owner);
        (ends.owner, ends.is_heard) = (next, false);
        ends.run(TICK);
        ends
    }
}

/// Bug 1515.
#[test]
fn a_router_that_dies_as_it_returns_is_given_up_by_any_successor() {
    let moves: [fn(&mut Replica); 3] = [
        |_| {},
        |it| {
            let mut copy = Replica::new(it.id, it.origin.clone(), 0, 0);
            it.to_records().for_each(|record| copy.apply(record));
            *it = copy;
        },
        |it| {
            *it = Replica::from_portable(it.id, &it.to_portable(0), &config("bfd.enabled = true"))
                .unwrap()
        },
    ];
    for (edit, moves_first) in moves.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut ends = Ends::reconnected(moves_first);
        assert!(ends.owner.fsm.begin_restart(""));
        ends.run(4 * SECOND);
        let mut ends = ends.moved(edit);
        ends.listen_for(12 * SECOND);
        assert!(ends.owner.fsm.is_restarting());
        ends.listen_for(11 * SECOND);
        assert!(ends.owner.fsm.has_ended());
    }
}

#[test]
fn a_successor_awaits_no_bfd_that_has_been_heard_or_switched_off() {
    for is_heard in [false, true] {
        let mut ends = Ends::reconnected(false);
        assert!(ends.owner.replica.awaited_bfd.is_some());
        ends.is_heard = is_heard;
        (ends.owner).handle_config(&config(&format!("bfd.enabled = {is_heard}")));
        ends.run(SECOND);
        assert!(ends.owner.replica.awaited_bfd.is_none());
    }
}

/// Bug 1583.
#[test]
fn an_admin_down_from_before_the_router_was_last_up_excuses_no_silence() {
    for (moves, is_heard, age_s, is_excused) in [
        (false, true, 4, false),
        (false, true, 1, true),
        (true, true, 4, false),
        (true, true, 1, true),
        (true, false, 4, true),
    ] {
        let mut ends = Ends::up("bfd.enabled = true", false, false);
        if moves {
            ends = ends.moved(|_| {});
            ends.is_heard = is_heard;
            ends.run(2 * SECOND);
        }
        let packet = BfdPacket {
            peer: ends.owner.address(),
            is_multihop: true,
            ttl: 64,
            bytes: ends.router.clone().shut_down().encode(),
        };
        (ends.owner).handle_late_admin_down(packet, age_s * SECOND, ends.now);
        ends.is_heard = false;
        ends.listen_for(SECOND);
        assert_eq!(!ends.owner.fsm.has_ended(), is_excused, "{moves} {age_s}");
    }
}
