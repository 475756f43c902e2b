#!/usr/bin/env python3
"""`history` blames a "withdrawal" for a flap in which the peer withdrew nothing, and our own import policy was the cause.

A customer announces a prefix, and then announces it again with a community that import rejects. The client loses the route.
`show peer` counts no withdrawal from the customer. So the flap's cause must not be `withdrawal`, which sends the operator
to the wrong party. Once the customer announces the first path again, nothing else shows what happened.

CONTROL=1: the customer does withdraw the prefix."""

from user_lib import *

CUSTOMER, CLIENT, PREFIX = "198.18.1.1", "198.19.0.1", "203.0.113.0/24"
POLICY = '\n[[policy.any.term]]\nname = "forged"\nmatch.community = ["65000:1"]\nthen.action = "reject"\n'


def check(lab):
    customer, client, keys = Speaker(CUSTOMER), Speaker(CLIENT), [route(V4, PREFIX)]
    tagged = customer.announcement(keys, attribute(0xC0, 8, struct.pack("!HH", 65000, 1)))
    for data, is_held in ((customer.announcement(keys), True), (customer.withdrawal(keys) if CONTROL else tagged, False), (customer.announcement(keys), True)):
        customer.send(data)
        assert wait_for(lambda is_held=is_held: bool(hop_of(client, PREFIX)) == is_held, 10)
        time.sleep(0.5)
    counted = int(re.search(r"withdrawals +(\d+)", command(lab, "show", "peer", CUSTOMER, lines=0)[1])[1])
    listed = len(re.findall(r"/24  +withdrawal  ", command(lab, "history", PREFIX)[1]))
    return [f"the customer sent {counted} withdrawals, and `history` lists {listed}"] * (listed != counted)


run_lab(check, config(rest=POLICY), seconds=60)
