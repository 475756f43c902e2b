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
SITES, ONE_POLICY = "kestrel-sites --signed --nodes 6", "carrier --clients 100 --policies 1 --until cold-start"
# Other reflectors finish this one.
TENTH = "kestrel --nodes 5 --clients 120 --prefixes 110000 --until burst"

# journal/figures-of-0.2.md and journal/where-the-time-goes.md say where each roofline comes from.
TABLES = {
    "main": [
        Row("4M paths in", "kestrel", "load", TIME, 3.5, 0.3, headline="4M paths loaded"),
        Row("table to all clients", "kestrel", "join", TIME, 2.5, 1.4, headline="Table to 1,200 clients"),
        Row("its bytes, over perfect packing", "kestrel", "join", "packing", 1.1),
        Row("skewed burst", "kestrel", "burst", P99, 22, 11, headline="p99 in a burst"),
        Row("even burst", "kestrel", "burst-wide", P99, 22, 11),
        Row("900,000 prefixes withdrawn", "kestrel", "withdraw", TIME, 3.8, 1.7),
        Row("and announced again", "kestrel", "announce", TIME, 2.8, 1),
        Row("a node's memory", "kestrel", "", MEMORY, 500),
        Row("two such flaps", "kestrel-flap", "back-to-back", TIME, 12),
        Row("5 nodes: 4M paths in", FIVE, "load", TIME, 2),
        Row("withdrawn", FIVE, "withdraw", TIME, 3),
        Row("announced", FIVE, "announce", TIME, 2.3),
        Row("skewed burst", FIVE, "burst", P99, 16, 12),
        Row("its processor use", FIVE, "burst", CORES, 12, 7),
        Row("when every client sends routes", "kestrel-talking", "burst", P99, 20, 12),
    ],
    "kill": [
        Row("a node", "kestrel-kill", "burst", FAULT, 100, headline="p99 around a node's death"),
        Row("the leader", "kestrel-kill", "burst-leader", FAULT, 100),
        Row("a node of 5", KILL_FIVE, "burst", FAULT, 100),
        Row("the leader of 5", KILL_FIVE, "burst-leader", FAULT, 100),
        Row("the busiest upstream's node", "kestrel-worst", "burst-source", FAULT, 100),
        Row("the only ingress node", "kestrel-worst", "burst-door", FAULT, 100),
        Row("time added to table transfers", "kestrel-midtable", "transfer", TIME, 3,
            minus=Figure("kestrel-midtable", "transfer-calm", TIME)),
    ],
    "sites": [
        Row("4M paths in", SITES, "load", TIME, 6),
        Row("table to all clients", SITES, "join", TIME, 14, 5.3),
        Row("200 updates a second", SITES, "trickle", P99, 90, 80),
        Row("burst", SITES, "burst", P99, 250, 80, headline="p99 in a burst, in three sites with TCP-MD5"),
        Row("around a site's loss", SITES, "site-lost", FAULT, 450, 130),
        Row("300 clients, stalling threads", "kestrel-stalls --signed", "burst", P99, 400),
        Row("one site, 16 nodes", SIGNED, "burst", P99, 100),
        Row("the same, even", SIGNED, "burst-wide", P99, 200),
        Row("unsigned, a join on 200 Mbit/s", "narrow", "join-in-churn", P99, 200),
    ],
    "bystander": [
        Row("900,000 prefixes withdrawn", "kestrel-bystander", "withdraw", BYSTANDER, 100),
        Row("and announced again", "kestrel-bystander", "announce", BYSTANDER, 100),
        Row("an upstream's session ends", "kestrel-bystander", "reset", BYSTANDER, 100),
        Row("all clients connect", "kestrel-bystander", "join", BYSTANDER, 100),
        Row("an import policy changes", "kestrel-bystander", "reimport", BYSTANDER, 100),
        Row("a peer floods", "kestrel-bystander", "noisy", BYSTANDER, 100),
        Row("a burst beside 5% stalled clients, over one without", "kestrel-slow", "burst-slow", P99,
            over=Figure("kestrel-slow", "burst", P99)),
    ],
    "carrier": [
        Row("cold start", "carrier", "cold-start", "prompt_clients_s", 25),
        Row("burst", "carrier", "burst", P99, 150, headline="p99 in a burst, with 20M paths and 50 policies"),
        Row("burst with a death", "carrier", "death", P99, 500),
        Row("around that death", "carrier", "death", FAULT, 500),
        Row("burst with a return", "carrier", "return", P99, 500),
        Row("around that return", "carrier", "return", FAULT, 500),
        Row("a node's memory", "carrier", "", MEMORY),
        Row("300 policies", "carrier --policies 300 --until burst", "burst", P99, 1000),
        Row("one policy: cold start", ONE_POLICY, "cold-start", "prompt_clients_s", 20),
        Row("a node's memory", ONE_POLICY, "", MEMORY, 1536),
        Row("4,800 clients that all send routes", "many-talkers", "load", TIME, 40),
        Row("a node rejoins beside 1,800 slow clients", "rejoin-in-a-crowd", "restart", "settled_s", 20),
        Row("prompt clients meanwhile", "rejoin-in-a-crowd", "restart", P99, 500),
        Row("a change reaches 1,500 clients that are a table behind", "crowd", "urgent", "behind_p99_ms", 2000),
    ],
    "services": [
        Row("1,200 PEs converge", "services", "connect", TIME, 12, 1.4),
        Row("burst", "services", "burst", P99, 40, 12),
        Row("a PE adds a target of 16,000 routes", "services", "add-target", P99, 50),
        Row("a PE with 100,000 routes fails", "services", "pe-dies", TIME, 1.5),
        Row("EVPN mass withdrawal beside bulk", "services", "mass-withdraw", BYSTANDER, 100),
        Row("a node's memory", "services", "", MEMORY, 1638),
        Row("around a node's death", "services-kill", "burst", FAULT, 200),
        Row("and the leader's", "services-kill", "burst-leader", FAULT, 200),
        Row("5,000 PEs with 10M routes converge", "services-large", "connect", TIME, 60),
        Row("their burst", "services-large", "burst", P99, 250),
        Row("a node's memory", "services-large", "", MEMORY),
    ],
    "scale": [
        Row("20,000 hosts connect", "data-centre", "connect", TIME, 30),
        Row("churn and reconnections", "data-centre", "churn", P99, 250),
        Row("around a node's death", "data-centre", "death", FAULT, 500),
        Row("a node's memory", "data-centre", "", MEMORY),
        Row("load with 300 policies, over one", "many-policies", "load", TIME, 2,
            over=Figure("many-policies --policies 1 --until load", "load", TIME)),
        Row("their burst", "many-policies", "burst", P99, 250),
    ],
    "operations": [
        Row("upgrade: longest pause", "kestrel-upgrade", "upgrade", PAUSE, 1),
        Row("its rollback", "kestrel-upgrade", "back", PAUSE, 1),
        Row("rolling restart: longest pause", "kestrel-rolling", "rolling", PAUSE, 0.25),
        Row("a 16th node is added", "kestrel-grow", "grow", P99, 100),
        Row("sessions that move", "kestrel-grow", "grow", MOVED, 12.5),
        Row("it is removed", "kestrel-grow", "shrink", P99, 100),
        Row("BFD at 3 × 100 ms: 100,000 routes replaced", "next-hop-large", "bfd", TIME, 1, 0.3),
        Row("one ROA of 1M changes", "rpki", "one-roa", P99, 200),
        Row("other routes, while half of the ROAs flap", "rpki", "swing", BYSTANDER, 100),
        Row("16 idle nodes", "kestrel-overload --until idle", "idle", CORES, 0.8),
    ],
    # These are shown only beside other reflectors.
    "tenth": [
        Row("load", TENTH, "load", TIME, headline="A tenth of the size: paths loaded"),
        Row("join", TENTH, "join", TIME, headline="A tenth: table to all clients"),
        Row("burst", TENTH, "burst", P99, headline="A tenth: p99 in a burst"),
    ],
}
ROWS = [row for rows in TABLES.values() for row in rows]

# The last release. The upgrade begins with it.
UPGRADE, UPGRADE_FROM = "kestrel-upgrade", "1a59e251"
# Earlier versions, and their commits.
FIRST = "first version"
EARLIER = {"4833e38c": "4833e38c", FIRST: "a37f003"}
# The first version fails the present lab's check for needless withdrawals, so this commit's lab drives it.
FIRST_LAB = "f675947c"
# Other reflectors. They never finish the reference load, so they run that only once.
OTHERS = ["frr", "bird"]
# What takes turns with this version.
COMPARED = {"kestrel": [*EARLIER, "limit", *OTHERS], TENTH: OTHERS}
