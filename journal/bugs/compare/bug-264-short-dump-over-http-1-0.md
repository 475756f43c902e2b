# Bug 264: over HTTP/1.0, a listing or dump that failed half-way looked whole

**Who found it.** A tester of the commands and the API.

**How it showed.** `/v1/routes` gave status 200, 1,024 of 100,000 routes, and a clean end, when the peer's session ended meanwhile.

**The cause.** A failure is told by breaking the connection. Without chunks, a whole answer ends in the same way.

**The fix.** `/v1/routes` and `/v1/mrt` are refused over HTTP/1.0, with status 505 and a remedy. `/v1/events` cannot fail half-way, and stays. The lab's own client had the same blindness, and now speaks HTTP/1.1.

**The test** is the case `short_dump_over_http_1_0`, which `make test` runs.

**The cost.** A proxy in front of those two must speak HTTP/1.1.
