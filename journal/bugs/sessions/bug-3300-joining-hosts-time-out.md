# Bug 3300: hold timers expire while 19,000 hosts join

**Open.**

**Who found it.** A tester of limits.

**How it showed.** With one death, silence passed half of the hold time in four runs of four, and sessions ended in three. With no fault, hundreds ended in two runs of ten. That was 0.3.0.

**The cause.** By reading: Ticks visit every session that has output waiting, and came 130 to 290 ms apart. A step serves only 512, and not by their hold timers. The losses without a fault were not profiled.

**What is left.** No fix has been tried. The proposal: Let such sessions sleep, and serve first those whose hold timers are nearest.

**The test.** `joining_hosts_time_out.py`, which is expected to fail.
