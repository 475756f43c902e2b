"""The moves and the words. See journal/layout.md."""

from typing import NamedTuple

# The last commit with the old names.
LAST_OLD_COMMIT = "d59bd05d"

# For each crate, old module -> new module. The longest match wins.
MOVES = {
    "node": {
        "steering": "ingress",
        "steering/announcer": "ingress/anycast",
        "steering/door": "ingress/vip",
        "sessions/slot": "sessions/partition",
        "senders": "restart/senders",
        "pacing": "flow/pacing",
        "copying": "flow/copying",
        "holds": "flow/ack_pause",
        "deciding/holds": "flow/pause_schedule",
        "deciding/export_rate": "flow/export_rate",
        "bus/messages": "messages",
        "changes": "messages/changes",
        "copy_message": "messages/copy_message",
        "early_end": "messages/early_end",
        "encoded_order": "messages/encoded_order",
        "feed": "messages/feed",
        "stream": "messages/stream",
    },
    "cluster": {
        "health": "faults",
        "safety/admission": "membership/admission",
        "safety/bootstrap": "membership/bootstrap",
        "safety/challenge": "membership/challenge",
        "safety/formation": "membership/formation",
        "safety/disk": "storage/disk",
        "safety/old_formats": "storage/old_formats",
        "safety/record": "storage/record",
        "safety/secrets": "storage/secrets",
        "safety/voters": "storage/voters",
        "safety/lease": "raft/lease",
        "safety/log": "raft/log",
        "safety/state": "raft/state",
        "safety/model": "model",
        "speed/audience": "raft/audience",
        "speed/detector": "health",
        "speed/election": "election",
        "speed/placement": "placement",
    },
    "rib": {"select": "decision", "decision": "selection"},
}
# Files that the above does not place.
FILES = {
    "crates/node/src/bus/messages.rs": "crates/node/src/messages/mod.rs",
    "crates/rib/proptest-regressions/select/tests/model.txt": "crates/rib/proptest-regressions/decision/tests/model.txt",
}
DELETED = ["crates/cluster/src/safety/mod.rs", "crates/cluster/src/speed/mod.rs"]
# Their items leave the parent that could see them.
WIDENED = ["crates/node/src/flow/pause_schedule.rs", "crates/node/src/flow/export_rate.rs"]


def folder(summary: str, modules: str) -> str:
    return f"//! {summary}\n\n" + "".join(f"pub(crate) mod {name};\n" for name in modules.split())


CREATED = {
    "crates/node/src/flow/mod.rs": folder(
        "Flow control: how much work may be in flight, and when input is not acknowledged.",
        "ack_pause copying export_rate pacing pause_schedule",
    ),
    "crates/node/src/restart/mod.rs": folder(
        "What the stages share of the deferral of End-of-RIB (RFC 4724 section 4.1).", "senders"
    ),
    "crates/cluster/src/membership/mod.rs": folder(
        "Which nodes belong to the cluster, and how a generation of it begins.",
        "admission bootstrap challenge formation",
    ),
    "crates/cluster/src/raft/mod.rs": folder(
        "The log, the replicated state and leases. None depends on a failure detector being right (I3).",
        "audience lease log state",
    ),
    "crates/cluster/src/storage/mod.rs": folder(
        "What each node keeps on its disk, and whose disks count.", "disk record secrets voters"
    ).replace("disk;\n", "disk;\nmod old_formats;\n"),
}

MESSAGES = ["changes", "copy_message", "early_end", "encoded_order", "feed", "stream"]
# For each file by its new name: old text -> new text, after the moves.
MOVE_EDITS = {
    "crates/node/src/lib.rs": {
        "mod exporting;\n": "mod exporting;\nmod flow;\nmod messages;\nmod restart;\n",
        "`steering`": "`ingress`",
    },
    "crates/node/src/bus/mod.rs": {"use messages::": "use crate::messages::"},
    "crates/node/src/messages/mod.rs": {
        "comes back.\n\n": "comes back.\n\n" + "".join(f"pub(crate) mod {it};\n" for it in MESSAGES) + "\n"
    },
    "crates/node/src/ingress/mod.rs": {"The `door`": "The `vip` module", "the `announcer`": "`anycast`"},
    "crates/cluster/src/leader/monitor.rs": {"detector::verdict": "health::verdict"},
    "crates/cluster/src/storage/secrets.rs": {"pub(super) value": "pub(crate) value"},
    "crates/cluster/src/storage/record.rs": {"pub(super) record": "pub(crate) record", "pub(super) fn of": "pub(crate) fn of"},
    "crates/node/src/ingress/vip/tests.rs": {"Threads, messages::ToSteering};": "Threads};\n    use crate::messages::ToSteering;"},
    "crates/rib/src/lib.rs": {"`select`": "`decision`"},
    "crates/cluster/src/lib.rs": {
        "mod safety;\n": "mod membership;\n#[cfg(test)]\nmod model;\nmod raft;\nmod storage;\n",
        "mod speed;\n": "mod election;\nmod health;\nmod placement;\n",
        "`speed` decides what to propose and when: the failure detector, elections and placement.": (
            "`health` (the failure detector), `election` and `placement` decide what to propose and when.\n"
            "//!   A wrong guess there costs time or a move, and never a promise."
        ),
        "`safety` is what the promises rest on: the Raft log, the replicated state, leases, and the\n"
        "//!   forming of a generation.": (
            "`membership`, `raft` and `storage` are what the promises rest on: the forming of a generation;\n"
            "//!   the log, the replicated state and leases; and the disk."
        ),
        "`change`, `health`,": "`change`, `faults`,",
    },
}


class Word(NamedTuple):
    """A word, alone or as part of a name, in the files whose path after the moves matches `scope`."""

    scope: str
    old: str
    new: str
    # In comments. None leaves them alone.
    prose: str | None


class Name(NamedTuple):
    """A whole name, which overrides the words. `before` and `after` match the code around it."""

    scope: str
    old: str
    new: str
    before: str = ""
    after: str = ""


ALL = ""
# The lab and the rig see the product as users do, and keep the names of its keys.
VIPS = "(?!testing/(lab|rig)/)"
NODE = "crates/node/src/"
INGRESS = NODE + "ingress/"
PARTITION = NODE + "sessions/partition/"
UPGRADE = "crates/stratus/src/upgrade/"
# Their comments mean the node at which a packet enters.
FORWARDERS = (
    NODE + r"(directory|segments|messages/feed|ingress/(relay|vip/(admission|redials))|sessions/partition/transmit"
    r"|sessions/session/(detour|handshake|transport))|crates/wire/src/bundle"
)
VIP_PORT = INGRESS + r"(mod|paths|bfd/mod|vip/tests)\.rs"
DATA_PATHS = (
    NODE + r"(ingress/|messages/mod|observe/|sessions/(mod|outlet|session/(detour|mod|transport)))"
    r"|testing/sim/src/(network/|script/stories/|world)"
)
FACTS = (
    r"crates/rib/|crates/node/src/"
    r"|crates/stratus/src/(outside|api/(bmp|configuration|routes|mod|metrics))"
)
READ_INDEX = (
    r"crates/cluster/(src/(api|lib|member/)|tests/)"
    r"|crates/node/src/(sessions|messages|worker)/|crates/stratus/src/handle"
)
CONFIRMATION = r"crates/rib/|crates/node/src/deciding/"
PACING = (
    NODE + r"(messages/|flow/|deciding/(?!deferral)|exporting/|sessions/feeder|sessions/partition/(mod|pacing)"
    r"|sessions/session/(backlog|progress|routes|window_tests))"
)
WATERMARK = r"crates/node/|crates/rib/(examples|src/(export|limits))"
NIC = r"crates/(node|stratus|cluster|wire)/|testing/(sim|rig)/"
ADJ_RIB_OUT = (
    r"crates/rib/(examples|tests|src/(export/|lib|inspect/|loc_rib/tests/|decision/tests/gaps/(?!mod)))"
    r"|crates/node/src/(change_tests/world|exporting/|messages/(mod|stream)|upgrade/|worker/|replication/tests"
    r"|sessions/(?!journal/followers|partition/hold_down))"
)
ACK_PAUSE = NODE + r"(flow/(ack_pause|pause_schedule)|messages/feed|deciding/(mod|patience|decider/(mod|tests)))"
PINNED_VIEWS = NODE + r"(messages|exporting|sessions)/"
CLUSTER_MODE = r"crates/(cluster|control|node|stratus/(?!src/upgrade/command))"
HASH_BUCKETS = "crates/rib/src/loc_rib/(former_homes|replacements)"
PREFERRED = r"crates/cluster/|crates/node/src/(view|ingress/)"

WORDS = [
    Word(FORWARDERS, "door", "vip", "ingress node"),
    Word(FORWARDERS, "doors", "vips", "ingress nodes"),
    Word(VIPS, "door", "vip", "VIP"),
    Word(VIPS, "doors", "vips", "VIPs"),
    Word(DATA_PATHS, "way", "way", "path"),
    Word(DATA_PATHS, "ways", "data_paths", "paths"),
    Word(PREFERRED, "home", "preferred_node", "preferred node"),
    Word(PREFERRED, "homes", "preferred_nodes", "preferred nodes"),
    Word(HASH_BUCKETS, "bucket", "cell", "cell"),
    Word(HASH_BUCKETS, "buckets", "cells", "cells"),
    Word("crates/rib/", "home", "bucket", "bucket"),
    Word("crates/rib/", "homes", "buckets", "buckets"),
    Word(FACTS, "facts", "roas_and_costs", "ROAs and costs"),
    Word(FACTS, "fact", "roa_and_cost", None),
    Word(PARTITION + "(?!resets|outgoing)", "duty", "role", "role"),
    Word(CLUSTER_MODE, "duty", "cluster_mode", "cluster mode"),
    Word(READ_INDEX, "proof", "read_index", "read index"),
    Word(READ_INDEX, "proofs", "read_indexes", "read indexes"),
    Word(CONFIRMATION, "proof", "confirmation", "confirmation"),
    Word(CONFIRMATION, "proofs", "confirmations", "confirmations"),
    Word(PACING, "marker", "pacing_token", "pacing token"),
    Word(PACING, "markers", "pacing_tokens", "pacing tokens"),
    Word(WATERMARK, "floor", "low_watermark", "low watermark"),
    Word(WATERMARK, "floors", "low_watermarks", "low watermarks"),
    Word(NIC, "narrow_card", "slow_nic", "slow NIC"),
    Word(NIC, "narrow_cards", "slow_nics", "slow NICs"),
    Word(NIC, "card", "nic", "NIC"),
    Word(NIC, "cards", "nics", "NICs"),
    Word("crates/cluster/src/links/credit", "detour", "added_rtt", "RTT increase"),
    Word(NODE, "detour", "relay", "relay"),
    Word(NODE, "detours", "relays", "relays"),
    Word("crates/(node|stratus)/", "detoured", "relayed", "relayed"),
    Word(ACK_PAUSE, "hold", "hold", "ACK pause"),
    Word(ACK_PAUSE, "holds", "holds", "ACK pauses"),
    Word(PINNED_VIEWS, "holdings", "pinned_views", None),
    Word(NODE + "deciding/", "holdings", "shard_set", None),
    Word("crates/rib/", "hastened", "overdue", "overdue"),
    Word("crates/cluster/", "founding", "bootstrapping", "bootstrapping"),
    Word("crates/cluster/", "founded", "bootstrapped", "bootstrapped"),
    Word("crates/cluster/", "founds", "bootstraps", "bootstraps"),
    Word("crates/cluster/", "founder", "bootstrap_node", "bootstrap node"),
    Word("crates/cluster/", "founders", "bootstrap_nodes", "bootstrap nodes"),
    Word(INGRESS, "on_trial", "in_failover", "in a failover"),
    Word(INGRESS + "|" + NODE + "segments", "trial", "failover", "failover"),
    Word(INGRESS, "trials", "failovers", "failovers"),
    Word(INGRESS, "amends", "backoff_decay", None),
    Word(INGRESS, "plea", "urgency", None),
    Word(INGRESS, "accuser", "ingress_monitor", None),
]

NAMES = [
    Name(ALL, "floor_char_boundary", "floor_char_boundary"),
    # In `node`, this is no address, but what answers for them.
    Name(NODE, "Door", "VipPort"),
    Name(NODE, "door", "vip_port", after=r"\("),
    Name(VIP_PORT, "door", "vip_port"),
    Name(DATA_PATHS, "Way", "DataPath"),
    Name(DATA_PATHS, "way", "data_path"),
    Name(DATA_PATHS, "is_new_way", "is_new_data_path"),
    Name(ALL, "BrokenWay", "BrokenDataPath"),
    Name(ALL, "broken_ways", "broken_data_paths"),
    Name(ALL, "break_ways", "break_data_paths"),
    Name(NODE, "handle_ways", "handle_data_paths"),
    # The events' facts are the state of the cluster.
    Name(ALL, "write_facts", "write_facts"),
    Name("crates/stratus/src/api/mod", "Facts", "Facts"),
    # The hand-over's format keeps its names.
    Name(ALL, "facts", "facts", before="handover::"),
    Name(ALL, "Marker", "Marker", before="stale_family::"),
    Name(UPGRADE, "Duty", "Duty", before="handover::"),
    Name(UPGRADE, "duty", "duty", after=r"\(|: duty"),
    Name(UPGRADE, "wanted_facts", "wanted_roas_and_costs"),
    Name(PARTITION, "Duty", "ClusterMode", before="cluster::"),
    Name(PARTITION, "duty", "cluster_mode", before=r"map\s*\."),
    Name(PARTITION, "follow_duty", "follow_cluster_mode"),
    Name(PARTITION + "(?!outgoing)", "Duty", "ReplicaRole"),
    Name(NODE + "sessions/session/tests", "Marker", "PacingToken"),
    Name(NODE, "take_marker", "take_pacing_token"),
    Name(NODE + r"sessions/(journal/|session/(membership_tests|reader|stale))", "Marker", "EndMarker"),
    # The TCP budget keeps its names.
    Name(ALL, "handle_card", "handle_card", before=r"budget\)?\s*\."),
    Name(ACK_PAUSE, "Holds", "AckPauses"),
    Name(ACK_PAUSE, "holds", "ack_pauses"),
    Name(ACK_PAUSE, "Hold", "AckPause"),
    Name(ACK_PAUSE, "hold", "pause"),
    Name(NODE, "handle_hold", "handle_ack_pause"),
    Name(NODE, "take_hold_count", "take_ack_pause_count"),
    Name(NODE + "deciding/", "Holding", "HeldShard"),
    Name(ADJ_RIB_OUT, "old_holds", "old_adj_rib_out"),
    Name(ADJ_RIB_OUT, "Holds", "AdjRibOut"),
    Name(ADJ_RIB_OUT, "TableHolds", "TableAdjRibOut"),
    Name(ADJ_RIB_OUT, "holds", "adj_rib_out", after=r"(?!\()|\((&self)?\)"),
    Name("crates/stratus/src/(main|run|rivals)", "rivals", "split_brain"),
    Name("crates/cluster/", "Proof", "PendingRead"),
    # A field of a line of the log.
    Name("crates/cluster/src/member/mod", "founders", "founders", after=" = genesis"),
    Name("crates/cluster/", "RIVAL", "SPLIT_BRAIN"),
    Name("crates/cluster/", "allows_rivals", "allows_split_brain"),
    Name("crates/cluster/", "is_on_trial", "is_in_failover"),
]

# Phrases of comments, before the words. Those that map to themselves use a word in its ordinary sense.
PHRASES = [
    (ALL, r"next door|\bbug-[\w-]+", r"\g<0>"),
    (ALL, r"door \(VIP or ECMP next hop\)", "VIP or ECMP next hop"),
    (ALL, r"\*door\* \(a VIP or ECMP next hop\)", "VIP or ECMP next hop"),
    (INGRESS, r"The \*door\*: this", "This"),
    (INGRESS, r"another node's door would", "another node would"),
    (INGRESS, r"A door that knows", "A node that knows"),
    (NIC, r"network card", "NIC"),
    (NIC, r"cards are narrow", "NICs are slow"),
    ("crates/rib/src/decision/|" + NODE + "deciding/barrier", r"\ba hold\b(?![- ](time|down))", "an ACK pause"),
    (
        DATA_PATHS,
        (r"\b([Oo]n (its|their|the|our)|[Uu]nder|g[ia]ve[sn]?|giving|ma[kd]es?|making|[Bb]y( a)?|other|another|either"
        r"|[Ee]ach|both|any|half|that|this|same|whichever|long|f(ou|i)nds? (its|their)|in (the|no|every)|all the) ways?\b"
        r"|\bone way\b|\bways? (in|out|round)\b|\bway to (?!a |an |the |its |peers|them|each )"),
        r"\g<0>",
    ),
    (PREFERRED, r"\bis at home\b", "is on its preferred node"),
    (PREFERRED, r"\bAway from home\b", "Elsewhere"),
    (PREFERRED, r"\bhome node\b", "preferred node"),
    (PREFERRED, r"\bat home\b", "on its preferred node"),
    (READ_INDEX, r"\b([Pp]roof (that|of)|no proof)\b", r"\g<0>"),
    (CONFIRMATION, r"\bno proof\b", r"\g<0>"),
    (FACTS, r"\bFacts from outside\b", "The data from outside"),
    (FACTS, r"\bfacts from outside\b", "ROAs and costs"),
    (ACK_PAUSE, r"(?<!\b[Aa] )(?<!\b[Tt]he )(?<!\bevery )(?<!\b[Nn]o )(?<!\bits )(?<!\bmany )(?<!\bso that )\bholds?\b", r"\g<0>"),
    (ACK_PAUSE, r"\bHolds (?!:)", r"\g<0>"),
    ("crates/cluster/", r"\b([Tt]o|may|could|should|ids|voters) found\b", r"\1 bootstrap"),
    ("crates/cluster/", r"\bat the founding\b", "at the bootstrap"),
    ("crates/rib/", r"\bclosing pass", "catch-up walk"),
]

# For each file after the moves: old text -> new text, before the words.
WORD_EDITS = {
    "crates/node/src/ingress/bfd/mod.rs": {"|(door, _)| door.is_ipv6()": "|(vip, _)| vip.is_ipv6()"},
}

# Fields, variants and types whose old names are in TOML or JSON: scope, how the new line begins, old name.
SERIALIZED = [
    ("crates/cluster/src/settings", "pub(crate) bootstrapped:", "founded"),
    ("crates/config/src/file/mod", "pub(crate) vips:", "doors"),
    ("crates/control/src/nodes", "pub cluster_mode:", "duty"),
    ("crates/control/src/nodes", "pub vips:", "doors"),
    (NODE + "observe/reports", "pub relayed_sessions:", "detoured_sessions"),
    (NODE + "observe/reports", "pub broken_data_paths:", "broken_ways"),
    (NODE + "observe/reports", "pub struct BrokenDataPath", "BrokenWay"),
]
