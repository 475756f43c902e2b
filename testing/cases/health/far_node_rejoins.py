#!/usr/bin/env python3
"""One node of three is 50 ms away each way, a peer changes 120,000 routes a second, and the nodes restart in turn.
The cluster must settle within a minute of each restart. This is a probe of the audit, and needs Go."""

import os

os.execv("testing/audit/run", ["run", "-cubic", "move: so does a node that is far"])
