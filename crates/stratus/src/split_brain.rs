//! Carries the questions and answers that [stop old images](cluster::Credentials), under `link` steering.

use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cluster::{Credentials, Member, Settings, Superseded};
use config::{Config, Mode};
use socket2::{Domain, Socket, Type};

use crate::{handle::Handle, sys, threads::control::Letter};

/// IEEE 802's second EtherType for local use.
const ETHER_TYPE: u16 = 0x88b6;
const BROADCAST: [u8; 6] = [0xff; 6];
const HEADER_BYTES: usize = 14;
/// That of a node's announcements, and short enough for several questions before a node may found a generation.
const INTERVAL: Duration = Duration::from_millis(250);
/// In each interval, so that a flood costs little.
const MOST_FRAMES: usize = 256;

pub(crate) fn start(handle: &Handle, interface: &str) -> io::Result<()> {
    let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
    let (control, interface) = (handle.control.clone(), interface.to_owned());
    crate::spawn("rivals", move || {
        let mut known: Option<(Arc<Settings>, Option<IpAddr>)> = None;
        loop {
            let end = Instant::now() + INTERVAL;
            let (tell, told) = mpsc::channel();
            let ask = move |member: &mut Member, _| _ = tell.send(member.credentials());
            control.send(Letter::Call(Box::new(ask)));
            if let Ok(Some((credentials, settings))) = told.recv() {
                known.take_if(|it| !Arc::ptr_eq(&it.0, &settings));
                let parse = || (settings.clone(), service_address(&settings));
                // An interface that is down or gone is for the workers to report.
                if let Some(service) = known.get_or_insert_with(parse).1
                    && let Ok(Some(proof)) =
                        exchange(&socket, &interface, &credentials, service, end)
                {
                    let tell = move |member: &mut Member, now| member.handle_superseded(proof, now);
                    control.send(Letter::Call(Box::new(tell)));
                }
            }
            std::thread::sleep(end.saturating_duration_since(Instant::now()));
        }
    })
}

/// None under `routed` steering, where clusters share no segment.
fn service_address(settings: &Settings) -> Option<IpAddr> {
    let config = Config::shared(&settings.text).ok()?;
    let lowest = config.router.addresses.iter().copied().min();
    lowest.filter(|_| config.steering.mode == Mode::Link)
}

/// Asks once, and answers others until the `end`.
fn exchange(
    mut socket: &Socket,
    interface: &str,
    credentials: &Credentials,
    service: IpAddr,
    end: Instant,
) -> io::Result<Option<Superseded>> {
    let interface = sys::interface(socket, interface)?;
    sys::bind_to_interface(socket, interface.index, ETHER_TYPE.into())?;
    let send = move |to: &[u8], body: Vec<u8>| {
        socket.send(&[to, &interface.mac, &ETHER_TYPE.to_be_bytes(), &body].concat())
    };
    let (nonce, mut buffer, mut frames) = (rand::random(), [0; 1514], 0);
    if let Some(question) = credentials.question(service, nonce) {
        send(&BROADCAST, question)?;
    }
    while let Some(left) = end.checked_duration_since(Instant::now())
        && frames < MOST_FRAMES
    {
        let Ok(len) = socket.read(&mut buffer) else {
            _ = sys::wait_readable(socket, left);
            continue;
        };
        frames += 1;
        let Some((header, body)) = buffer[..len].split_at_checked(HEADER_BYTES) else {
            continue;
        };
        if let Some(answer) = credentials.answer(service, body) {
            send(&header[6..12], answer)?;
        } else if let proof @ Some(_) = credentials.verify(service, nonce, body) {
            return Ok(proof);
        }
    }
    Ok(None)
}
