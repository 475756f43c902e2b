# Bug 1072: a valid flowspec rule reset FRR

Open under default settings. The operator has a remedy.

**Who found it.** A tester with real routers.

**How it showed.** A customer's rule with eight ports, or with an IPv6 offset, reset an FRR 8.4 client every 2 s. No policy could match either.

**The cause.** The faults are FRR's. It has room for five tests in a component (see its pull request 21054).

| default | why not |
| --- | --- |
| Refuse such rules | Conforming routers would lose a valid filter that release 0.2.0 gave them, perhaps during an attack. |
| Split a rule into several | That changes the rules' order (RFC 8955 section 5.1) and multiplies a rate limit. An offset has no other spelling. |
| Recognise FRR by its OPEN | That is a guess about a version, and would drop filters silently. |

**The remedy.** Policy's `route_type = ["complex-rule"]` matches a rule with more than five tests in a component, an offset, or a length of two bytes. The last is a precaution. The manual has FRR's group reject those on export, so other clients still get them. Numbers match no flowspec rule, so saved policies keep their meaning.

**The test.** `services_are_told_apart_by_distinguisher_and_route_type`, and the case `valid_flowspec_rule_resets_frr` with `REMEDY=1`. No search was made for other forms that FRR refuses.

**One key.** [`software = "frr-8.4"`](../../peer-software.md) withholds such rules with no policy (the same case with `REMEDY=software`).
