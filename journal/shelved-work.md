# Work that is shelved

[One patch against e0e26f4](../experiments/day-two-and-speed.patch) holds features for day two and work on speed. Little of it is in the
program: it came when [the known bugs](bugs.md) had to go first. Single fixes have been taken from it, each with its test, and later [policy](policy-for-many-peers.md), [`import` and `compare`](moving-in.md), [`doctor`](doctor.md) and [the audit trail](audit-trail.md).
