# Open: bug 70, a flood from its own range keeps a new peer waiting

**How it showed.** On other code, an honest new peer had no session for 20 s or more. Peers were growing without end, unused addresses of its range sent 364,000 packets a second, and two nodes of five restarted.

**What we tried.** `flood_from_own_range` has the flood and the restarts, and no growing peers. On four cores it reaches about 205,000 packets a second. In two runs all 44 new peers got a session and none was lost, but
the slowest took 8.7 and 5.0 s. The case allows 10, so it passed both times. It stays marked as open, since the larger attack was not run and a delay of that kind does show.

**Cause.** Not traced. Our guess is that a new peer's handshake shares a queue with the flood, as nothing tells the two apart before a worker has read them.

**Fix.** None was tried.
