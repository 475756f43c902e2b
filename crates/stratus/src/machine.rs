//! How much memory this process can count on.

use std::{fs, io, path::Path};

/// The machine's memory, or the lowest limit of the control groups around this process.
pub(crate) fn memory_bytes() -> io::Result<usize> {
    memory_bytes_by(|file| match fs::read_to_string(file) {
        Err(error) if error.kind() != io::ErrorKind::NotFound && file.starts_with("/sys") => {
            let file = file.display();
            tracing::warn!(
                "cannot read {file}; if it sets a limit, set `memory.budget_mib`: {error}"
            );
            None
        }
        read => read.ok(),
    })
}

/// The memory that all control groups share.
pub(crate) fn physical_bytes() -> io::Result<usize> {
    physical_bytes_by(|file| fs::read_to_string(file).ok())
}

/// A container may show a smaller machine in `/proc/meminfo`, and the packaged unit hides that file.
fn physical_bytes_by(read: impl Fn(&Path) -> Option<String>) -> io::Result<usize> {
    let meminfo = read(Path::new("/proc/meminfo")).unwrap_or_default();
    let line = meminfo.lines().find_map(|it| it.strip_prefix("MemTotal:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse::<usize>().ok());
    kib.map_or_else(crate::sys::memory_bytes, |kib| Ok(kib << 10))
}

fn memory_bytes_by(read: impl Fn(&Path) -> Option<String>) -> io::Result<usize> {
    let machine = physical_bytes_by(&read)?;
    let groups = read(Path::new("/proc/self/cgroup")).unwrap_or_default();
    Ok(lowest_limit(&groups, read).map_or(machine, |limit| limit.min(machine)))
}

/// `groups` has a line for each hierarchy, of either version, as in cgroups(7).
fn lowest_limit(groups: &str, read: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let mut files = Vec::new();
    for line in groups.lines() {
        let (root, names) = match line.split(':').nth(1) {
            Some("") => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..]),
            Some("memory") => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..]),
            _ => continue,
        };
        let own = Path::new(line.split_once(":/").map_or("", |(_, path)| path));
        for group in own.ancestors() {
            let folder = Path::new(root).join(group);
            files.extend(names.iter().map(|name| folder.join(name)));
        }
    }
    let limits = files.iter().filter_map(|it| read(it)?.trim().parse().ok());
    limits.min()
}

#[test]
fn the_limit_of_an_outer_group_counts() {
    let read = |file: &Path| match file.to_str()? {
        "/sys/fs/cgroup/system.slice/stratus.service/memory.max" => Some("max\n".to_owned()),
        "/sys/fs/cgroup/system.slice/memory.max" => Some("1000\n".to_owned()),
        "/sys/fs/cgroup/memory/memory.limit_in_bytes" => Some("2000\n".to_owned()),
        _ => None,
    };
    let of = |groups| lowest_limit(groups, read);
    assert_eq!(of("0::/system.slice/stratus.service\n"), Some(1000));
    assert_eq!(of("5:cpu:/a\n4:memory:/docker/1\n"), Some(2000));
    assert_eq!(of("0::/user.slice\n"), None);
}

#[test]
fn the_memory_is_known_though_proc_shows_only_processes() {
    let read = |file: &Path| match file.to_str()? {
        "/proc/self/cgroup" => Some("0::/stratus.service\n".to_owned()),
        "/sys/fs/cgroup/stratus.service/memory.max" => Some("1000\n".to_owned()),
        _ => None,
    };
    assert_eq!(memory_bytes_by(read).unwrap(), 1000);
    assert!(memory_bytes_by(|_| None).unwrap() >= memory_bytes().unwrap());
}
