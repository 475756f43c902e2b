# Bug 956: one node's broken path to the cache let invalid routes in

**Seen.** A tester of the documented limits found it. Only the fetching node was refused by the cache. A new ROA had no effect, and at `expire` a rejected hijack went out.

**Cause.** The owner of shard 0 fetched, and took its own failure to connect for the cache's.

**Fix.** That node stays the only RTR client, but any node can hold the TCP connection and pass its bytes on (`outside/relay.rs`). If its own connection fails or takes a second, all others try. A connection that closes or times out is tried once more from another node before the cache counts as failed. `show rpki` names the node that holds the connection.

**Test.** `cut_off_fetcher_lets_invalid_routes_in.py`, and `a_relay_passes_all_bytes_and_the_end_both_ways` for the relay alone.

**Cost.** A cache that hangs is given up after 20 s, not 10, and one that drops packets after 6 s, not 5. The last ROAs count meanwhile. A relayed connection adds up to 100 ms to a query.

**Not chosen.** Moving shard 0 would change placement, and cannot serve two caches that different nodes reach. A second RTR client on the other node would need a protocol for tables and their differences, which RTR already is.
