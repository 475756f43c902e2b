//! RPKI caches: a real StayRTR, and a played one that tells of a change at once, and can misbehave.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, thread};

use anyhow::Result;
use rig::Rig;
use serde_json::json;

use super::{Exit, SERVERS, network, origin};
use crate::daemon::Process;

pub(super) const STAYRTR_PORT: u16 = 8282;
pub(super) const PLAYED_PORT: u16 = 3323;

/// Each prefix has one ROA, for the origin of one PE, or none.
pub(super) trait Cache {
    fn change(&mut self, prefixes: Range<usize>, allowed: Exit) -> Result<()>;
}

pub(super) struct StayRtr {
    folder: PathBuf,
    roas: Vec<Exit>,
    pub(super) process: Option<Process>,
}

impl StayRtr {
    pub(super) fn new(rig: &Rig, roas: Vec<Exit>) -> Result<StayRtr> {
        let folder = rig.dir().join("stayrtr");
        fs::create_dir_all(&folder)?;
        let mut cache = StayRtr {
            folder,
            roas,
            process: None,
        };
        cache.change(0..0, Exit::None)?;
        Ok(cache)
    }

    pub(super) fn start(&mut self, rig: &Rig) -> Result<()> {
        let mut command = rig::tool("stayrtr", "stayrtr")?;
        command.arg("-cache").arg(self.folder.join("roas.json"));
        command.args(["-checktime=false", "-refresh=1", "-metrics.addr="]);
        command.arg(format!("-bind={SERVERS}:{STAYRTR_PORT}"));
        self.process = Some(Process::spawn(rig, &self.folder, command)?);
        Ok(())
    }
}

impl Cache for StayRtr {
    fn change(&mut self, prefixes: Range<usize>, allowed: Exit) -> Result<()> {
        self.roas[prefixes].fill(allowed);
        let all = self
            .roas
            .iter()
            .enumerate()
            .filter(|it| *it.1 != Exit::None);
        let roas = Vec::from_iter(all.map(|(number, &exit)| {
            json!({ "prefix": format!("{}/24", network(number)), "maxLength": 24, "asn": origin(exit) })
        }));
        let draft = self.folder.join("roas.new");
        fs::write(&draft, json!({ "roas": roas }).to_string())?;
        Ok(fs::rename(draft, self.folder.join("roas.json"))?)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Conduct {
    Proper,
    HangsUp,
    SendsGarbage,
    /// It withdraws all ROAs, and never ends that answer.
    Stalls,
    /// Its answer has ever more ROAs.
    Floods,
}

struct State {
    conduct: Conduct,
    roas: Vec<Exit>,
    /// The PDUs that lead from each serial number to the next.
    changes: Vec<Vec<u8>>,
    /// With whether each is owed a Serial Notify at the next change.
    routers: Vec<(TcpStream, bool)>,
}

#[derive(Clone)]
pub(super) struct Played(Arc<Mutex<State>>);

/// Of version 1 and session 7.
fn pdu(kind: u8, words: &[u32]) -> impl Iterator<Item = u8> + use<> {
    let session = if matches!(kind, 0 | 3 | 7) { 7 } else { 0 };
    let body = Vec::from_iter(words.iter().flat_map(|it| it.to_be_bytes()));
    [1, kind, 0, session, 0, 0, 0, 8 + body.len() as u8]
        .into_iter()
        .chain(body)
}

fn prefix_pdus(first: usize, roas: &[Exit], flags: u8) -> impl Iterator<Item = u8> {
    let all = (first..).zip(roas).filter(|it| *it.1 != Exit::None);
    all.flat_map(move |(number, &exit)| {
        pdu(
            4,
            &[
                u32::from_be_bytes([flags, 24, 24, 0]),
                network(number).to_bits(),
                origin(exit),
            ],
        )
    })
}

impl Played {
    /// It hangs up until it is told otherwise.
    pub(super) fn start(rig: &Rig, roas: Vec<Exit>) -> Result<Played> {
        let listener = rig
            .peers()
            .run(|| TcpListener::bind((SERVERS, PLAYED_PORT)))??;
        let cache = Played(Arc::new(Mutex::new(State {
            conduct: Conduct::HangsUp,
            roas,
            changes: Vec::new(),
            routers: Vec::new(),
        })));
        let shared = cache.clone();
        thread::spawn(move || {
            for (stream, cache) in listener.incoming().flatten().zip(std::iter::repeat(shared)) {
                thread::spawn(move || (cache.serve(&stream), stream.shutdown(Shutdown::Both)));
            }
        });
        Ok(cache)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0
            .lock()
            .unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    pub(super) fn behave(&self, conduct: Conduct) {
        let mut state = self.state();
        state.conduct = conduct;
        state.notify();
    }

    fn serve(&self, mut stream: &TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let mut state = self.state();
        let place = state.routers.len();
        state.routers.push((stream.try_clone()?, false));
        drop(state);
        loop {
            let (mut header, mut serial) = ([0; 8], [0; 4]);
            stream.read_exact(&mut header)?;
            let is_reset = header[1] == 2;
            stream.read_exact(&mut serial[4 * usize::from(is_reset)..])?;
            let (state, mut answer) = (self.state(), Vec::from_iter(pdu(3, &[])));
            let (conduct, newest) = (state.conduct, state.changes.len());
            match conduct {
                Conduct::HangsUp => return Ok(()),
                _ if header[1] > 2 => return Ok(()),
                Conduct::SendsGarbage => answer.extend([1, 9, 0, 0, 0xff, 0xff, 0xff, 0xff]),
                Conduct::Stalls => answer.extend(prefix_pdus(0, &state.roas, is_reset.into())),
                _ if is_reset => answer.extend(prefix_pdus(0, &state.roas, 1)),
                _ => answer.extend(state.changes[u32::from_be_bytes(serial) as usize..].concat()),
            }
            let known = state.roas.len();
            drop(state);
            stream.write_all(&answer)?;
            for first in (known..1 << 23)
                .step_by(1000)
                .take_while(|_| conduct == Conduct::Floods)
            {
                stream.write_all(&Vec::from_iter(prefix_pdus(first, &[Exit::First; 1000], 1)))?;
            }
            if conduct == Conduct::Proper {
                stream.write_all(&Vec::from_iter(pdu(7, &[newest as u32, 3600, 600, 7200])))?;
                let mut state = self.state();
                state.routers[place].1 = true;
                if (state.conduct, state.changes.len()) != (conduct, newest) {
                    state.notify();
                }
            }
        }
    }

    pub(super) fn hang_up(&self) {
        (self.state().routers.iter()).for_each(|it| _ = it.0.shutdown(Shutdown::Both));
    }
}

impl State {
    fn notify(&mut self) {
        let notify = Vec::from_iter(pdu(0, &[self.changes.len() as u32]));
        for (stream, is_owed) in &mut self.routers {
            if std::mem::take(is_owed) {
                _ = stream.write_all(&notify);
            }
        }
    }
}

impl Cache for Played {
    fn change(&mut self, prefixes: Range<usize>, allowed: Exit) -> Result<()> {
        let (mut state, first) = (self.state(), prefixes.start);
        let roas = &mut state.roas[prefixes];
        // All withdrawals come first, so a router that used a part of the answer would be found out.
        let mut pdus = Vec::from_iter(prefix_pdus(first, roas, 0));
        roas.fill(allowed);
        pdus.extend(prefix_pdus(first, roas, 1));
        state.changes.push(pdus);
        state.notify();
        Ok(())
    }
}
