"""What `make bench` measures, and the target of each figure."""

from dataclasses import dataclass
from typing import NamedTuple


class Figure(NamedTuple):
    """A number in the lab's report. The scenario includes its options, and a whole run has no phase."""

    scenario: str
    phase: str
    field: str


@dataclass(frozen=True)
class Row:
    """A line of a table. Targets and rooflines are upper and lower bounds, in the figure's unit."""

    what: str
    scenario: str
    phase: str
    field: str
    target: float | None = None
    roofline: float | None = None
    # A figure of the same seed that is subtracted from this one, or divides it.
    minus: Figure | None = None
    over: Figure | None = None
    # The row's name in the README, if it is shown there.
    headline: str = ""

    def figures(self) -> list[Figure]:
        return [Figure(self.scenario, self.phase, self.field), *filter(None, [self.minus, self.over])]


TIME, P99, FAULT, BYSTANDER = "converged_s", "p99_ms", "fault_p99_ms", "bystander_p99_ms"
PAUSE, MOVED, CORES, MEMORY = "longest_pause_s", "sessions_moved_percent", "busy_cores", "peak_mib"
SIGNED, FIVE, KILL_FIVE = "kestrel --signed", "kestrel --nodes 5", "kestrel-kill --nodes 5"

# journal/figures-of-0.2.md says where each roofline comes from.
TABLES = {
    "main": [
        Row("4M paths in", "kestrel", "load", TIME, 4, headline="4M paths loaded"),
        Row("full table to all clients", "kestrel", "join", TIME, 2.5, headline="Full table to all clients"),
        Row("its bytes, over perfect packing", "kestrel", "join", "packing", 1.1),
        Row("skewed burst, p99", "kestrel", "burst", P99, 22, 11, headline="p99 in a burst"),
        Row("even burst, p99", "kestrel", "burst-wide", P99, 22, 11),
        Row("900,000 prefixes withdrawn", "kestrel", "withdraw", TIME, 3.5, 1.6,
            headline="900,000 prefixes withdrawn"),
        Row("and announced again", "kestrel", "announce", TIME, 2.8, 1),
        Row("a node's peak memory", "kestrel", "", MEMORY, 500),
        Row("two such flaps, back to back", "kestrel-flap", "back-to-back", TIME, 12),
        Row("skewed burst on 5 nodes, p99", FIVE, "burst", P99, 16, 12),
        Row("its processor use, all nodes", FIVE, "burst", CORES, 12, 7),
        Row("the same when every client sends routes, p99", "kestrel-talking", "burst", P99, 20, 12),
        Row("that p99 after faults, over before", "kestrel-talking", "burst-after-faults", P99, 1.25,
            over=Figure("kestrel-talking", "burst", P99)),
    ],
    "kill": [
        Row("a node", "kestrel-kill", "burst", FAULT, 100, headline="p99 around a node's death"),
        Row("the leader", "kestrel-kill", "burst-leader", FAULT, 100),
        Row("a node of 5", KILL_FIVE, "burst", FAULT, 100),
        Row("the leader of 5", KILL_FIVE, "burst-leader", FAULT, 100),
        Row("the node with the busiest upstream", "kestrel-worst", "burst-source", FAULT, 150),
        Row("the node with the only ingress address", "kestrel-worst", "burst-door", FAULT, 150),
        Row("a node during table transfers: time added", "kestrel-midtable", "transfer", TIME, 3,
            minus=Figure("kestrel-midtable", "transfer-calm", TIME)),
        Row("a node that receives 80 full tables over 40 s: all in", "eighty-feeds", "transfer", TIME),
    ],
    "sites": [
        Row("three sites: 4M paths in", "kestrel-sites", "load", TIME, 10),
        Row("200 updates a second, p99", "kestrel-sites", "trickle", P99, 120, 90),
        Row("skewed burst, p99", "kestrel-sites", "burst", P99, 250, 90,
            headline="p99 in a burst, three sites 20 ms apart"),
        Row("p99 around the loss of a site", "kestrel-sites", "site-lost", FAULT, 600),
        Row("TCP-MD5: full table to all clients", SIGNED, "join", TIME, 15),
        Row("skewed burst, p99", SIGNED, "burst", P99, 100, headline="p99 in a burst, TCP-MD5 on every session"),
        Row("even burst, p99", SIGNED, "burst-wide", P99, 100, headline="The same, spread evenly over all prefixes"),
    ],
    "bystander": [
        Row("900,000 prefixes withdrawn", "kestrel-bystander", "withdraw", BYSTANDER, 100),
        Row("and announced again", "kestrel-bystander", "announce", BYSTANDER, 100),
        Row("an upstream's session ends", "kestrel-bystander", "reset", BYSTANDER, 100),
        Row("all clients connect", "kestrel-bystander", "join", BYSTANDER, 100),
        Row("an import policy changes", "kestrel-bystander", "reimport", BYSTANDER, 100),
        Row("a peer floods", "kestrel-bystander", "noisy", BYSTANDER, 100),
        Row("5% of clients stall: a burst's p99, over that without them", "kestrel-slow", "burst-slow", P99,
            over=Figure("kestrel-slow", "burst", P99)),
        Row("a node's peak memory with them", "kestrel-slow", "", MEMORY),
    ],
    "operations": [
        Row("upgrade: a session's longest pause", "kestrel-upgrade", "upgrade", PAUSE, 1,
            headline="Longest pause in an upgrade"),
        Row("its rollback", "kestrel-upgrade", "back", PAUSE, 1),
        Row("rolling restart: longest pause", "kestrel-rolling", "rolling", PAUSE, 0.25),
        Row("a 16th node is added, p99", "kestrel-grow", "grow", P99, 100),
        Row("sessions that move", "kestrel-grow", "grow", MOVED, 12.5),
        Row("it is removed, p99", "kestrel-grow", "shrink", P99, 100),
        Row("sessions that move", "kestrel-grow", "shrink", MOVED, 12.5),
        Row("BFD at 3 × 100 ms: a dead PE's 100,000 routes replaced", "next-hop-large", "bfd", TIME, 1, 0.3),
        Row("one ROA of 1M changes a best path, p99", "rpki", "one-roa", P99, 200),
        Row("half of the ROAs vanish and return: other routes' p99", "rpki", "swing", BYSTANDER, 100),
        Row("16 idle nodes together", "kestrel-overload --until idle", "idle", CORES, 0.8),
    ],
    "services": [
        Row("1,200 PEs connect and converge", "services", "connect", TIME, 15),
        Row("burst, p99", "services", "burst", P99, 40),
        Row("a PE adds a route target of 16,000 routes, p99", "services", "add-target", P99, 50),
        Row("and drops it", "services", "drop-target", P99, 50),
        Row("a PE with 100,000 routes goes down", "services", "pe-dies", TIME, 1.5),
        Row("EVPN types 1 and 4 and flowspec behind bulk, p99", "services", "mass-withdraw", BYSTANDER, 100),
        Row("a node's peak memory", "services", "", MEMORY, 2048),
        Row("p99 around a node's death", "services-kill", "burst", FAULT, 200),
        Row("and the leader's", "services-kill", "burst-leader", FAULT, 200),
        Row("5,000 PEs with 10M routes converge", "services-large", "connect", TIME, 60),
        Row("their burst, p99", "services-large", "burst", P99, 250),
        Row("a node's peak memory", "services-large", "", MEMORY),
    ],
    "scale": [
        Row("20,000 hosts connect", "data-centre", "connect", TIME, 30),
        Row("churn and reconnections, p99", "data-centre", "churn", P99, 250),
        Row("p99 around a node's death", "data-centre", "death", FAULT, 500),
        Row("a node's peak memory", "data-centre", "", MEMORY),
        Row("load with 300 export policies, over that with one", "many-policies", "load", TIME, 2,
            over=Figure("many-policies --policies 1 --until load", "load", TIME)),
        Row("their burst, p99", "many-policies", "burst", P99, 250),
        Row("Internet plane: cold start", "carrier", "cold-start", "prompt_clients_s", 60),
        Row("burst, p99", "carrier", "burst", P99, 250),
        Row("p99 around a node's death", "carrier", "death", FAULT, 200),
        Row("p99 during its return", "carrier", "return", P99, 200),
        Row("5,000 clients, 250,000 updates a second, p99", "beyond --nodes 5", "burst", P99),
        Row("the same, even", "beyond --nodes 5", "burst-wide", P99),
    ],
}
ROWS = [row for rows in TABLES.values() for row in rows]

# Earlier versions, and their commits.
EARLIER = {"0.1": "f675947c", "first version": "a37f003"}
# The upgrade begins with this commit, whose protocol between nodes differs from ours.
UPGRADE, UPGRADE_FROM = "kestrel-upgrade", "9fa34cec"
# Other reflectors, which run once and never finish.
OTHERS = ["frr", "bird"]
# What takes turns with this version.
COMPARED = {"kestrel": [*EARLIER, "limit", *OTHERS], "kestrel-kill": [*EARLIER]}
