//! The one call that no library wraps safely.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sched::{CloneFlags, setns};
use nix::sys::{prctl, signal::Signal};
use nix::unistd::{getpid, getppid};

/// Makes `command` start inside a network namespace, and die with the thread that spawns it.
pub(crate) fn confine(command: &mut Command, namespace: OwnedFd) {
    let parent = getpid();
    let before_exec = move || {
        setns(&namespace, CloneFlags::CLONE_NEWNET)?;
        prctl::set_pdeathsig(Signal::SIGKILL)?;
        if getppid() != parent {
            return Err(io::ErrorKind::Interrupted.into());
        }
        Ok(())
    };
    // SAFETY: between fork and exec the closure only makes system calls. It takes no lock and
    // allocates nothing.
    unsafe { command.pre_exec(before_exec) };
}
