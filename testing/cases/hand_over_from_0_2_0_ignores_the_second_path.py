#!/usr/bin/env python3
"""Bug 1127's case, with release 0.2.0 as the old cluster, which STRATUS_SECOND_BIN names. That is the upgrade that the changelog prescribes.

All nodes have a `second_address`, and the first path's switch fails at the commit. Both clusters keep all their nodes. The old one is
`released`, the new one stays `following`, the command fails with `cannot reach n2`, and every session times out.

Promises: D8 and U9.
Cause: the command and the new nodes take the old nodes' addresses from the old cluster's status (`Side::refresh`, and `follow` in
upgrade/service/cluster_mode.rs), and 0.2.0 names no second ones there. The command has them in the file of --from, and could add them.
CONTROL=1 lets the switch fail right after the command has ended."""

import importlib
import os
import sys

from upgrade import begin_with

begin_with(os.path.abspath(os.environ.get("STRATUS_SECOND_BIN") or sys.exit(2)))
importlib.import_module("hand_over_ignores_the_second_path")
