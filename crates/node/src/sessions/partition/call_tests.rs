//! A peer's call, packet by packet, meets a stray SYN, a move, or a change of the configuration.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bgp::{Capabilities, Families, Open};
use cluster::hashed_slot;
use config::Config;
use tcp::{Connection, Flags, Transmit};

use super::Slots;
use super::tests::{churn, lone_node};
use crate::Worker;
use crate::segments::{Outbound, tcp_settings};
use crate::sessions::journal::{Phase, Record};
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, taken_over};

const ISN: u32 = 1 << 30;

/// The configuration becomes the usual one with `keys` in place of its `max_prefixes`.
pub(super) fn change(slots: &mut Slots, keys: &str, now: Instant) {
    let mut view = slots.view.clone();
    view.config = Arc::new(Config::parse(&CONFIG.replace("max_prefixes = 2000", keys)).unwrap());
    Arc::make_mut(&mut view.map).settings_version += 1;
    slots.follow(&view, now);
}

fn caller(from: SocketAddr, to: SocketAddr, now: Instant) -> Connection {
    caller_offering(Capabilities::usual(Families::ALL), from, to, now)
}

fn caller_offering(
    capabilities: Capabilities,
    from: SocketAddr,
    to: SocketAddr,
    now: Instant,
) -> Connection {
    let settings = tcp_settings(None, 1500);
    let mut peer = Connection::connect(from, to, ISN, settings, now);
    let open = Open {
        asn: 65000,
        hold_time: 0,
        router_id: [10, 0, 0, 1].into(),
        capabilities,
    };
    peer.send([&open.encode(), bgp::KEEPALIVE].concat().into());
    peer
}

struct Call {
    worker: Worker,
    peer: Connection,
    password: Option<&'static [u8]>,
    /// How much of the stream the peer has been sent.
    heard_bytes: usize,
    now: Instant,
}

impl Call {
    /// The peer has its OPEN and KEEPALIVE ready, and asks for no hold timer.
    fn new() -> Call {
        let now = Instant::now();
        let ends = taken_over(Vec::new(), now).transport.tcp;
        Call {
            worker: lone_node(now),
            peer: caller(ends.remote(), ends.local(), now),
            password: None,
            heard_bytes: 0,
            now,
        }
    }

    fn call_from(&mut self, port: u16) {
        let from = SocketAddr::new(self.peer.local().ip(), port);
        (self.peer, self.heard_bytes) = (caller(from, self.peer.remote(), self.now), 0);
        self.converse(20);
    }

    /// The peer calls from its next port. It sends `input` at once, while the map still allows its slot routes.
    fn offer(&mut self, capabilities: Capabilities, input: &[u8]) {
        let (mut from, to) = (self.peer.local(), self.peer.remote());
        from.set_port(from.port() + 1);
        (self.peer, self.heard_bytes) = (caller_offering(capabilities, from, to, self.now), 0);
        self.peer.send(input.to_vec().into());
        self.converse_and_decide(50);
    }

    /// The other stages run too, so that input is parsed and confirmed.
    fn converse_and_decide(&mut self, rounds: usize) {
        for _ in 0..rounds {
            self.converse(3);
            self.worker.step(self.now);
        }
    }

    /// That of the session on the peer's present connection, which must be established.
    fn agreement(&mut self) -> bgp::Agreement {
        let mut replicas = self.worker.slots().replicas();
        let replica = replicas.find(|it| it.origin.tcp.remote == self.peer.local());
        replica.unwrap().phase.established().unwrap().clone()
    }

    fn deliver(&mut self, transmit: Transmit) {
        let port = wire::Port::new(wire::Layout {
            mac: wire::Mac([2; 6]),
            addresses: vec![transmit.dst.ip()],
            gateways: Vec::new(),
            on_link: Vec::new(),
        });
        let frame = port.frames_to_relay(transmit, 64, self.password.map(Into::into))[0].to_vec();
        let packet = wire::Inbound::Tcp(port.segment_in(&frame, true).unwrap());
        self.worker.slots().handle_packet(packet, self.now);
    }

    fn speak(&mut self) {
        while let Some(transmit) = self.peer.poll_transmit(self.now) {
            self.deliver(transmit);
        }
    }

    fn step(&mut self) -> Vec<Transmit> {
        let slots = self.worker.slots();
        slots.step(true, Default::default(), self.now);
        let segments = slots.output.packets.drain(..).filter_map(|it| match it {
            Outbound::Segment(transmit, _) | Outbound::Relay(_, transmit, _) => Some(transmit),
            _ => None,
        });
        segments.collect()
    }

    fn listen(&mut self) {
        let port = self.peer.local();
        for transmit in self.step().into_iter().filter(|it| it.dst == port) {
            let payload = transmit.payload.concat();
            let segment = transmit.as_segment(&payload);
            if self.peer.disowns(&segment) {
                self.deliver(segment.reset_reply().unwrap());
                continue;
            }
            self.peer.handle_segment(&segment, self.now);
            self.peer.commit_open();
        }
        while let Some(event) = self.peer.poll_event() {
            if let tcp::Event::Data(bytes) = event {
                self.heard_bytes += bytes.len();
                self.peer.commit_input(self.heard_bytes as u64);
            }
        }
    }

    fn converse(&mut self, rounds: usize) {
        for _ in 0..rounds {
            self.now += Duration::from_millis(50);
            self.worker.slots().tick(false, |_| false, self.now);
            self.speak();
            self.listen();
        }
    }

    /// The slot gets a new owner, which has only what is in the journal.
    fn move_slot(&mut self) {
        let (slots, slot) = (self.worker.slots(), hashed_slot(self.peer.local().ip()));
        let mut copy = slots.owned.remove(slot).unwrap().step_down(self.now);
        copy.follow(
            slot,
            slots.view.slot(slot),
            (slots.view.me, true),
            &slots.passes,
            &mut slots.links,
        );
        slots.copies.insert(slot, copy);
    }

    /// The initial number of each session that is established.
    fn established(&mut self) -> Vec<u32> {
        let replicas = self.worker.slots().replicas();
        let established = replicas.filter(|it| it.phase.established().is_some());
        established.map(|it| it.origin.tcp.remote_isn).collect()
    }

    fn bare(&self, seq: u32, flags: Flags) -> Transmit {
        let (from, to) = (self.peer.local(), self.peer.remote());
        let mut call = Connection::connect(from, to, seq, tcp_settings(None, 1500), self.now);
        Transmit {
            flags,
            ..call.poll_transmit(self.now).unwrap()
        }
    }
}

#[test]
fn a_stray_syn_in_a_handshake_establishes_no_session_at_the_wrong_offset() {
    for distance in [0, 1, 2, -1, -19, -60_000, -70_000, 1 << 20] {
        let mut call = Call::new();
        call.speak();
        call.listen();
        call.deliver(call.bare(ISN.wrapping_add_signed(distance), Flags::SYN));
        call.converse(200);
        let expected = Vec::from_iter((distance == 0).then_some(ISN));
        assert_eq!(call.established(), expected, "{distance}");

        // Nor does what is left keep the next call out.
        let from = SocketAddr::new(call.peer.local().ip(), 50_001);
        let settings = tcp_settings(None, 1500);
        call.peer = Connection::connect(from, call.peer.remote(), 9, settings, call.now);
        call.heard_bytes = 0;
        call.converse(3);
        assert!(call.heard_bytes > 0, "{distance}");
    }
}

#[test]
fn a_node_that_is_stopping_lets_no_call_in_however_far_it_has_got() {
    for rounds in 0..2 {
        let mut call = Call::new();
        call.converse(rounds);
        call.worker.shut_down("");
        call.converse(100);
        assert_eq!((call.established(), call.heard_bytes), (Vec::new(), 0));
    }
}

#[test]
fn a_peer_that_does_not_close_is_waited_for_only_until_it_is_cleared_again() {
    let mut call = Call::new();
    call.converse(20);
    for left in [1, 0] {
        call.worker.clear(call.peer.local().ip(), "");
        call.converse(100);
        assert_eq!(call.worker.slots().replicas().count(), left);
    }
}

/// The slot moves before or after the ACK that ends the second handshake.
#[test]
fn a_reset_that_was_put_off_outlasts_a_move_if_the_peer_has_called_from_the_same_port() {
    for is_acknowledged in [true, false] {
        let (mut call, Record::Input(routes)) = (Call::new(), churn(8)) else {
            unreachable!("churn is input");
        };
        let slots = call.worker.slots();
        slots.feeder.full = vec![slots.view.me];
        slots.feeder.begin_step(0);
        slots.insert(taken_over(routes.to_vec(), call.now));
        call.deliver(call.bare(1 + routes.len() as u32, Flags::RST));
        call.speak();
        call.listen();
        // The ACK comes alone, and the OPEN only after the move.
        if is_acknowledged && let Some(mut ack) = call.peer.poll_transmit(call.now) {
            ack.payload.clear();
            call.deliver(ack);
            call.listen();
        }
        assert_eq!(call.established(), [0]);

        call.move_slot();
        let slots = call.worker.slots();
        slots.feeder.full.clear();
        slots.feeder.begin_step(0);
        call.converse(200);
        assert_eq!(call.established(), [ISN], "{is_acknowledged}");
    }
}

/// The feed stays full for so many rounds, and the slot moves in one of them, later, or never.
#[test]
fn a_call_from_the_same_port_gets_through_whenever_the_slot_moves() {
    let cases = [0, 3, 30].map(|full| [0, 1, 2, 4, 19, 20, 21, 22, 31, 999].map(|at| (full, at)));
    for (full, moves_at) in cases.concat() {
        let (mut call, Record::Input(routes)) = (Call::new(), churn(8)) else {
            unreachable!("churn is input");
        };
        let slots = call.worker.slots();
        slots.insert(taken_over(routes.to_vec(), call.now));
        call.deliver(call.bare(1 + routes.len() as u32, Flags::RST));
        for round in 0..200 {
            let slots = call.worker.slots();
            slots.feeder.full = Vec::from_iter((round < full).then_some(slots.view.me));
            slots.feeder.begin_step(0);
            if round == moves_at {
                call.move_slot();
            }
            call.converse(1);
        }
        assert_eq!(call.established(), [ISN], "{full}, {moves_at}");
    }
}

#[test]
fn nothing_forged_between_its_ports_ends_a_session_at_a_move() {
    for steps in 0..4 {
        let mut call = Call::new();
        call.speak();
        call.listen();
        call.speak();
        (0..steps).for_each(|_| call.listen());
        for flags in [Flags::RST, Flags::SYN, Flags::ACK] {
            call.deliver(call.bare(ISN + 1000, flags));
        }
        call.converse(5);
        call.move_slot();
        call.converse(20);
        assert_eq!(call.established(), [ISN], "{steps}");
    }
}

/// The peer's first segment comes so many steps before the change.
fn is_established_across(keys: &str, steps: usize) -> bool {
    let mut call = Call::new();
    call.speak();
    call.listen();
    call.speak();
    (0..steps).for_each(|_| _ = call.step());
    change(call.worker.slots(), keys, call.now);
    call.converse(20);
    !call.established().is_empty()
}

#[test]
fn a_new_password_lets_in_no_call_that_came_without_it() {
    for steps in 0..4 {
        assert!(is_established_across("hold_down = 1", steps));
        assert!(!is_established_across("password = 'new'", steps), "{steps}");
    }
}

#[test]
fn nor_does_a_tighter_ttl_security_let_in_one_from_afar() {
    for steps in 0..4 {
        assert!(!is_established_across("ttl_security = 1", steps), "{steps}");
    }
}

/// The next owner has not seen the TTL commit, and must judge it all the same.
#[test]
fn nor_does_it_if_the_slot_moves_around_the_change() {
    for (before, between) in (0..4).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        for moves_first in [false, true] {
            let mut call = Call::new();
            call.speak();
            call.listen();
            call.speak();
            (0..before).for_each(|_| _ = call.step());
            for is_move in [moves_first, !moves_first] {
                match is_move {
                    true => call.move_slot(),
                    false => change(call.worker.slots(), "ttl_security = 1", call.now),
                }
                (0..between).for_each(|_| _ = call.step());
            }
            call.converse(40);
            let case = (before, between, moves_first);
            assert!(call.established().is_empty(), "{case:?}");
        }
    }
}

/// We dial in vain until the operator adds the password that the peer has had all along.
#[test]
fn a_call_of_ours_across_a_new_password_leaves_room_for_the_signature() {
    let mut call = Call::new();
    call.now += Duration::from_millis(50);
    call.worker.slots().tick(false, |_| false, call.now);
    assert_eq!(call.step()[0].flags, Flags::SYN);
    change(call.worker.slots(), "password = 'new'", call.now);
    let syn = (0..200).find_map(|_| {
        call.now += Duration::from_millis(50);
        call.worker.slots().tick(false, |_| false, call.now);
        call.step().pop()
    });
    call.password = Some(b"new");
    let key = call.password.map(|it| config::Key::Md5(it.into()));
    let (syn, settings) = (syn.unwrap(), tcp_settings(key.as_ref(), 1500));
    call.peer = Connection::accept(&syn.as_segment(&[]), ISN, settings, call.now);
    call.converse(3);
    let session = call.worker.slots().sessions().next().unwrap();
    assert_eq!(session.transport.tcp.stats().mss, 1440);
}

#[test]
fn a_peer_that_is_ceased_with_much_left_to_send_gets_its_fin_through() {
    let mut call = Call::new();
    call.converse(10);
    let peer = call.peer.local().ip();
    call.worker.slots().clear(peer, "").unwrap();
    call.peer.send(bgp::KEEPALIVE.repeat(10_000).into());
    call.peer.close();
    for _ in 0..100 {
        call.converse(1);
        call.peer.commit_peer_fin();
        let slots = call.worker.slots();
        slots.review();
        crate::sessions::usage::Windows::default().share(slots, 1 << 20, Instant::now());
    }
    assert!(call.peer.is_finished());
    assert_eq!(call.worker.slots().sessions().count(), 0);
}

#[test]
fn a_peer_that_a_change_puts_too_far_away_is_heard_until_it_has_its_cease() {
    let mut call = Call::new();
    call.converse(10);
    change(call.worker.slots(), "ttl_security = 1", call.now);
    call.converse(10);
    let session = call.worker.slots().sessions().next().unwrap();
    assert!(session.replica.phase.is_closing());
    assert_eq!(session.transport.tcp.acked(), session.replica.written);
}

#[test]
fn a_reset_from_further_away_than_its_data_takes_no_cease_from_a_peer_that_is_not_configured() {
    let mut call = Call::new();
    call.converse(10);
    let slots = call.worker.slots();
    slots
        .sessions_mut()
        .for_each(|it| it.replica.apply(Record::Ttl(255)));
    let mut view = slots.view.clone();
    view.config = Arc::new(Config::parse(&CONFIG.replace("10.0.0.1", "10.0.0.2")).unwrap());
    slots.view = view;
    call.move_slot();
    call.step();
    call.deliver(call.peer.abort());
    let had = call.heard_bytes;
    call.converse(10);
    assert!(call.heard_bytes >= had + 21);
}

/// We dialled the old connection. Its resets fail a check, and come before or after the peer's first call.
#[test]
fn a_peer_that_has_rebooted_gets_in_although_its_reset_is_refused() {
    for (is_after_call, is_heard, gets_in) in [
        (true, false, true),
        (false, false, false),
        (true, true, false),
    ] {
        let mut call = Call::new();
        let mut replica = taken_over(Vec::new(), call.now).replica;
        let mut agreed = replica.phase.agreement().unwrap().clone();
        agreed.graceful_restart = Some(bgp::GracefulRestart {
            families: Families::ALL,
            restart_time: 120,
            ..Default::default()
        });
        (replica.phase, replica.origin.dialed) = (Phase::Established(agreed), true);
        let slots = call.worker.slots();
        let old = Session::resume(replica, &slots.view.config, 1500, call.now);
        slots.insert(old);
        let (reset, ack) = (call.bare(1, Flags::RST), call.bare(1, Flags::ACK));
        if is_after_call {
            call.call_from(50_001);
        }
        call.password = Some(b"wrong");
        call.deliver(reset);
        call.password = None;
        if is_heard {
            call.deliver(ack);
        }
        call.step();
        assert_eq!(call.established(), [0]);
        call.call_from(50_002);
        assert_eq!(call.established(), [if gets_in { ISN } else { 0 }]);
    }
}

/// RFC 8654 section 4. The long UPDATE has an unknown attribute, and no routes.
#[test]
fn a_long_message_is_accepted_if_we_have_offered_that_whatever_the_peer_has() {
    const LEN: u16 = 60_000;
    let lengths = [LEN.to_be_bytes(), [2, 0], [0, 0]].concat();
    let head = [
        &[0xff; 16],
        &lengths[..5],
        &(LEN - 23).to_be_bytes(),
        &[0xd0, 200],
    ]
    .concat();
    let mut update = [&head[..], &(LEN - 27).to_be_bytes()].concat();
    update.resize(LEN.into(), 0);
    for (we_offer, it_offers) in [(true, true), (true, false), (false, true)] {
        let mut call = Call::new();
        let keys = format!("extended_messages = {we_offer}");
        change(call.worker.slots(), &keys, call.now);
        let offer = Capabilities {
            extended_message: it_offers,
            ..Capabilities::usual(Families::ALL)
        };
        call.offer(offer, &update);
        if we_offer {
            let sent = call.agreement().dialect.max_message;
            assert_eq!(sent > bgp::MAX_MESSAGE, it_offers);
        }
        assert_eq!(call.established().len(), usize::from(we_offer));
        let mut replicas = call.worker.slots().replicas();
        assert!(!we_offer || replicas.any(|it| it.parsed > LEN.into()));
    }
}

/// The peer asks for `restart_time`, announces a route, and calls again. Returns the time that it was granted.
fn restart(keys: &str, restart_time: u16, keeps_route: bool) -> u16 {
    let mut call = Call::new();
    change(
        call.worker.slots(),
        &format!("graceful_restart = true, {keys}"),
        call.now,
    );
    let offer = |restarting| Capabilities {
        graceful_restart: Some(bgp::GracefulRestart {
            restarting,
            restart_time,
            families: Families::ALL,
            forwarding: Families::ALL,
            ..Default::default()
        }),
        ..Capabilities::usual(Families::ALL)
    };
    let routes = |call: &mut Call| -> usize {
        call.worker
            .slots()
            .replicas()
            .map(|it| it.routes.len())
            .sum()
    };
    let mut update = Vec::new();
    let attrs = bgp::Attributes::new([10, 0, 0, 1].into()).to_bytes();
    let route = "192.0.2.0/24".parse::<bgp::Prefix>().unwrap().into();
    bgp::write_announcements(&mut update, &attrs, &[route], &Default::default()).unwrap();
    call.offer(offer(false), &update);
    assert_eq!(routes(&mut call), 1);
    call.offer(offer(true), &[]);
    assert_eq!(
        (call.established().len(), routes(&mut call)),
        (1, keeps_route.into())
    );
    call.agreement().graceful_restart.unwrap().restart_time
}

#[test]
fn a_peer_with_a_restart_time_of_zero_gets_in_at_once_and_its_old_routes_go() {
    assert_eq!(restart("passive = true", 0, false), 0);
    assert_eq!(restart("passive = true", 120, true), 120);
}

#[test]
fn a_group_caps_the_restart_time() {
    assert_eq!(restart("max_restart_time = 20", 120, true), 20);
    assert_eq!(restart("max_restart_time = 20", 10, true), 10);
    assert_eq!(restart("max_restart_time = 0", 120, false), 0);
}

/// Bug 477. A tick visits the sessions that are awake, and sums up the slots that have lost their summary.
#[test]
fn a_tick_has_work_only_for_the_peers_that_have_spoken() {
    const PEERS: u32 = 300;
    let mut call = Call::new();
    let router = "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
    let peers = "group.all.role = 'client'\npeer = [{ address = '10.0.0.0/8', group = 'all' }]";
    call.worker = super::tests::lone_node_with(&format!("{router}\n{peers}"), call.now);
    for number in 1..=PEERS {
        let from = SocketAddr::from((std::net::Ipv4Addr::from_bits(10 << 24 | number), 50_000));
        call.peer = caller(from, ([1, 1, 1, 1], 179).into(), call.now);
        call.heard_bytes = 0;
        call.converse(5);
    }
    let work_of_ten_ticks = |call: &mut Call| {
        let (mut visited, mut summed) = (0, 0);
        for _ in 0..10 {
            call.converse(1);
            let slots = call.worker.slots();
            slots.read_indexes.begin(call.now);
            slots.read_indexes.handle_proved(call.now);
            if slots.checkpoint.is_running {
                slots.end_checkpoint();
            }
            visited += slots.awake_replicas().count();
            slots.review();
            let all = slots.owned.values().map(|it| &it.sessions);
            summed += all.filter(|it| it.summary.usage.get().is_none()).count();
            slots.usages().for_each(drop);
        }
        (visited, summed)
    };
    assert!(work_of_ten_ticks(&mut call).0 >= PEERS as usize);
    assert_eq!(call.established().len(), PEERS as usize);
    assert_eq!(work_of_ten_ticks(&mut call), (0, 0));
    call.peer.send(bgp::KEEPALIVE.into());
    assert_eq!(work_of_ten_ticks(&mut call), (3, 0));
}
