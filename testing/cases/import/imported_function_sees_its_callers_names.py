#!/usr/bin/env python3
"""A BIRD function reads the constant `pref`, and its caller has a parameter of that name. After `import` it reads the parameter,
so routes get LOCAL_PREF 200 in place of 50. With the argument `late`, a function is passed the communities, deletes them, and
tests what it was passed: after `import` it tests what is left. With `block`, a variable of a block that hides a constant is taken for the constant.
No line is listed.

Promises: I2, I3.
Cause: `Scope::call` in the BIRD reader clones the caller's scope, and passes arguments as text.
CONTROL=1 renames the parameter or variable, or deletes other communities."""

from migration import *

if sys.argv[1:] == ["late"]:
    FUNCTIONS = f"function f(clist got) {{ bgp_community.delete([({1 + CONTROL}, *)]); if (1, 1) ~ got then bgp_local_pref = 5; }}"
    CALL = "f(bgp_community)"
elif sys.argv[1:] == ["block"]:
    NAME, CALL = "raised" if CONTROL else "pref", "f()"
    FUNCTIONS = f"define pref = 50; function f() {{ if net.len = 24 then {{ int {NAME} = 200; bgp_local_pref = {NAME}; }} }}"
else:
    NAME, CALL = "raised" if CONTROL else "pref", "f(200)"
    FUNCTIONS = f"""define pref = 50;
function usual() {{ bgp_local_pref = pref; }}
function f(int {NAME}) {{ if (1, 2) ~ bgp_community then bgp_local_pref = {NAME}; else usual(); }}"""
judge(bird(FUNCTIONS, f"ipv4 {{ import filter {{ {CALL}; accept; }}; export all; }};"), [(A, "16.0.0.0/24", {"communities": ["1:1"]})], [B])
