# Bug 52: the watchdog took paging for a loop

**How it showed.** `a_stage_whose_memory_comes_in_from_a_disk_is_left_alone` failed in 9 runs of 58 on busy cores.

**Cause.** [The watchdog](../../containing-bugs.md) left out the time in which the thread had a major fault. But it signals the thread every millisecond, and a fault
during which a signal comes is tried again, and then counts as minor. So its own questions hid the paging.

**Fix.** It also counts the bytes that the thread has read from a disk, from `/proc/thread-self/io`. Where that file cannot be opened, it counts those of the process.

**Test.** `a_page_that_comes_in_without_a_major_fault_is_counted` in `guard/src/watchdog/thread.rs` fails without either half of the fix, on a file system with a disk behind it.
The older test fails only by chance. It also failed on tmpfs, where no page comes from a disk, and now says so and ends if none has left memory.

**Cost.** One more open file for each watched thread, and one more read each millisecond while a long unit is followed. A loop that waits for a disk all the time is caught late,
or with a steady disk perhaps never: one that evicted a page and read it again was caught after 1.6 to 3.9 s. No stage is meant to read files.

**A second reader** found that the first fix did nothing for a program that has its capability from its file, as in the container image: only root may then open that file in `/proc`.
Hence the process's count, by which one thread's paging excuses the others' time too. Loops that read a cached page, or a disk every 5 ms, were caught within 0.2 s: as root, under
`ProcSubset=pid` (which leaves the file there), and as a plain user without the file.
