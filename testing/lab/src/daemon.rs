//! A real router's process in the peers' namespace, and the way to put questions to it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::IpAddr;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rig::Rig;
use serde_json::Value;

use crate::wait::eventually;

/// It is killed when dropped, so it sends no NOTIFICATION.
pub(crate) struct Process(Child);

impl Process {
    /// What it prints goes to `log` in `folder`.
    pub(crate) fn spawn(rig: &Rig, folder: &Path, mut command: Command) -> Result<Self> {
        let log = File::create(folder.join("log"))?;
        // The kernel wakes a frozen process if its group is orphaned, as that of the lab's caller may be.
        command.process_group(0).stdin(Stdio::null());
        command.stdout(log.try_clone()?).stderr(log);
        Ok(Self(rig.peers().spawn(command)?))
    }

    /// While it is frozen its kernel goes on answering, until the socket's buffer is full.
    pub(crate) fn set_frozen(&self, frozen: bool) -> Result<()> {
        let signal = if frozen {
            Signal::SIGSTOP
        } else {
            Signal::SIGCONT
        };
        Ok(kill(Pid::from_raw(self.0.id() as i32), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// BIRD 2, driven by rewriting its configuration and by `birdc`.
pub(crate) struct Bird<'a> {
    rig: &'a Rig,
    folder: PathBuf,
    pub(crate) process: Process,
}

impl<'a> Bird<'a> {
    pub(crate) fn start(
        rig: &'a Rig,
        folder: PathBuf,
        text: &str,
        options: &[&str],
    ) -> Result<Self> {
        fs::write(folder.join("bird.conf"), text)?;
        let mut command = rig::tool("bird", "bird2")?;
        command.args(["-f", "-c", "bird.conf", "-s", "bird.ctl"]);
        command.args(options).current_dir(&folder);
        let process = Process::spawn(rig, &folder, command)?;
        let bird = Self {
            rig,
            folder,
            process,
        };
        eventually(|| bird.ask("show status"))?;
        Ok(bird)
    }

    pub(crate) fn ask(&self, request: &str) -> Result<String> {
        let mut command = rig::tool("birdc", "bird2")?;
        command.args(["-s", "bird.ctl", request]);
        command.current_dir(&self.folder);
        self.rig.peers().output(command, "")
    }

    pub(crate) fn configure(&self, text: &str) -> Result<()> {
        fs::write(self.folder.join("bird.conf"), text)?;
        self.ask("configure").map(drop)
    }
}

/// FRR, driven through its own socket: `vtysh` needs files that only root may read.
pub(crate) struct Frr {
    socket: PathBuf,
    pub(crate) process: Process,
}

impl Frr {
    pub(crate) fn start(
        rig: &Rig,
        folder: &Path,
        text: &str,
        addresses: &[IpAddr],
    ) -> Result<Self> {
        fs::write(folder.join("bgpd.conf"), text)?;
        let mut command = rig::frr_command(&folder.join("bgpd.conf"), folder)?;
        command.args(addresses.iter().map(|own| format!("--listenon={own}")));
        Ok(Self {
            process: Process::spawn(rig, folder, command)?,
            socket: folder.join("bgpd.vty"),
        })
    }

    /// It runs bfdd too, which is the daemon that is asked.
    pub(crate) fn start_with_bfd(rig: &Rig, folder: &Path, text: String) -> Result<Self> {
        Ok(Self {
            process: Process::spawn(rig, folder, rig::frr_with_bfd(text, folder)?)?,
            socket: folder.join("bfdd.vty"),
        })
    }

    /// Returns the answer to the last command. Each ends with three zeros and a status.
    pub(crate) fn ask(&self, commands: &[String]) -> Result<Vec<u8>> {
        let mut stream = BufReader::new(UnixStream::connect(&self.socket)?);
        stream
            .get_ref()
            .set_read_timeout(Some(Duration::from_secs(10)))?;
        let mut answer = Vec::new();
        for command in ["enable"]
            .into_iter()
            .chain(commands.iter().map(String::as_str))
        {
            stream
                .get_mut()
                .write_all(format!("{command}\0").as_bytes())?;
            answer.clear();
            stream.read_until(0, &mut answer)?;
            answer.pop();
            let mut ending = [0; 3];
            stream.read_exact(&mut ending)?;
            ensure!(
                ending[2] == 0,
                "{command}: {}",
                String::from_utf8_lossy(&answer)
            );
        }
        Ok(answer)
    }

    pub(crate) fn show(&self, subject: &str) -> Result<Value> {
        Ok(serde_json::from_slice(
            &self.ask(&[format!("show bgp {subject} json")])?,
        )?)
    }
}
