#!/usr/bin/env python3
"""The cases of bugs 991 and 1201, with release 0.2.0 as the cluster to go back to, which STRATUS_SECOND_BIN names.

While the BGP-LS feed is absent, the new release's `upgrade run` goes back with no warning, and the costs of the first hand-over return:
the client is sent the exit at cost 100, not that at 20. With HOW=back the released cluster has lost its RPKI cache instead, and a hijack
that was rejected is reflected.

Promises: U7 ("Learned costs do not move, so the BGP-LS feed must be up"), K11 and K1.
Cause: both fixes have the silent cluster say that its facts are not current, which 0.2.0 does not do. `awaited` (handover/src/facts.rs)
takes its silence for yes. It could ask whether the speaking cluster's feed is up, or compare the two clusters' facts.
CONTROL=1: the feed, or the cache, stays."""

import importlib
import os
import sys

from upgrade import begin_with

begin_with(os.path.abspath(os.environ.get("STRATUS_SECOND_BIN") or sys.exit(2)))
CASE = "hand_over_revives_old_roas" if os.environ.get("HOW") == "back" else "going_back_revives_old_igp_costs"
importlib.import_module(CASE)
