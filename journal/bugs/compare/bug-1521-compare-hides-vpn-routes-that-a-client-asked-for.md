# Bug 1521: `compare` hid VPN routes that a client had asked for

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** It passed although export policy rejected such a route.

**The cause.** The first fix of bug 1493 skipped every VPN route that only the other sends.

**The fix.** That is undone. A difference is skipped only if the explanation says that the client has not asked for the route.

**The test.** The case `compare_hides_vpn_routes_that_a_client_asked_for.py`.

**The cost.** One request for each such route.
