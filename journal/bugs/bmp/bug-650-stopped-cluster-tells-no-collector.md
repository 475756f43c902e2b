# Bug 650: a BMP collector kept the routes of a stopped cluster

**How it showed.** After `stratus cluster stop`, a collector got no Peer Down, no Termination and no FIN. It sends nothing, so it held every peer as up.

**Cause.** No kernel owns the service address, so nothing closes the connection when the process exits.

**Fix.** The speaker closes all its connections, side by side, once its sessions have been told to shut down. That fits in the second for which Ceases are given time.

**Test.** The end of `collectors_at_random.py`.

**Also found.** `show bmp` gave no peers and no routes for a collector that stalled in its first round.
