//! The port and the movable TCP against the kernel's own TCP, over a veth pair.
//!
//! Every byte is checked in both directions. The ignored tests are measurements:
//! `cargo test --release -p stratus-wire --test kernel -- --ignored --nocapture --test-threads 1`.

mod speaker;
mod stream;
mod system;

use std::io::{ErrorKind, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::speaker::{Plan, Session, Speaker};
use crate::system::in_private_network;

const V4: &str = "198.18.0.1:179";
const V6: &str = "[2001:db8::1]:179";
const MB: u64 = 1 << 20;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn dial(service: &str, key: Option<&[u8]>) -> std::io::Result<TcpStream> {
    let service: SocketAddr = service.parse().unwrap();
    let socket = Socket::new(Domain::for_address(service), Type::STREAM, None)?;
    if let Some(key) = key {
        system::set_md5_key(&socket, service.ip(), key);
    }
    socket.connect_timeout(&service.into(), ms(5_000))?;
    Ok(socket.into())
}

fn exchange(socket: &TcpStream, write_bytes: u64, read_bytes: u64) {
    thread::scope(|scope| {
        scope.spawn(|| stream::write(socket, write_bytes));
        stream::read(socket, read_bytes);
    });
}

fn spawn_peer(service: &'static str, plan: Plan, write_bytes: u64) -> JoinHandle<()> {
    thread::spawn(move || {
        exchange(
            &dial(service, plan.key).unwrap(),
            write_bytes,
            plan.send_bytes,
        )
    })
}

fn finish(speaker: &mut Speaker, peer: JoinHandle<()>) {
    speaker.run_until(|sessions| {
        peer.is_finished() && sessions.iter().all(|s| s.is_done() || s.reset)
    });
    peer.join().unwrap();
    assert!(speaker.sessions.iter().all(Session::is_done));
}

fn bulk_in_both_families(plan: Plan) {
    in_private_network(|| {
        for service in [V4, V6] {
            let mut speaker = Speaker::new(plan);
            finish(&mut speaker, spawn_peer(service, plan, plan.send_bytes));
            let connection = &speaker.sessions[0].connection;
            eprintln!("{service}: {:?}", connection.stats());
            assert_eq!(connection.committed_input(), plan.send_bytes);
        }
    });
}

#[test]
fn bulk_both_ways() {
    bulk_in_both_families(Plan {
        send_bytes: 100 * MB,
        ..Plan::default()
    });
}

#[test]
fn bulk_with_a_peer_on_the_link() {
    bulk_in_both_families(Plan {
        send_bytes: MB,
        on_link: true,
        ..Plan::default()
    });
}

#[test]
fn bulk_with_loss() {
    bulk_in_both_families(Plan {
        send_bytes: 10 * MB,
        lose_one_in: 53,
        ..Plan::default()
    });
}

#[test]
fn bulk_signed_with_loss() {
    bulk_in_both_families(Plan {
        send_bytes: 5 * MB,
        key: Some(b"secret"),
        lose_one_in: 211,
        ..Plan::default()
    });
}

#[test]
fn a_wrong_or_missing_key_opens_nothing() {
    in_private_network(|| {
        let mut speaker = Speaker::new(Plan {
            key: Some(b"secret"),
            ..Plan::default()
        });
        thread::spawn(|| dial(V4, Some(b"guess")));
        thread::spawn(|| dial(V4, None));
        speaker.run_for(ms(500));
        assert!(speaker.sessions.is_empty());
        thread::spawn(|| dial(V4, Some(b"secret")));
        speaker.run_until(|sessions| sessions.len() == 1);
    });
}

#[test]
fn we_can_dial_and_be_refused() {
    in_private_network(|| {
        let mut speaker = Speaker::new(Plan {
            send_bytes: MB,
            ..Plan::default()
        });
        let listener = TcpListener::bind("198.18.0.254:179").unwrap();
        speaker.connect(
            "198.18.0.1:4000".parse().unwrap(),
            listener.local_addr().unwrap(),
        );
        finish(
            &mut speaker,
            thread::spawn(move || exchange(&listener.accept().unwrap().0, MB, MB)),
        );
        speaker.connect(
            "198.18.0.1:4001".parse().unwrap(),
            "198.18.0.254:180".parse().unwrap(),
        );
        assert!(speaker.run_until(|sessions| sessions[1].reset) < ms(3_000));
    });
}

#[test]
fn closed_windows_reopen_across_a_takeover() {
    in_private_network(|| {
        let mut speaker = Speaker::new(Plan {
            send_bytes: 50 * MB,
            window_bytes: 0,
            ..Plan::default()
        });
        let (go, wait) = std::sync::mpsc::channel();
        let peer = thread::spawn(move || {
            let socket = dial(V4, None).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| stream::write(&socket, 10 * MB));
                wait.recv().unwrap();
                stream::read(&socket, 50 * MB);
            });
        });
        let is_closed =
            |s: &Session| s.connection.acked() > 0 && s.connection.stats().peer_window_bytes == 0;
        speaker.run_until(|sessions| sessions.iter().any(is_closed));
        speaker.run_for(ms(1_000));
        // A scaled window counts in steps of 128 bytes, so the peer stops in the last step.
        let received = speaker.sessions[0].connection.committed_input();
        assert!((3_072 - 127..=3_072).contains(&received), "{received}");
        speaker.take_over(ms(100));
        speaker.run_for(ms(500));
        speaker.plan.window_bytes = MB;
        go.send(()).unwrap();
        finish(&mut speaker, peer);
    });
}

/// Hears nothing until it has sent some bytes ahead, several times over.
fn send_ahead_unheard(speaker: &mut Speaker, takes_over: bool) {
    speaker.plan.is_deaf = true;
    if takes_over {
        speaker.take_over(ms(0));
    }
    for _ in 0..4 {
        speaker.run_for(ms(100));
        let connection = &mut speaker.sessions[0].connection;
        connection.send_ahead(4096);
        let sent = connection.stats().sent_bytes;
        speaker.run_until(|it| it[0].connection.stats().sent_bytes > sent);
    }
    speaker.plan.is_deaf = false;
}

#[test]
fn bytes_beyond_the_window_harm_neither_a_stalled_peer_nor_one_that_reads() {
    in_private_network(|| {
        for (service, takes_over) in [(V4, false), (V6, true)] {
            let mut speaker = Speaker::new(Plan {
                send_bytes: 100 * MB,
                ..Plan::default()
            });
            let (go, wait) = std::sync::mpsc::channel();
            let peer = thread::spawn(move || {
                let socket = dial(service, None).unwrap();
                wait.recv().unwrap();
                exchange(&socket, MB, 100 * MB);
            });
            let is_closed = |s: &Session| {
                s.connection.acked() > 0 && s.connection.stats().peer_window_bytes == 0
            };
            speaker.run_until(|sessions| sessions.iter().any(is_closed));
            send_ahead_unheard(&mut speaker, takes_over);
            speaker.run_for(ms(100));
            go.send(()).unwrap();
            speaker.run_until(|it| it[0].reset || it[0].connection.acked() > 5 * MB);
            send_ahead_unheard(&mut speaker, takes_over);
            finish(&mut speaker, peer);
        }
    });
}

#[test]
fn a_successor_can_reset_the_peer() {
    in_private_network(|| {
        let mut speaker = Speaker::new(Plan {
            send_bytes: MB,
            step_bytes: 10,
            ..Plan::default()
        });
        let peer = thread::spawn(|| dial(V4, None).unwrap().read_to_end(&mut Vec::new()));
        speaker.run_until(|sessions| sessions.iter().any(|s| s.connection.acked() > 1_000));
        speaker.take_over(ms(50));
        speaker.abort();
        assert_eq!(
            peer.join().unwrap().unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
    });
}

/// Dies in mid-transfer for each outage. Returns how long after each the streams had both moved
/// another 2 MB, which is more than any flight.
fn takeovers(service: &'static str, plan: Plan, outages_ms: &[u64]) -> Vec<Duration> {
    let plan = Plan {
        send_bytes: 40 * MB * outages_ms.len() as u64,
        step_bytes: 256 << 10,
        window_bytes: 256 << 10,
        ..plan
    };
    let mut speaker = Speaker::new(plan);
    let peer = spawn_peer(service, plan, plan.send_bytes);
    speaker.run_until(|sessions| !sessions.is_empty());
    let advance = |speaker: &mut Speaker| {
        let position = |s: &Session| [s.connection.acked(), s.connection.committed_input()];
        let goals = position(&speaker.sessions[0]).map(|at| plan.send_bytes.min(at + 2 * MB));
        speaker.run_until(|sessions| {
            position(&sessions[0])
                .iter()
                .zip(goals)
                .all(|(at, goal)| *at >= goal)
        })
    };
    let mut delays = Vec::new();
    for outage_ms in outages_ms {
        advance(&mut speaker);
        speaker.take_over(ms(*outage_ms));
        delays.push(advance(&mut speaker));
    }
    finish(&mut speaker, peer);
    delays
}

#[test]
fn a_takeover_wakes_a_peer_that_has_backed_off() {
    in_private_network(|| {
        // Left alone, the peer would next try 3.1 s or more into the outage.
        let signed = Plan {
            key: Some(b"secret"),
            ..Plan::default()
        };
        for (service, plan) in [(V4, Plan::default()), (V6, Plan::default()), (V4, signed)] {
            let delays = takeovers(service, plan, &[2_000]);
            assert!(delays[0] < ms(700), "{service}: {delays:?}");
        }
    });
}

#[test]
fn a_nudge_wakes_a_peer_whose_vip_was_away() {
    in_private_network(|| {
        let mut speaker = Speaker::new(Plan::default());
        let peer = spawn_peer(V4, Plan::default(), 100 * MB);
        let received = |sessions: &[Session]| {
            sessions
                .iter()
                .map(|s| s.connection.committed_input())
                .sum::<u64>()
        };
        speaker.run_until(|sessions| received(sessions) > MB);
        speaker.lose_vip(ms(2_000));
        let goal = received(&speaker.sessions) + 2 * MB;
        assert!(speaker.run_until(|sessions| received(sessions) > goal) < ms(700));
        finish(&mut speaker, peer);
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_takeover() {
    in_private_network(|| {
        let outages_ms = [0, 50, 150, 250, 350, 450, 1_000, 2_000, 4_000];
        for wake in [true, false] {
            let delays = outages_ms.map(|outage| {
                takeovers(
                    V4,
                    Plan {
                        wake,
                        ..Plan::default()
                    },
                    &[outage],
                )[0]
            });
            eprintln!("wake {wake}: outages of {outages_ms:?} ms cost a further {delays:.0?}");
        }
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_75_connections() {
    in_private_network(|| {
        let bulk = Plan {
            send_bytes: 100 * MB,
            ..Plan::default()
        };
        let small = Plan {
            send_bytes: 500_000,
            step_bytes: 100,
            ..bulk
        };
        let signed = Plan {
            send_bytes: 4 * MB,
            key: Some(b"secret"),
            ..bulk
        };
        for (name, plan) in [("bulk", bulk), ("small", small), ("signed", signed)] {
            let mut speaker = Speaker::new(plan);
            let peers: Vec<_> = (0..75).map(|_| spawn_peer(V4, plan, 0)).collect();
            let time = speaker.run_until(|sessions| {
                sessions.len() == 75 && sessions.iter().all(Session::is_done)
            });
            peers.into_iter().for_each(|peer| peer.join().unwrap());
            let timeouts: u64 = speaker
                .sessions
                .iter()
                .map(|s| s.connection.stats().timeouts)
                .sum();
            let gigabytes = 75.0 * plan.send_bytes as f64 / 1e9 / time.as_secs_f64();
            let frames = speaker.frames_out as f64 / time.as_secs_f64();
            eprintln!("{name}: {gigabytes:.2} GB/s, {frames:.0} frames/s, {timeouts} timeouts");
        }
    });
}

#[test]
fn a_sack_prompt_has_the_peer_resend_before_its_timer_fires() {
    in_private_network(|| {
        let delay = |is_prompted| {
            let plan = Plan {
                window_bytes: 32 << 10,
                ..Plan::default()
            };
            let (mut speaker, peer) = (Speaker::new(plan), spawn_peer(V4, plan, 2 * MB));
            let input =
                |sessions: &[Session]| sessions.first().map(|it| it.connection.committed_input());
            speaker.run_until(|it| input(it) > Some(MB));
            speaker.plan.is_deaf = true;
            speaker.run_for(ms(5));
            speaker.plan.is_deaf = false;
            speaker.sessions[0].connection.wake_with_sack(is_prompted);
            speaker.lose_vip(ms(30));
            let goal = input(&speaker.sessions).map(|it| it + 2 * plan.window_bytes);
            let delay = speaker.run_until(|it| input(it) > goal);
            finish(&mut speaker, peer);
            delay
        };
        let [plain, prompted] = [false, true].map(delay);
        eprintln!("{plain:.0?} without a prompt, {prompted:.0?} with one");
        assert!(prompted < ms(120), "its timer needs 165 ms");
    });
}
