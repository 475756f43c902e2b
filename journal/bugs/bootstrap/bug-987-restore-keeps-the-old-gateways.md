# Bug 987: a restore onto other machines kept the old gateways

**Who found it.** A tester of the manual's caveats.

**How it showed.** The cluster was settled, and no peer got a session.

**The cause.** Only `address` and `second_address` came from the file.

**The fix.** A node with another IP address also gets its zone, interface, gateways and their pins from the file, and the command says so. A node that has only
another port keeps what the backup says, as its file may be out of date.

**The test.** `a_node_on_another_machine_gets_its_place_in_the_network_from_the_file`, and the case `restore_keeps_the_old_gateways`.

**The cost.** Such a restore needs a file that is valid as a whole.
