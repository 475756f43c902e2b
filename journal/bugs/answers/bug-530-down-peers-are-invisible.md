# Bug 530: a peer that was down had no metric, and one flapper filled `events`

A peer's series vanished with its session, so no alert could name it. Nothing counted its flaps. A wrong password showed only in one node's log, and a family that only the peer offered showed nowhere.
`events` listed the newest 100 of the sessions' events, so one flapper pushed all other peers out within five minutes.

[The decision](../../watching-peers.md) has the fix. `down_peers_are_watched.py` checks each of these before and after the death of the flapper's owner.
