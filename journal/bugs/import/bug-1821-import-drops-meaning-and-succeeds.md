# Bugs 1821, 1822 and 1826: `import` dropped families and authentication, and succeeded

**How it showed.** Junos's `family inet any` and `inet-vpn any` were left out, and so were `authentication-key` and key chains, with exit status 0. A file with only VRFs "had no AS number" (1826).

**The cause.** A note barred the file only if its reason was on a list of seven ([bug 1274](bug-1274-unknown-statements.md)). Any other passed: also peers that were left out, VRFs, `local-as`, weights, originated routes, next-hop-self, GTSM and long-lived graceful restart.

**The fix.** The list is the other way round. Every note bars the file but for nine remarks in `import/note.rs`, so a new note is safe by default. At first three more passed ([bug 1943](bug-1943-inexact-translations-succeed.md)).
`any` gives unicast, and bars the file for its multicast half. A Junos instance bars it once, and only if it has BGP or VPN statements. A file with peers only in instances says so.

**The tests.** `whatever_changes_the_routes_the_peers_or_their_authentication_bars_the_file`, and the others in `tests/exact/meaning.rs`.

**The cost.** More imports fail at first. The operator deletes one line for each decision.
