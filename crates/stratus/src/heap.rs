//! Giving freed memory back before the process grows.
//!
//! The allocator keeps freed pages for four seconds, because touching a fresh page is dear. But it
//! does not always use the kept ones first, so in a burst the process grows by far more than it
//! needs. They are therefore given back whenever the process would otherwise reach a new height,
//! and at no other time.

use std::{fs::File, io, os::unix::fs::FileExt, thread, time::Duration};

/// How often the size is read while it changes, and while it does not.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const QUIET_INTERVAL: Duration = Duration::from_millis(50);

/// Freed pages may take one part in so many of the most that the process has needed.
const SLACK_PARTS: u64 = 48;

pub(crate) fn start() -> io::Result<()> {
    crate::spawn("heap", || {
        let Err(error) = watch();
        tracing::warn!("cannot read /proc/self/statm, so bursts take more memory: {error}");
        Ok(())
    })
}

fn watch() -> io::Result<std::convert::Infallible> {
    let statm = File::open("/proc/self/statm")?;
    let (mut allowed_pages, mut last_pages) = (0, 0);
    loop {
        let pages = resident_pages(&statm)?;
        if pages > allowed_pages {
            mimalloc::collect(true);
            let needed = resident_pages(&statm)?;
            allowed_pages = allowed_pages.max(needed + needed / SLACK_PARTS);
        }
        thread::sleep(match pages == std::mem::replace(&mut last_pages, pages) {
            true => QUIET_INTERVAL,
            false => BUSY_INTERVAL,
        });
    }
}

fn resident_pages(statm: &File) -> io::Result<u64> {
    let mut text = [0; 128];
    let len = statm.read_at(&mut text, 0)?;
    let text = String::from_utf8_lossy(&text[..len]);
    let second = text.split(' ').nth(1).and_then(|it| it.parse().ok());
    second.ok_or_else(|| io::ErrorKind::InvalidData.into())
}
