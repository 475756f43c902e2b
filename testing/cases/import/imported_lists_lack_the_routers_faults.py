#!/usr/bin/env python3
"""Some lists do not mean on the old reflector what they say. Stratus follows the text, and `import` lists no line. The argument names one:

  overlap     BIRD 2.0.12 misses members of a set whose items overlap.
  repetition  With glibc, FRR's `^([0-9]+_){2,}` also matches a path of one AS.
  targets     FRR misses a list of two route targets if a map has just added the lower one.
  underscore  FRR expands `_` inside brackets too.

Promises: I2, I3.
Cause: the readers do not look for these forms.
CONTROL=1 writes or sends the same in a form that the router gets right."""

from migration import *

ROW = sys.argv[1] if sys.argv[1:] else "overlap"
OTHER = (A, "17.0.0.0/24", {})
if ROW == "overlap":
    FILTER = f"bgp_large_community.delete([(65000, 1, 7), (1, *, *){'' if CONTROL else ', (1, 1, 1)'}]); accept;"
    judge(bird(clients=f"ipv4 {{ import filter {{ {FILTER} }}; export all; }};"), [(A, "16.0.0.0/24", {"large": ["1:2:3"]})], [B])
if ROW == "targets":
    MAPS = "bgp extcommunity-list standard L seq 5 permit rt 1:1 rt 1:2\nroute-map IN permit 10\n set extcommunity rt 1:{}\n on-match next\nexit\n"
    MAPS += "route-map IN deny 20\n match extcommunity L\nexit\nroute-map IN permit 30\nexit"
    judge(frr(f"  neighbor {X} route-map IN in", MAPS.format(1 + CONTROL)), [(X, "16.0.0.0/24", {"targets": [f"1:{2 - CONTROL}"]}), OTHER], [B])
EXPRESSION = {"repetition": ("^([0-9]+_){2,}", "^[0-9]+_[0-9]+_"), "underscore": ("^[^_]+$", "^[^ ]+$")}[ROW][CONTROL]
LIST = f"bgp as-path access-list L seq 5 deny {EXPRESSION}\nbgp as-path access-list L seq 10 permit .*"
judge(frr(f"  neighbor {X} filter-list L in", LIST), [(X, "16.0.0.0/24", {}), (X, "16.0.1.0/24", {"path": [7]}), OTHER], [B])
