# Who may link, ask and change

## The problem

A removed node's certificate still linked, and was sent the configuration with passwords that were set after it had left. Any local user
could change the configuration over loopback. And 500 idle connections a second cut off a running dump.

## Links

| option | |
| --- | --- |
| A new authority after each removal | It works, and is what we ask for when a key is stolen. But it takes three rounds of restarts, so nobody would do it. |
| A list of revoked certificates | A second list of members, which can disagree with the first. |
| **Admit the names in the configuration in force** | The roster is agreed and saved already. |

A node that is being removed stays admitted until it has neither work nor a vote, or its going would be a failure. A node that was cut off
while the present leader was added would refuse that leader for ever, so any member may tell it the newer list of names. The price is that a name
must not be used again, since the old certificate would then count. The API's two shared tokens are the same on all nodes, and must be changed by hand.

## Local changes

Loopback says that a caller is on the machine, and not who it is. A token in a file would do, but is one more secret for a cluster that needs none.
A Unix socket lets the kernel check the user, so changes go only through that. Any user can listen on a loopback port while the node is down, and
name a socket of their own. So the command line looks at who is behind a socket before it sends passwords into it.

Passwords may live in files of their own. They are written into the text where the operator runs `config apply`, because other nodes must not depend
on a file that only one machine has.

## Named tokens

With two shared tokens, the audit trail's author was the caller's own claim, a job that only adds peers could stop the cluster, and a new token took a round of restarts.

| the hashes are kept | |
| --- | --- |
| in files on each node | They need no majority, but the nodes can disagree, and a node that was down misses a revocation. |
| in the configuration's text | `config apply` of an older file, or any rollback, would bring a revoked token back. 4833e38c could not read that text, so there would be no way back to it. |
| **in the configuration's history** | It is saved, agreed and handed over already, and an earlier release skips the field. A hand-over to 4833e38c therefore drops them. |

A secret is 256 random bits, so one SHA-256 is enough. A node that wakes from a pause cannot know of a revocation, so a named token is checked again after a read index.
That adds one round trip to such a request. A guess that matches no known hash never gets so far. `/metrics` is exempt, as it is wanted most when there is no majority.

The roles are a table of their own, by the router's paths. A route that is missing there is for administrators only, and fails a test.

## Connections

Refusing new connections when all places are taken lets idle ones shut everybody out. Pushing out the oldest cuts off the longest dump. So a connection
can be pushed out only until it has made a request that it was allowed to make, and it ends with the answer. On loopback every user may read, and can
therefore take all those places too. Nothing there tells users apart, so the command line takes long listings through the socket, which has places of its own.
