# Work that is shelved

[One patch against e0e26f4](../experiments/day-two-and-speed.patch) holds features for day two and work on speed. Little of it is in the
program: it came when [the known bugs](bugs.md) had to go first. Single fixes have been taken from it, each with its test, and later [policy](policy-for-many-peers.md), [`import` and `compare`](moving-in.md), [`doctor`](doctor.md) and [the audit trail](audit-trail.md).

## Planned for 0.3.0, and not built

| what | why not |
| --- | --- |
| Memory that is charged to each peer against a guarantee, in place of blame (bugs 111, 205, 1660, 1691) | It was not begun, so there is no patch. Its hundred slow cases needed the processors that the carrier's load had. |
| End-of-RIB by a log entry for each source, in place of votes | Not begun. |
| The RTR client and the IGP in the simulator | They have [a crate without I/O](inputs.md) and seeded searches of their own, but the simulator does not drive them. |
| Cutting up `Slots`, `Replica`, `Table` and `Worker` | Only [the session](session-objects.md) was cut up. |
| `watch`, `why --at`, gNMI, and further families | Not begun. |
| Profile-guided optimisation | [Its one profile was truncated](larger-rounds.md). |
