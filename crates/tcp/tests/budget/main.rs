//! Many connections behind one link, on virtual time, with paths that a namespace cannot imitate.
//!
//! The link's speed is unknown to the node, except in `declared`.

mod busy;
mod declared;
mod far;
mod overdue;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratus_tcp::{
    Budget, Connection, Event, Flags, Opened, Position, Segment, SendQueues, Settings, Transmit,
};

const TICK: Duration = Duration::from_micros(250);
/// 200 Mbit/s.
const LINK_BYTES_PER_S: f64 = 25e6;
const CLIENTS: usize = 60;
const NEAR: Duration = ms(1);
const FAR: Duration = ms(150);
const DEEP: Duration = ms(2000);

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn connection(local: u16, remote: u16, now: Instant) -> Connection {
    let opened = Opened {
        local: SocketAddr::from(([192, 0, 2, 1], local)),
        remote: SocketAddr::from(([192, 0, 2, 1], remote)),
        local_isn: 0,
        remote_isn: 0,
        remote_mss: 1460,
        local_scale: 7,
        remote_scale: 7,
        sack: true,
    };
    let settings = Settings {
        mtu: 1500,
        signed: false,
    };
    let mut connection = Connection::resume(opened, Position::default(), settings, now);
    connection.set_receive_limit(1 << 20);
    connection
}

/// A link that one client has to itself.
#[derive(Debug)]
struct Bottleneck {
    bytes_per_s: f64,
    queue_limit: Duration,
    free_at: Instant,
    longest_queue: Duration,
}

impl Bottleneck {
    /// How long a segment takes to pass, unless it is dropped.
    fn pass(&mut self, bytes: usize, now: Instant) -> Option<Duration> {
        let queue = self.free_at.saturating_duration_since(now);
        (queue <= self.queue_limit).then(|| {
            self.longest_queue = self.longest_queue.max(queue);
            self.free_at = now + queue + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
            self.free_at - now
        })
    }
}

struct Client {
    ours: Connection,
    theirs: Connection,
    round_trip: Duration,
    /// It hears nothing.
    is_dead: bool,
    /// Until then it also acknowledges each byte as soon as it has been sent.
    lies_until: Option<Instant>,
    /// The share of its segments that its own path loses.
    loss: f64,
    /// The slowest link on its own path.
    bottleneck: Option<Bottleneck>,
    window_bytes: u64,
    wanted: u64,
    received: u64,
    heard_at: Instant,
    acks: VecDeque<(Instant, Transmit)>,
}

impl Client {
    fn receive(&mut self, frame: &Transmit, rng: &mut StdRng, now: Instant) {
        let payload = frame.payload.concat();
        if self.loss == 0.0 && self.bottleneck.is_none() || payload.is_empty() {
            return self.receive_segment(&frame.as_segment(&payload), now);
        }
        for (part, at) in payload.chunks(1460).zip((0..).step_by(1460)) {
            let mut segment = frame.as_segment(part);
            segment.seq += at;
            let delay = match &mut self.bottleneck {
                Some(link) => link.pass(part.len(), now),
                None => Some(Duration::ZERO),
            };
            if let Some(delay) = delay.filter(|_| !rng.random_bool(self.loss)) {
                self.receive_segment(&segment, now + delay);
            }
        }
    }

    fn receive_segment(&mut self, segment: &Segment, now: Instant) {
        self.theirs.handle_segment(segment, now);
        while let Some(Event::Data(data)) = self.theirs.poll_event() {
            self.received += data.len() as u64;
            self.heard_at = now;
        }
        self.theirs.commit_input(self.received);
        self.theirs
            .set_receive_limit(self.received + self.window_bytes);
        while let Some(ack) = self.theirs.poll_transmit(now) {
            self.acks.push_back((now + self.round_trip, ack));
        }
    }

    fn is_waiting(&self) -> bool {
        !self.is_dead && self.received < self.wanted
    }
}

struct World {
    now: Instant,
    rng: StdRng,
    link_bytes_per_s: f64,
    /// One for each thread. Half the clients have the first, and the others are dealt out evenly.
    budgets: Vec<Budget>,
    clients: Vec<Client>,
    queue_limit: Duration,
    /// The queue is in our own card, and not in a switch, so the kernel tells of it.
    is_in_card: bool,
    has_refused: bool,
    /// Our thread reads ACKs when a step of this length begins, and its frames leave when that ends.
    step_time: Duration,
    step_ends: Instant,
    step_frames: Vec<(usize, Transmit)>,
    /// By when each leaves the link.
    queue: BTreeMap<Instant, (usize, Transmit)>,
    longest_queue: Duration,
    sent_bytes: u64,
    dropped_bytes: u64,
}

impl World {
    fn new(queue_limit: Duration, round_trip: impl Fn(usize) -> Duration) -> Self {
        let now = Instant::now();
        let client = |index| Client {
            ours: connection(179, 4000, now),
            theirs: connection(4000, 179, now),
            round_trip: round_trip(index),
            is_dead: false,
            lies_until: None,
            loss: 0.0,
            bottleneck: None,
            window_bytes: 1 << 20,
            wanted: 0,
            received: 0,
            heard_at: now,
            acks: VecDeque::new(),
        };
        let mut world = Self {
            now,
            rng: StdRng::seed_from_u64(1),
            link_bytes_per_s: LINK_BYTES_PER_S,
            budgets: vec![Budget::default()],
            clients: (0..CLIENTS).map(client).collect(),
            queue_limit,
            is_in_card: false,
            has_refused: false,
            step_time: Duration::ZERO,
            step_ends: now,
            step_frames: Vec::new(),
            queue: BTreeMap::new(),
            longest_queue: Duration::ZERO,
            sent_bytes: 0,
            dropped_bytes: 0,
        };
        (0..CLIENTS).for_each(|client| world.write(client, 100));
        world.finish();
        world.run_for(FAR);
        world
    }

    fn in_card(mut self) -> Self {
        self.is_in_card = true;
        self
    }

    /// Declares the link's present speed.
    fn declared(self) -> Self {
        self.budgets[0].set_link_rate(Some(self.link_bytes_per_s as u64));
        self
    }

    fn write(&mut self, client: usize, bytes: usize) {
        self.clients[client].wanted += bytes as u64;
        self.clients[client].ours.send(Bytes::from(vec![0; bytes]));
    }

    fn step(&mut self) {
        self.now += TICK;
        let now = self.now;
        while let Some(first) = self.queue.first_entry().filter(|it| *it.key() <= now) {
            let (client, frame) = first.remove();
            if !self.clients[client].is_dead {
                self.clients[client].receive(&frame, &mut self.rng, now);
            }
        }
        if now < self.step_ends {
            return;
        }
        for (client, frame) in std::mem::take(&mut self.step_frames) {
            self.enqueue(client, frame);
        }
        self.step_ends = now + self.step_time;
        for client in &mut self.clients {
            if Some(now) < client.lies_until {
                let mut ack = client.theirs.abort();
                (ack.flags, ack.window) = (Flags::ACK, u16::MAX);
                ack.ack = (client.wanted + 1 - client.ours.unsent()) as u32;
                client.ours.handle_segment(&ack.as_segment(&[]), now);
            }
            while let Some((_, ack)) = client.acks.pop_front_if(|(at, _)| *at <= now) {
                client.ours.handle_segment(&ack.as_segment(&[]), now);
            }
        }
        (0..self.budgets.len()).for_each(|thread| self.transmit(thread));
    }

    fn transmit(&mut self, thread: usize) {
        let (now, threads) = (self.now, self.budgets.len());
        if self.is_in_card {
            let held = self.queue.values().map(|it| it.1.payload_len() as u64);
            // A client's own link may be in our machine too, and the kernel counts more than the payload.
            let links = self.clients.iter().filter_map(|it| it.bottleneck.as_ref());
            let waits = |it: &Bottleneck| it.free_at.saturating_duration_since(now).as_secs_f64();
            let held = held.chain(links.map(|it| (waits(it) * it.bytes_per_s * 1.5) as u64));
            let queues = SendQueues {
                kernel_bytes: held.sum(),
                has_refused: std::mem::take(&mut self.has_refused),
                unsigned_bytes: 0,
            };
            self.budgets[thread].handle_queues(thread, queues, now);
        }
        let is_ours = |client: &usize| thread == client % 2 * (client / 2 % threads);
        let all = self.clients.iter_mut().enumerate();
        let ours = all.filter_map(|(number, it)| is_ours(&number).then_some(&mut it.ours));
        self.budgets[thread].survey(ours, now);
        let mut order: Vec<_> = (0..CLIENTS).filter(is_ours).collect();
        order.sort_by_key(|&client| self.clients[client].ours.rank());
        for client in order {
            let (ours, mut frames) = (&mut self.clients[client].ours, Vec::new());
            self.budgets[thread].serve(ours, 128 << 10, now, |it| frames.push(it));
            for frame in frames {
                match self.step_time.is_zero() {
                    true => self.enqueue(client, frame),
                    false => self.step_frames.push((client, frame)),
                }
            }
        }
    }

    fn enqueue(&mut self, client: usize, frame: Transmit) {
        let bytes = frame.payload_len() as u64 + 54;
        let free_at = self.queue.last_key_value().map_or(self.now, |it| *it.0);
        let leaves_at = free_at + Duration::from_secs_f64(bytes as f64 / self.link_bytes_per_s);
        self.sent_bytes += bytes;
        if leaves_at > self.now + self.queue_limit {
            self.dropped_bytes += bytes;
            self.has_refused = true;
        } else {
            self.longest_queue = self.longest_queue.max(leaves_at - self.now);
            self.queue.insert(leaves_at, (client, frame));
        }
    }

    fn run_for(&mut self, time: Duration) {
        (0..time.as_micros() / TICK.as_micros()).for_each(|_| self.step());
    }

    /// Runs until all that was written has arrived. Returns how long that took.
    fn finish(&mut self) -> Duration {
        let start = self.now;
        while self.clients.iter().any(Client::is_waiting) {
            assert!(self.now < start + ms(60_000), "it never ends");
            self.step();
        }
        self.now - start
    }

    /// Sends everyone a table, and checks the link's use, its queue and its losses.
    fn check_join(&mut self, least_use: f64) {
        self.check_lossy_join(least_use, 0.03);
    }

    fn check_lossy_join(&mut self, least_use: f64, most_lost: f64) {
        let live = self.clients.iter().filter(|it| !it.is_dead).count();
        (0..CLIENTS).for_each(|client| self.write(client, 3_000_000));
        let used = live as f64 * 3e6 / LINK_BYTES_PER_S / self.finish().as_secs_f64();
        let lost = self.dropped_bytes as f64 / self.sent_bytes as f64;
        let queue = self.longest_queue;
        println!("used {used:.3} of the link, lost {lost:.4}, longest queue {queue:?}");
        assert!(used > least_use && lost < most_lost && queue < ms(80));
    }
}

#[test]
fn a_deep_queue_stays_short() {
    World::new(DEEP, |_| NEAR).check_join(0.95);
}

#[test]
fn threads_keep_one_queue_short_and_serve_their_clients_evenly() {
    check_threads(World::new(DEEP, |_| NEAR), ms(20), ms(25));
}

fn check_threads(mut world: World, longest_wait: Duration, longest_queue: Duration) {
    world.budgets = (0..8).map(|it| world.budgets[0].part(it)).collect();
    (1..CLIENTS).for_each(|client| world.write(client, 3_000_000));
    world.run_for(ms(3000));
    for _ in 0..1000 / longest_wait.as_millis() {
        world.write(0, 2000);
        world.run_for(longest_wait);
        assert!(!world.clients[0].is_waiting());
    }
    let got = || world.clients[1..].iter().map(|client| client.received);
    let (least, most) = (got().min().unwrap(), got().max().unwrap());
    println!("{least} to {most}, longest queue {:?}", world.longest_queue);
    assert!(most * 4 < least * 5 && world.longest_queue < longest_queue);
    assert!(got().sum::<u64>() as f64 > 0.9 * 4.0 * LINK_BYTES_PER_S);
}

#[test]
fn a_client_that_acknowledges_blindly_hides_no_queue_and_takes_no_more_of_the_link() {
    check_blind_client(World::new(DEEP, |_| NEAR), 10);
}

#[test]
fn a_blind_client_that_never_guesses_too_far_takes_no_more_of_the_card() {
    check_blind_client(World::new(DEEP, |_| NEAR).in_card(), 0);
}

/// A limit while the speed is not declared: see journal/bugs/flow/bug-86-blind-acks.md.
#[test]
#[should_panic(expected = "longest_queue")]
fn a_blind_client_that_never_guesses_too_far_takes_no_more_of_the_link() {
    check_blind_client(World::new(DEEP, |_| NEAR), 0);
}

#[test]
fn a_blind_client_alone_leaves_room_in_a_narrow_card_and_in_a_short_queue() {
    for (queue_limit, mbit_s) in [(DEEP, 30.0), (DEEP, 200.0), (ms(4), 200.0), (ms(10), 30.0)] {
        for first_overshoot in [0, 10] {
            let mut world = World::new(queue_limit, |_| NEAR).in_card();
            world.link_bytes_per_s = mbit_s * 125e3;
            acknowledge_blindly(&mut world, first_overshoot);
            let lost = world.dropped_bytes as f64 / world.sent_bytes as f64;
            let queue = world.longest_queue;
            println!("{mbit_s} Mbit/s, {queue_limit:?}: lost {lost:.3}, longest queue {queue:?}");
            // That queue holds less than the least window.
            let is_tiny = queue_limit == ms(10);
            assert!(queue < ms(100) && lost < if is_tiny { 0.35 } else { 0.01 });
        }
    }
}

#[test]
fn a_narrow_card_is_not_taken_for_a_blind_clients_own_queue() {
    for (mbit_s, honest) in [(10.0, 0), (10.0, 3), (30.0, 59)] {
        let mut world = tables_in_card(mbit_s, honest);
        acknowledge_blindly(&mut world, 0);
        println!("{mbit_s} Mbit/s: longest queue {:?}", world.longest_queue);
        assert!(world.longest_queue < ms(400));
    }
}

#[test]
fn a_blind_client_keeps_no_heartbeat_waiting_in_a_very_narrow_card() {
    let mut world = tables_in_card(20.0, 59);
    acknowledge_blindly(&mut world, 0);
    assert!(world.longest_queue < ms(160));
}

#[test]
fn nor_does_a_blind_client_that_hides_among_twenty() {
    let mut world = tables_in_card(100.0, 20);
    acknowledge_blindly(&mut world, 0);
    assert!(world.longest_queue < ms(160));
}

/// A limit while the speed is not declared: see journal/bugs/flow/bug-121-narrow-beyond-the-card.md.
#[test]
#[should_panic(expected = "longest_queue")]
fn nor_do_honest_clients_in_a_card_that_is_narrower_still() {
    let mut world = tables_in_card(10.0, 59);
    world.run_for(ms(3000));
    assert!(world.longest_queue < ms(160));
}

fn tables_in_card(mbit_s: f64, clients: usize) -> World {
    let mut world = World::new(DEEP, |_| NEAR).in_card();
    world.budgets = (0..4).map(|it| world.budgets[0].part(it)).collect();
    world.link_bytes_per_s = mbit_s * 125e3;
    (1..=clients).for_each(|client| world.write(client, 3_000_000));
    world
}

#[test]
fn a_blind_client_that_has_been_found_out_fills_no_link_whatever_the_window() {
    let mut world = World::new(DEEP, |_| NEAR);
    world.link_bytes_per_s = 30e6 / 8.0;
    acknowledge_blindly(&mut world, 10);
    assert!(world.longest_queue < ms(50), "{:?}", world.longest_queue);
}

#[test]
fn honest_clients_fill_a_card_that_tells_of_its_queue() {
    World::new(DEEP, |_| NEAR).in_card().check_join(0.95);
    World::new(ms(4), |_| NEAR).in_card().check_join(0.9);
    World::new(DEEP, |_| FAR).in_card().check_join(0.85);
    World::new(ms(10), |_| FAR).in_card().check_join(0.6);
}

fn acknowledge_blindly(world: &mut World, first_overshoot: u64) {
    world.write(0, 200_000_000);
    world.clients[0].is_dead = true;
    let mut ack = world.clients[0].theirs.abort();
    (ack.flags, ack.window) = (Flags::ACK, u16::MAX);
    for _ in 0..12_000 {
        let (now, liar) = (world.now, &mut world.clients[0].ours);
        // It guesses right, but for once.
        let overshoot = if ack.ack == 0 { first_overshoot } else { 0 };
        ack.ack = (200_000_101 - liar.unsent() + overshoot) as u32;
        liar.handle_segment(&ack.as_segment(&[]), now);
        world.step();
    }
}

fn check_blind_client(mut world: World, first_overshoot: u64) {
    (1..4).for_each(|client| world.write(client, 30_000_000));
    acknowledge_blindly(&mut world, first_overshoot);
    let [liar, honest] = [0, 1].map(|it| world.clients[it].ours.stats().sent_bytes);
    println!(
        "{liar} beside {honest}, longest queue {:?}",
        world.longest_queue
    );
    assert!((honest / 8..honest * 5 / 4).contains(&liar) && world.longest_queue < ms(25));
}

#[test]
fn a_shallow_queue_seldom_overflows() {
    World::new(ms(4), |_| NEAR).check_lossy_join(0.9, 0.05);
}

#[test]
fn far_clients_fill_the_link() {
    World::new(DEEP, |_| FAR).check_join(0.85);
}

#[test]
fn far_clients_get_a_third_of_a_link_with_a_shallow_queue() {
    World::new(ms(10), |_| FAR).check_lossy_join(0.3, 0.08);
}

#[test]
fn near_and_far_clients_share_the_link() {
    World::new(DEEP, |client| [NEAR, FAR][client % 2]).check_join(0.9);
}

#[test]
fn dead_clients_do_not_hold_the_budget() {
    let mut world = World::new(DEEP, |_| NEAR);
    let half = world.clients.iter_mut().step_by(2);
    half.for_each(|client| client.is_dead = true);
    world.check_join(0.9);
}

#[test]
fn paths_that_become_longer_are_not_taken_for_a_queue() {
    let mut world = World::new(DEEP, |_| NEAR);
    (world.clients.iter_mut()).for_each(|client| client.round_trip = ms(30));
    world.check_join(0.85);
}

#[test]
fn a_small_write_does_not_wait_for_tables_and_tables_go_evenly() {
    check_small_writes(World::new(DEEP, |_| NEAR), ms(20));
}

fn check_small_writes(mut world: World, longest_wait: Duration) {
    (1..CLIENTS).for_each(|client| world.write(client, 3_000_000));
    world.run_for(ms(500));
    for _ in 0..1500 / longest_wait.as_millis() {
        world.write(0, 2000);
        world.run_for(longest_wait);
        assert!(!world.clients[0].is_waiting());
    }
    let got = || world.clients[1..].iter().map(|client| client.received);
    assert!(got().max().unwrap() * 4 < got().min().unwrap() * 5);
    let heard_lately = |client: &Client| world.now - client.heard_at < ms(250);
    assert!(world.clients.iter().all(heard_lately));
}

#[test]
fn a_lost_tail_is_repaired_without_a_timeout() {
    let mut world = World::new(DEEP, |_| NEAR);
    world.clients[0].is_dead = true;
    world.write(0, 30_000);
    world.run_for(ms(5));
    world.clients[0].is_dead = false;
    assert!(world.finish() < ms(30));
    assert_eq!(world.clients[0].ours.stats().timeouts, 0);
}

#[test]
fn clients_on_lossy_paths_do_not_hold_the_window_shut_for_a_clean_one() {
    let table_time = |lossy: usize, loss, round_trip| {
        let mut world = World::new(DEEP, |client| if client == 0 { ms(2) } else { round_trip });
        world.link_bytes_per_s = 250e6;
        for client in 1..=lossy {
            world.clients[client].loss = loss;
            world.write(client, 20_000_000);
        }
        world.run_for(ms(500));
        let start = world.now;
        world.write(0, 60_000_000);
        while world.clients[0].is_waiting() {
            world.step();
        }
        world.now - start
    };
    let alone = table_time(0, 0.0, NEAR);
    for (lossy, loss, round_trip) in [(12, 0.01, ms(10)), (36, 0.03, NEAR)] {
        let beside = table_time(lossy, loss, round_trip);
        println!("{alone:?} alone, {beside:?} beside {lossy} that lose {loss} at {round_trip:?}");
        assert!(beside < 4 * alone);
    }
}

/// Heartbeats wait in the same queue, and a node is dead after 160 ms.
#[test]
fn the_first_burst_on_a_link_that_has_become_narrow_queues_little_more_than_the_window() {
    for clients in [8, CLIENTS] {
        let mut world = World::new(DEEP, |_| NEAR);
        world.link_bytes_per_s = 30e6 / 8.0;
        (0..clients).for_each(|client| world.write(client, 500_000));
        world.finish();
        println!("{clients} clients: longest queue {:?}", world.longest_queue);
        assert!(world.longest_queue < ms(160));
    }
}

#[test]
fn so_it_does_in_a_card_with_far_clients_or_a_window_that_has_grown() {
    check_link_that_becomes_narrow(true);
}

/// A limit while the speed is not declared: see journal/bugs/flow/bug-121-narrow-beyond-the-card.md.
#[test]
#[should_panic(expected = "longest_queue")]
fn so_it_does_in_a_switch_with_far_clients_or_a_window_that_has_grown() {
    check_link_that_becomes_narrow(false);
}

#[test]
fn a_window_that_has_grown_must_be_proven_again_after_a_pause() {
    // After a trickle the cut comes a round later, as it does with a window that has never grown.
    for (mbit_s, pause, trickle_bytes, most_ms) in [
        (30.0, 80, 0, 160),
        (30.0, 1000, 19, 210),
        (200.0, 200, 1000, 160),
    ] {
        let queue = longest_queue_after_a_pause(mbit_s, pause, trickle_bytes);
        assert!(queue < ms(most_ms), "{queue:?}");
    }
}

#[test]
fn no_heartbeat_waits_too_long_behind_a_burst_after_a_trickle() {
    assert!(longest_queue_after_a_pause(30.0, 1000, 19) < ms(160));
}

fn longest_queue_after_a_pause(mbit_s: f64, pause: u64, trickle_bytes: usize) -> Duration {
    let mut world = World::new(DEEP, |_| NEAR);
    world.budgets = (0..4).map(|it| world.budgets[0].part(it)).collect();
    world.link_bytes_per_s = 1250e6;
    let mut burst = |bytes, pause: u64| {
        (0..20).for_each(|client| world.write(client, bytes));
        let took = world.finish();
        for client in 0..pause as usize {
            world.write(client % CLIENTS, trickle_bytes);
            world.run_for(ms(1));
        }
        took
    };
    burst(10_000_000, 500);
    // The link alone needs 8 ms.
    assert!(burst(500_000, pause) < ms(12));
    (world.link_bytes_per_s, world.longest_queue) = (mbit_s * 125e3, Duration::ZERO);
    (0..CLIENTS).for_each(|client| world.write(client, 200_000));
    world.finish();
    world.longest_queue
}

fn check_link_that_becomes_narrow(is_in_card: bool) {
    for (round_trip, earlier_bytes) in [(FAR, 0), (NEAR, 10_000_000), (FAR, 10_000_000)] {
        let mut world = World::new(DEEP, |client| [NEAR, round_trip][client % 2]);
        world.budgets = (0..4).map(|it| world.budgets[0].part(it)).collect();
        (world.link_bytes_per_s, world.is_in_card) = (1250e6, is_in_card);
        (0..20).for_each(|client| world.write(client, earlier_bytes));
        let took = world.finish();
        world.run_for(ms(100));
        (world.link_bytes_per_s, world.longest_queue) = (30e6 / 8.0, Duration::ZERO);
        (0..CLIENTS).for_each(|client| world.write(client, 200_000));
        world.finish();
        println!("{took:?} while it was wide, then {:?}", world.longest_queue);
        assert!(world.longest_queue < ms(160));
    }
}

#[test]
fn a_wide_card_soon_takes_a_burst_at_full_speed() {
    let [unseen, seen] = [false, true].map(|is_in_card| {
        let mut world = World::new(DEEP, |_| NEAR);
        (world.link_bytes_per_s, world.is_in_card) = (1250e6, is_in_card);
        (0..20).for_each(|client| world.write(client, 10_000_000));
        world.finish();
        world.run_for(ms(500));
        (0..20).for_each(|client| world.write(client, 500_000));
        world.finish()
    });
    println!("{seen:?} in place of {unseen:?}");
    assert!(seen < unseen + ms(2));
}

#[test]
fn clients_behind_long_queues_of_their_own_do_not_shut_a_near_one_out() {
    let mut world = World::new(DEEP, |_| NEAR);
    for client in 1..20 {
        world.clients[client].bottleneck = Some(Bottleneck {
            bytes_per_s: 125e3,
            queue_limit: DEEP,
            free_at: world.now,
            longest_queue: Duration::ZERO,
        });
        world.write(client, 3_000_000);
    }
    let mut longest = Duration::ZERO;
    for _ in 0..30 {
        world.run_for(ms(300));
        let start = world.now;
        world.write(0, 2000);
        while world.clients[0].is_waiting() {
            world.step();
        }
        longest = longest.max(world.now - start);
    }
    println!("the near one waited {longest:?}");
    assert!(longest < ms(50));
}
