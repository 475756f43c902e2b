# Bug 263: `dump mrt` gave paths as those of 0.0.0.0 in AS 0

**Who found it.** A tester of the commands and the API.

**How it showed.** A peer connected while a dump ran, and the dump succeeded with that peer's paths under nobody's name. So it did with all stale paths of a restarting peer whose new connection had not sent its OPEN.

**The cause.** The format lists all peers first, and the writer gave any other peer a dummy entry. And of a peer's connections, any could be shown in place of the restarting session that holds its routes.

**The fix.** The dummy entry is gone: a path whose peer is not listed fails the dump. One function now chooses the connection that is shown, for `show peer` too: the established one, or else the restarting one.

**The test** is the case `dump_of_a_new_peer`, in both forms, which `make test` runs. It now also fails if a dump fails with no reason.

**The cost.** A dump during which a new peer announces routes must be tried again. So the command now writes `FILE.part`, and an earlier dump stays until the new one is whole.
