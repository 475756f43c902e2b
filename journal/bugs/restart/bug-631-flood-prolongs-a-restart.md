# Bug 631: one peer's flood kept a restart from ending

After a blackout, all known peers had sent their tables, and another peer went on changing 100,000 routes.
No peer was awaited, but a client with graceful restart had been sent nothing 30 s later. Before floods were [postponed](../../merging-floods.md) it was served in 1.5 s.

A restart ends when the shards have decided what they had received. Postponed routes seem to have kept that from ever being so.

**Fix.** Postponing was taken out. It has returned in rounds, and a restart waits only for the routes that were postponed when the last table came.

**Test.** `HIDDEN=1 BUSY=1 end_of_rib_passes_postponed_routes.py`.
