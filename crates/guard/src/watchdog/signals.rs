//! The signal handlers that interrupt a guarded stage.
#![allow(unsafe_code)]

use std::{
    ffi::{c_int, c_void},
    io, mem, ptr,
    sync::{OnceLock, atomic::Ordering::Relaxed},
};

use super::allocator;
use crate::{
    Cause,
    run::{self, VITALS},
};

/// The watchdog's signal. Nothing else uses it, and by default it is ignored.
pub(super) const QUESTION: c_int = libc::SIGURG;

/// The signals by which a thread's own code ends the process.
const FATAL: [c_int; 6] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGSEGV,
    libc::SIGTRAP,
];

/// Handlers have a stack of their own, as the thread's may be what has run out.
const STACK_BYTES: usize = 64 << 10;

/// What was done about each fatal signal before.
static FORMER: OnceLock<[libc::sigaction; FATAL.len()]> = OnceLock::new();

type Handler = extern "C" fn(c_int, &libc::siginfo_t, *mut c_void);

pub(super) fn install() -> io::Result<()> {
    let stack = libc::stack_t {
        ss_sp: vec![0u8; STACK_BYTES].leak().as_mut_ptr().cast(),
        ss_flags: 0,
        ss_size: STACK_BYTES,
    };
    // SAFETY: the memory is never freed, and nothing else refers to it.
    if unsafe { libc::sigaltstack(&stack, ptr::null_mut()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    FORMER.get_or_init(|| {
        handle(QUESTION, answer);
        FATAL.map(|signal| handle(signal, survive))
    });
    Ok(())
}

/// Returns the action that it replaces.
fn handle(signal: c_int, handler: Handler) -> libc::sigaction {
    // SAFETY: `sigaction` is plain data, for which zeros are valid. The handlers below touch only
    // atomics and thread-locals that need no set-up, and call only what is safe in a handler.
    unsafe {
        let [mut action, mut former]: [libc::sigaction; 2] = mem::zeroed();
        action.sa_sigaction = handler as usize;
        // A handler that jumps away would otherwise leave its signal blocked.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART | libc::SA_NODEFER;
        libc::sigaction(signal, &action, &mut former);
        former
    }
}

extern "C" fn answer(_: c_int, _: &libc::siginfo_t, _: *mut c_void) {
    let is_in_own_code = !allocator::is_busy() && run::may_interrupt();
    let Some(vitals) = VITALS.get().filter(|_| is_in_own_code) else {
        return;
    };
    run::count(&vitals.answers);
    if vitals.condemned.load(Relaxed) == vitals.unit.load(Relaxed) {
        // SAFETY: the allocator is not busy.
        unsafe { run::interrupt(Cause::Hang) }
    }
}

/// Outside a guard, or if another process sent it, the signal does what it always did.
extern "C" fn survive(signal: c_int, info: &libc::siginfo_t, _: *mut c_void) {
    let was_sent = info.si_code <= 0;
    // SAFETY: a signal that was sent names its sender.
    let is_ours = !was_sent || unsafe { info.si_pid() == libc::getpid() };
    if is_ours && !allocator::is_busy() {
        let cause = match signal {
            libc::SIGABRT => Cause::Abort,
            _ => Cause::Crash,
        };
        // SAFETY: the allocator is not busy.
        unsafe { run::interrupt(cause) }
    }
    let place = FATAL.iter().position(|&fatal| fatal == signal);
    // SAFETY: the action is one that the kernel gave us, or else the default.
    unsafe {
        let former = place.zip(FORMER.get()).map(|(place, all)| all[place]);
        libc::sigaction(signal, &former.unwrap_or(mem::zeroed()), ptr::null_mut());
        // A refused instruction is tried again on return, and raises its signal by itself.
        if was_sent || signal == libc::SIGTRAP {
            libc::raise(signal);
        }
    }
}
