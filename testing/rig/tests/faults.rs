//! Shows that each fault does what it says, with this program standing in for Stratus.
//!
//! A fault that did nothing would let every scenario pass, so its effect is observed here from the
//! other end of real connections.

mod wires;

use std::io::{ErrorKind, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream, UdpSocket};
use std::path::Path;
use std::process::{Command, ExitCode};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::Result;
use stratus_rig as rig;
use stratus_rig::{Action, Group, Peer, Plan, Policy, Rig, Role, Speaker, Target, Term};

/// How long nothing must happen to count as silence.
const SILENCE: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(10);

fn main() -> Result<ExitCode> {
    let arguments: Vec<_> = env::args().collect();
    match arguments.get(1).map(String::as_str) {
        Some("init" | "cluster") => {}
        Some("run") => stand_in(arguments.last().unwrap().as_ref())?,
        Some("check") => check()?,
        // It would otherwise start itself without end.
        Some(other) if env::var_os("STRATUS_BIN") == Some(env::current_exe()?.into()) => {
            anyhow::bail!("the stand-in has no command {other}")
        }
        _ => {
            let me = env::current_exe()?;
            let mut check = Command::new(&me);
            let status = check.arg("check").env("STRATUS_BIN", &me).status()?;
            return Ok(ExitCode::from(u8::from(!status.success())));
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Counts its starts on its disk, claims to be settled, and echoes on the mesh.
fn stand_in(disk: &Path) -> Result<()> {
    let starts = fs::read_to_string(disk.join("starts")).unwrap_or_default();
    fs::write(disk.join("starts"), starts + "a")?;
    let mesh = TcpListener::bind("0.0.0.0:7179")?;
    thread::spawn(move || {
        for stream in mesh.incoming().flatten() {
            thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
        }
    });
    for mut stream in TcpListener::bind(rig::API_ADDRESS)?.incoming().flatten() {
        let _ = stream.read(&mut [0; 1024])?;
        let body = r#"{"leader":"n1","owner":"n2","settled":true,"nodes":[]}"#;
        write!(stream, "HTTP/1.0 200 OK\r\n\r\n{body}")?;
    }
    Ok(())
}

fn check() -> Result<()> {
    rig::become_privileged()?;
    let rig = start(Target::Stratus(speaker()))?;
    both_ends_of_a_link_have_cubic(&rig)?;
    a_kill_is_silent_and_a_crash_is_not(&rig)?;
    a_pause_holds_the_process_only(&rig)?;
    cuts_hit_only_their_links(&rig)?;
    disks_come_back_as_asked(&rig)?;
    wires::check(&rig)?;
    assert_eq!(rig.unexpected_exits(), Vec::<String>::new());
    let dir = rig.dir().to_owned();
    drop(rig);
    assert!(!dir.exists());
    for target in [Target::Bird(speaker()), Target::Frr(speaker())] {
        any_peer_address_reaches_a_daemon(&start(target)?)?;
    }
    wires::check_towards_peers(&start(Target::Vacant)?)?;
    println!("test result: ok. 13 passed; 0 failed");
    Ok(())
}

fn start(target: Target) -> Result<Rig> {
    let (nodes, doors) = (3, 2);
    Rig::start(Plan {
        target,
        nodes,
        doors,
        racks: 0,
        layout: rig::Layout {
            zones: 2,
            ..Default::default()
        },
    })
}

fn speaker() -> Speaker {
    let mut outside = Group::new("outside", Role::Ebgp);
    outside.import = Some(Policy {
        terms: vec![Term {
            communities: vec![(65000, 80)],
            local_pref: Some(80),
            add_community: None,
            action: None,
        }],
        default: Action::Accept,
    });
    let peer = |address: &str, asn, group: &str| Peer {
        address: address.parse().unwrap(),
        asn,
        group: group.into(),
    };
    Speaker {
        asn: 65000,
        groups: vec![Group::new("clients", Role::Client), outside],
        peers: vec![
            peer("198.19.7.7", 65000, "clients"),
            peer("2001:db8:1::7", 65000, "clients"),
            peer("198.18.1.7", 64500, "outside"),
        ],
        igp_costs: vec![("198.19.7.7".parse().unwrap(), 10)],
    }
}

fn inject(rig: &Rig, fault: &str) -> Result<()> {
    rig.inject(&fault.parse()?).map(drop)
}

fn connect(rig: &Rig, from: usize, to: usize) -> Result<TcpStream> {
    let connect = || TcpStream::connect_timeout(&rig::mesh_address(to), PATIENCE);
    Ok(rig.namespace_of(from).run(connect)??)
}

#[derive(Debug, PartialEq)]
enum Heard {
    Echo,
    Close,
    Nothing,
}

fn prod(mut stream: &TcpStream, wait: Duration) -> Result<Heard> {
    stream.set_read_timeout(Some(wait))?;
    Ok(
        match stream.write(b"?").and_then(|_| stream.read(&mut [0; 8])) {
            Ok(1..) => Heard::Echo,
            Err(error) if error.kind() == ErrorKind::WouldBlock => Heard::Nothing,
            _ => Heard::Close,
        },
    )
}

fn both_ends_of_a_link_have_cubic(rig: &Rig) -> Result<()> {
    let stream = connect(rig, 0, 1)?;
    assert_eq!(prod(&stream, PATIENCE)?, Heard::Echo);
    for node in [0, 1] {
        let mut show = rig::tool("ss", "iproute2")?;
        show.args(["-ti", "dst", "192.0.2.0/24"]);
        let shown = rig.namespace_of(node).output(show, "")?;
        assert!(shown.contains("cubic"), "{shown}");
    }
    Ok(())
}

fn a_kill_is_silent_and_a_crash_is_not(rig: &Rig) -> Result<()> {
    let (killed, crashed) = (connect(rig, 0, 1)?, connect(rig, 0, 2)?);
    inject(rig, "kill leader")?;
    inject(rig, "crash owner-of:198.19.0.1")?;
    inject(rig, "heal")?;
    assert_eq!(prod(&killed, SILENCE)?, Heard::Nothing);
    assert_eq!(prod(&crashed, PATIENCE)?, Heard::Close);
    inject(rig, "restart 1 2")?;
    rig.wait_settled(PATIENCE)?;
    assert_eq!(prod(&connect(rig, 0, 1)?, PATIENCE)?, Heard::Echo);
    Ok(())
}

fn a_pause_holds_the_process_only(rig: &Rig) -> Result<()> {
    inject(rig, "pause 1")?;
    thread::sleep(SILENCE);
    let stream = connect(rig, 0, 1)?;
    assert_eq!(prod(&stream, SILENCE)?, Heard::Nothing);
    inject(rig, "resume 1")?;
    assert_eq!(prod(&stream, PATIENCE)?, Heard::Echo);
    Ok(())
}

fn cuts_hit_only_their_links(rig: &Rig) -> Result<()> {
    let bind = |node| UdpSocket::bind(rig::mesh_address(node));
    let sockets = (0..3).map(|node| Ok(rig.namespace_of(node).run(|| bind(node))??));
    let sockets: Vec<UdpSocket> = sockets.collect::<Result<_>>()?;
    let passes = |from: usize, to: usize| -> Result<bool> {
        sockets[from].send_to(b"?", rig::mesh_address(to))?;
        sockets[to].set_read_timeout(Some(SILENCE))?;
        Ok(sockets[to].recv(&mut [0]).is_ok())
    };
    let links =
        || Ok::<_, anyhow::Error>([passes(0, 1)?, passes(1, 0)?, passes(1, 2)?, passes(2, 0)?]);
    for (fault, expected) in [
        ("heal", [true, true, true, true]),
        ("cut-one-way 0 1", [false, true, true, true]),
        ("cut 0 1", [false, false, true, true]),
        ("partition 0", [false, false, true, false]),
        ("heal", [true, true, true, true]),
    ] {
        inject(rig, fault)?;
        assert_eq!(links()?, expected, "{fault}");
        assert_eq!(rig.minority() == [0], fault == "partition 0");
    }
    assert!(rig.counters()?.bytes_between_nodes > 0);
    Ok(())
}

fn disks_come_back_as_asked(rig: &Rig) -> Result<()> {
    for (fault, starts) in [
        ("restart 0", "aa"),
        ("corrupt-restart 0", "a`a"),
        ("stale-restart 0", "aa"),
        ("wipe-restart 0", "a"),
    ] {
        inject(rig, fault)?;
        rig.wait_settled(PATIENCE)?;
        assert_eq!(fs::read_to_string(rig.dir().join("n0/starts"))?, starts);
    }
    Ok(())
}

fn any_peer_address_reaches_a_daemon(rig: &Rig) -> Result<()> {
    let open = |port| UdpSocket::bind(("::", port));
    let node = rig.namespace_of(0).run(|| open(9))??;
    let round_trip = |source: &str, wait| -> Result<bool> {
        let source: IpAddr = source.parse()?;
        let peer = rig.peers().run(|| UdpSocket::bind((source, 0)))??;
        match source {
            IpAddr::V4(_) => peer.send_to(b"?", (rig::SERVICE_V4, 9))?,
            IpAddr::V6(_) => peer.send_to(b"?", (rig::SERVICE_V6, 9))?,
        };
        node.set_read_timeout(Some(wait))?;
        peer.set_read_timeout(Some(wait))?;
        let answer = node
            .recv_from(&mut [0])
            .and_then(|(_, from)| node.send_to(b"!", from));
        Ok(answer.is_ok() && peer.recv(&mut [0]).is_ok())
    };
    rig.peers().ip("address add 198.19.3.1/24 dev eth0\n")?;
    for source in ["198.19.3.1", "198.19.3.2", "198.18.1.7", "2001:db8:1:ff::7"] {
        assert!(round_trip(source, PATIENCE)?, "{source}");
    }
    for fault in ["loss:100", "cut-peer-link 0", "down-peer-link 0"] {
        inject(rig, fault)?;
        assert!(!round_trip("198.19.3.2", SILENCE)?, "{fault}");
        inject(rig, "heal")?;
        assert!(round_trip("198.19.3.2", PATIENCE)?);
    }
    Ok(())
}
