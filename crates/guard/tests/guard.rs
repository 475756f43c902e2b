//! Every way of failing comes back as a bug, and a stage that is only slow or starved does not.

use std::{
    fs::File,
    hint::black_box,
    os::{fd::AsRawFd, unix::process::ExitStatusExt},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use stratus_guard::{Bug, Cause, progress, run, watchdog};

#[global_allocator]
static ALLOCATOR: watchdog::Allocator<std::alloc::System> = watchdog::Allocator(std::alloc::System);

fn watched() {
    watchdog::watch_this_thread("test", Duration::from_millis(25)).unwrap();
}

fn spin(time: Duration) {
    let start = Instant::now();
    while start.elapsed() < time {}
}

fn recurse(allocates: bool) -> usize {
    let block = black_box(vec![0u8; usize::from(allocates)]);
    match black_box(true) {
        true => black_box(recurse(allocates)) + block.len(),
        false => 0,
    }
}

#[test]
fn each_way_of_failing_is_caught_again_and_again() {
    watched();
    let stages: [(fn(), Cause); 7] = [
        #[allow(clippy::empty_loop)]
        (|| loop {}, Cause::Hang),
        (|| spin(Duration::MAX), Cause::Hang),
        (
            || loop {
                black_box(7.to_string());
            },
            Cause::Hang,
        ),
        (
            || std::thread::sleep(Duration::from_secs(3600)),
            Cause::Hang,
        ),
        (|| std::process::abort(), Cause::Abort),
        (|| _ = recurse(false), Cause::Crash),
        (|| _ = recurse(true), Cause::Crash),
    ];
    for (stage, cause) in [stages; 3].concat() {
        assert_eq!(run(stage), Err(Bug::Interrupted(cause)));
        assert!(matches!(run(|| panic!("planted")), Err(Bug::Panic(_))));
        assert_eq!(run(|| vec![7; 1000].len()), Ok(1000));
    }
}

#[test]
fn the_innermost_guard_catches() {
    watched();
    let inner = run(|| run(|| spin(Duration::MAX)).is_err());
    assert_eq!(inner, Ok(true));
}

#[test]
fn a_long_stage_that_makes_progress_is_left_alone() {
    watched();
    let long = || {
        for _ in 0..500 {
            spin(Duration::from_millis(1));
            progress();
        }
    };
    assert_eq!(run(long), Ok(()));
}

/// Each page takes processor time to bring in, and the thread answers signals between any two.
#[test]
#[allow(unsafe_code)]
fn a_stage_whose_memory_comes_in_from_a_disk_is_left_alone() {
    const BYTES: usize = 96 << 20;
    let path = format!(
        "{}/swap-{}",
        env!("CARGO_TARGET_TMPDIR"),
        std::process::id()
    );
    std::fs::write(&path, vec![1; BYTES]).unwrap();
    let file = File::open(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    file.sync_all().unwrap();
    // SAFETY: the whole file is mapped for good, and nobody else can change it.
    let pages = unsafe {
        let (fd, nowhere) = (file.as_raw_fd(), std::ptr::null_mut());
        libc::posix_fadvise(fd, 0, 0, libc::POSIX_FADV_DONTNEED);
        let start = libc::mmap(nowhere, BYTES, libc::PROT_READ, libc::MAP_SHARED, fd, 0);
        assert_eq!(libc::madvise(start, BYTES, libc::MADV_RANDOM), 0);
        std::slice::from_raw_parts(start.cast::<u8>(), BYTES)
    };
    let mut in_memory = vec![1; BYTES / 4096];
    let start = pages.as_ptr().cast_mut().cast();
    // SAFETY: the vector has a byte for each page.
    let result = unsafe { libc::mincore(start, BYTES, in_memory.as_mut_ptr()) };
    assert_eq!(result, 0);
    if in_memory.iter().all(|page| page & 1 == 1) {
        return eprintln!("not tested: {path} has no disk behind it, as on tmpfs");
    }
    watched();
    assert!(
        run(|| spin(Duration::MAX)).is_err(),
        "limits are lowest now"
    );
    let touch = || pages.iter().step_by(4096).all(|&byte| byte == 1);
    assert_eq!(run(touch), Ok(true));
}

/// Runs one of the tests below in a process of its own.
fn child(test: &str) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--ignored", "--exact", test]);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    command
}

#[test]
fn a_stage_that_is_stopped_for_a_long_time_is_left_alone() {
    let mut child = child("stop_inside_a_stage").spawn().unwrap();
    while child.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(300));
        signal("CONT", child.id());
    }
    assert!(child.wait().unwrap().success());
}

#[test]
fn an_abort_outside_a_stage_ends_the_process() {
    let status = child("abort_outside_a_stage").status().unwrap();
    assert_eq!(status.signal(), Some(libc::SIGABRT));
}

fn signal(name: &str, process: u32) {
    let order = format!("kill -{name} {process}");
    Command::new("sh").args(["-c", &order]).status().unwrap();
}

#[test]
#[ignore = "another test runs it"]
#[allow(unsafe_code)]
fn stop_inside_a_stage() {
    watched();
    let stopped = || {
        for _ in 0..4 {
            // SAFETY: the call takes no pointers.
            unsafe { libc::raise(libc::SIGSTOP) };
            spin(Duration::from_millis(5));
        }
    };
    assert_eq!(run(stopped), Ok(()));
}

#[test]
#[ignore = "another test runs it"]
fn abort_outside_a_stage() {
    watched();
    std::process::abort();
}

#[test]
#[allow(unsafe_code)]
fn a_thread_that_hangs_has_a_higher_priority_until_its_step_ends() {
    // SAFETY: neither call takes a pointer.
    let niceness = || unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    // SAFETY: as above.
    let may_hurry = || unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -15) } == 0;
    let own = niceness();
    let hurried = match std::thread::spawn(may_hurry).join().unwrap() {
        true => own.min(-10),
        false => own,
    };
    watched();
    for _ in 0..2 {
        stratus_guard::step();
        assert!(run(|| spin(Duration::MAX)).is_err());
        assert_eq!(niceness(), hurried);
        stratus_guard::step();
        let start = Instant::now();
        while niceness() != own {
            assert!(start.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
