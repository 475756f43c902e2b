# Bug 3109: a file from `config show` started no node with an empty disk

**Mended.**

**Who found it.** A tester of upkeep.

**How it showed.** The master copy had `<hidden>` for a password. After a loss of power, a node with an empty disk exited, and the others waited for it. `init` and `upgrade` refused the file too.

**The cause.** They read it as one that is to come into force, though they use none of its secrets.

**The fix.** Wherever a file's secrets do not come into force, a hidden one gets a random stand-in: at a start, and in `init`, `doctor`, `upgrade`, a restore and `cluster create --shadow`. Only founding a cluster that speaks needs the real ones.

**The test.** `a_shown_file_can_be_sent_and_start_a_node_but_not_found_a_cluster`, and `shown_file_stops_an_empty_node.py`.

**What is left.** A shadow that is forced to speak before any `upgrade check` has copied the configuration has the stand-ins. Its signed sessions stay down until the real secrets are applied.
