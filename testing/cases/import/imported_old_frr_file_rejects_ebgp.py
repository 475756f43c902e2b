#!/usr/bin/env python3
"""A file that begins with `frr version 7.2.1` keeps that release's defaults on FRR 8.4, so eBGP needs no policy.
`import` lists no line, and Stratus neither accepts routes from those peers nor sends them any.

Promises: I2, I3.
Cause: the FRR reader starts with `requires_policy` on, and asks the version only about the first AS.
CONTROL=1 also says `no bgp ebgp-requires-policy`."""

from migration import *

text = "frr version 7.2.1\nfrr defaults traditional\n" + frr()
judge(text if CONTROL else text.replace(" no bgp ebgp-requires-policy\n", ""), [(X, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [B, Y])
