//! One node: its process through all its lives, its disk, its log and its two cables.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::Namespace;
use crate::counters::Usage;
use crate::port::Port;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum State {
    Running,
    Paused,
    /// Asked to leave, by SIGTERM.
    Leaving,
    /// The process is gone, but its host answers.
    Crashed,
    /// The host is silent.
    PoweredOff,
}

#[derive(Debug)]
pub(crate) struct Node {
    pub(crate) state: State,
    pub(crate) peer_link_cut: bool,
    pub(crate) disk: Disk,
    segment: Port,
    mesh: Port,
    log: PathBuf,
    process: Option<Child>,
    earlier_lives: Usage,
    /// How the process ended, each time that nobody had asked it to.
    unexpected_exits: Vec<String>,
}

impl Node {
    pub(crate) fn new(disk: Disk, log: PathBuf, segment: Port, mesh: Port) -> Result<Self> {
        File::create(&log).with_context(|| format!("cannot write {}", log.display()))?;
        Ok(Self {
            state: State::Crashed,
            peer_link_cut: false,
            disk,
            segment,
            mesh,
            log,
            process: None,
            earlier_lives: Usage::default(),
            unexpected_exits: Vec::new(),
        })
    }

    pub(crate) fn start(&mut self, namespace: &Namespace, mut command: Command) -> Result<()> {
        let log = File::options().append(true).open(&self.log)?;
        // In a group of its own the node does not take a Ctrl-C for an order to drain.
        command.process_group(0).stdin(Stdio::null());
        command.stdout(log.try_clone()?).stderr(log);
        self.state = State::Running;
        self.set_cables()?;
        self.process = Some(namespace.spawn(command)?);
        Ok(())
    }

    /// Plugs or unplugs the cables, as the node's state demands.
    pub(crate) fn set_cables(&self) -> Result<()> {
        let set = |port: &Port, plugged| if plugged { port.plug() } else { port.unplug() };
        let powered = self.state != State::PoweredOff;
        set(&self.segment, powered && !self.peer_link_cut)?;
        set(&self.mesh, powered)
    }

    /// Signals the process if there is one, and then the node is in `state`.
    pub(crate) fn signal(&mut self, signal: Signal, state: State) -> Result<()> {
        self.notice_exit();
        if let Some(process) = &self.process {
            kill(Pid::from_raw(process.id() as i32), signal)?;
            self.state = state;
        }
        Ok(())
    }

    /// Notes the memory that the process has used, which cannot be read once it is dead.
    pub(crate) fn note_peak(&mut self) {
        self.earlier_lives.peak_rss_kib = self.usage().peak_rss_kib;
    }

    /// Ends the process if it has not ended, and waits until it has.
    pub(crate) fn reap(&mut self) {
        self.earlier_lives = self.usage();
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    /// The running process's threads whose names are wanted. There is at least one.
    pub(crate) fn threads(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Pid>> {
        let process = self.process.as_ref().context("the node is not running")?;
        let mut ids = Vec::new();
        for task in fs::read_dir(format!("/proc/{}/task", process.id()))? {
            let task = task?;
            if fs::read_to_string(task.path().join("comm")).is_ok_and(|it| is_wanted(it.trim())) {
                ids.push(Pid::from_raw(task.file_name().to_string_lossy().parse()?));
            }
        }
        ensure!(!ids.is_empty(), "the node has no thread of that name");
        Ok(ids)
    }

    /// A process that has had SIGTERM may serve on for long.
    pub(crate) fn is_running(&mut self) -> bool {
        self.state == State::Running || self.state == State::Leaving && self.has_process()
    }

    pub(crate) fn has_process(&mut self) -> bool {
        self.notice_exit();
        self.process.is_some()
    }

    fn notice_exit(&mut self) {
        let usage = self.usage();
        let Some(Ok(Some(status))) = self.process.as_mut().map(Child::try_wait) else {
            return;
        };
        if self.state == State::Running || (self.state == State::Leaving && !status.success()) {
            let (panics, tail) = (self.panics(), self.log_tail(20));
            (self.unexpected_exits).push(format!("{status}\n{panics}{tail}"));
        }
        self.earlier_lives = usage;
        self.process = None;
        self.state = State::Crashed;
    }

    pub(crate) fn unexpected_exits(&mut self) -> &[String] {
        self.notice_exit();
        &self.unexpected_exits
    }

    pub(crate) fn usage(&self) -> Usage {
        let now = self.process.as_ref().map(|process| Usage::of(process.id()));
        self.earlier_lives.then(now.unwrap_or_default())
    }

    fn panics(&self) -> String {
        panics_in(&String::from_utf8_lossy(
            &fs::read(&self.log).unwrap_or_default(),
        ))
    }

    pub(crate) fn log_tail(&self, lines: usize) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let all: Vec<_> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.reap();
        // The log is about to be removed, and a run that has failed otherwise asks for no exits.
        for line in self.panics().lines() {
            _ = writeln!(std::io::stderr(), "{}: {line}", self.log.display());
        }
    }
}

/// The place and message of each panic that ended a process. A backtrace pushes those out of the log's tail.
fn panics_in(log: &str) -> String {
    const MOST_LINES: usize = 8;
    let mut left = 0usize;
    let is_wanted = |line: &&str| {
        if line.starts_with("thread '") && line.contains(" panicked at ") {
            left = MOST_LINES;
        } else if line.starts_with("stack backtrace:") || line.starts_with("note: ") {
            left = 0;
        } else {
            left = left.saturating_sub(1);
        }
        left > 0
    };
    log.split_inclusive('\n').filter(is_wanted).collect()
}

/// A node's data folder, and an old copy of it.
#[derive(Debug)]
pub(crate) struct Disk {
    pub(crate) path: PathBuf,
    /// Each file by its path within the folder.
    old_files: Vec<(PathBuf, Vec<u8>)>,
}

impl Disk {
    pub(crate) fn new(path: PathBuf) -> Result<Self> {
        fs::create_dir_all(&path)?;
        let old_files = Vec::new();
        Ok(Self { path, old_files })
    }

    pub(crate) fn remember(&mut self) -> Result<()> {
        for file in files_under(&self.path)? {
            // The node is running, so a temporary file may be gone already.
            if let Ok(content) = fs::read(&file) {
                let name = file.strip_prefix(&self.path)?.to_owned();
                self.old_files.push((name, content));
            }
        }
        Ok(())
    }

    pub(crate) fn wipe(&self) -> Result<()> {
        fs::remove_dir_all(&self.path)?;
        Ok(fs::create_dir(&self.path)?)
    }

    pub(crate) fn roll_back(&self) -> Result<()> {
        self.wipe()?;
        for (name, content) in &self.old_files {
            let file = self.path.join(name);
            fs::create_dir_all(file.parent().unwrap_or(&self.path))?;
            fs::write(file, content)?;
        }
        Ok(())
    }

    /// Leads the file through which Stratus saves to a device that is always full.
    pub(crate) fn fill(&self) -> Result<()> {
        Ok(symlink("/dev/full", self.path.join("state.new"))?)
    }

    /// Flips one bit in the middle of each file: only a checksum is sure to notice.
    pub(crate) fn corrupt(&self) -> Result<()> {
        for file in files_under(&self.path)? {
            let mut content = fs::read(&file)?;
            let middle = content.len() / 2;
            if let Some(byte) = content.get_mut(middle) {
                *byte ^= 1;
            }
            fs::write(file, content)?;
        }
        Ok(())
    }
}

fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(files_under(&path)?);
        } else if path.is_file() {
            files.push(path);
        }
    }
    Ok(files)
}

#[test]
fn every_panics_message_is_found_however_much_follows_it() {
    let panic =
        "thread 'routes' (7) panicked at a.rs:1:2:\nassertion failed\n  left: 1\n right: 2\n";
    let frames = "   0: a frame\n".repeat(50);
    let life = format!("INFO started\n\n{panic}stack backtrace:\n{frames}");
    assert_eq!(panics_in(&life.repeat(2)), panic.repeat(2));
}
