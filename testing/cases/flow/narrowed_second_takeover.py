#!/usr/bin/env python3
"""narrowing_paced_takeover.py, and then a second node is restarted. By then the peers have waited so long for their ACKs
that their retransmission timeouts are near the two and a half hold times that a moved session is given to be heard."""

import os

os.environ.setdefault("FAULTS", "restart 1,restart 0")
import narrowing_paced_takeover
