#!/usr/bin/env python3
"""BIRD drops prefixes in 127.0.0.0/8 and 0.0.0.0/8 whatever its filters say, so its files need not name them.
`import` neither keeps that default nor lists it, and Stratus sends them to every client.

Promises: I2, I3.
Cause: the BIRD reader has no counterpart of the FRR reader's implicit terms.
CONTROL=1 announces ordinary prefixes."""

from migration import *

routes = [(X, it, {}) for it in (("16.0.0.0/8", "18.1.0.0/16") if CONTROL else ("127.0.0.0/8", "0.1.0.0/16"))]
judge(bird(), [*routes, (A, "17.0.0.0/24", {})], [B])
