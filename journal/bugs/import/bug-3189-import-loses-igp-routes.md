# Bug 3189: `import` does not list the IGP's and static routes that the old reflector announced

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** The cluster's clients lacked BIRD's OSPF and kernel routes, and a Junos static default.

**The cause.** By reading: Those protocols count as having nothing to do with BGP.

**What is left.** No fix has been tried. The proposal: List every source of routes that an export chain may accept.

**The test.** `imported_bird_loses_its_igp_routes.py`, which is expected to fail.
