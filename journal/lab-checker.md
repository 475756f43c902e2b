# Checking a billion advertisements

Kestrel's load sends 1.3 billion advertisements when the clients join, and 4.2 billion in a whole
run. The lab must check each one, on the cores that the sixteen nodes need, without blaming a reflector
for merging changes or for hearing two sources in another order than they were due.

## Record now, check later

Three designs were weighed on paper, and only the last was built.

- *A table for each client, kept while receiving.* That is 5 GB of random writes in the timed part.
- *A digest for each client.* An announcement replaces an earlier one, so a digest needs that same
  table, and it cannot say which prefix is wrong.
- *Store each distinct message once.* Clients get nearly the same bytes. A peer compares each message
  with the one that followed its predecessor the first time, and notes only runs of message numbers.

The checker runs when the network is quiet. It decodes each distinct message once, and replays every
client in full into one scratch table for each thread. A phase starts from the reference's table, which
the phase before proved every client to hold, so nothing is kept for each client between phases.

Against `limit`, on 32 cores that were also busy with other work, the peers took in the 24.6 GB of the
join in 1.9 s with 13.7 s of processor time, kernel included. Collecting and checking it took 6 s more.
The whole `kestrel` run took 75 s.

## What is legal

Every route carries its source and a version in a large community, shared by all prefixes of its
UPDATE. "No version goes back" is not enough, as it misses an old decision for another source's path.
Comparing with one sequence of decisions is too much, as sources race. So the checker keeps, for each
client and prefix, the earliest point in each source's changes that explains all that the client was told.
If there is none, no correct reflector could have sent that stream. Between clients it looks for two routes
of which each must have been decided after the other.

It gives the reflector the benefit of the doubt in three places.

- MED is not transitive. A passing advertisement is blamed only if another path beats it whatever else is
  there. Final tables, and prefixes with no input, are compared exactly.
- A repeated announcement passes if the decision could have gone elsewhere and back, however often it is repeated.
- The check between clients is on pairs of routes. A contradiction that takes three would pass.

A path that loses changes nothing for clients, so they can hold the right table before the input is in.
Each source therefore ends a phase with a route that only it has.

## What other speakers taught it

The reference agrees with BIRD 2.0.12 on generated ties and on a real dump from 35 peers, and with FRR
8.4.4 on the generated ties. The first runs did not, and we had expected the reference to be at fault.

- BIRD accepted a route with its own cluster id from a non-client. Such loops now come only from clients.
- After a source replaced its route with one from another neighbouring AS, BIRD kept a path of four hops
  over one of three, for good. With the neighbouring AS fixed for each source and prefix, it no longer does.
- BIRD sends some announcements twice to a client that joins while routes change. The checker says so,
  and `takeover` fails against BIRD for that reason.
- FRR sends peers their own paths back and adds a MED of 0. The lab allows both, for FRR only.

## A verdict for the carrier's load

At full size `carrier` took 342 s with prototypes that were fast enough. With the released program it never ended, and a run that was cut off left no figures.
A study measured 85 ns for each advertisement, 58 s of processor time for the ledgers of 50 locations, and 19 s for those of a burst, which the timing then computed again.

- **A run has a time limit,** after which it fails with the figures so far. Limits for each phase would add up to far more than five minutes.
- **Prompt clients are checked and timed while the slow ones still read.** The last check still replays every client, a fifth more work, because P4 compares all with all.
  Keeping the prompt clients' cuts for that would hold all 50 locations' cuts in memory at once.
- **Each location's ledger is computed once,** and threads take locations as they become free. Chunks of 32 had left 14 threads idle in the second round.
- **Nothing is checked until each prompt client has every source's last route.** A reflector that holds export back is silent while it decides, and the checker had spent 59 s of processor time there.
- **The replay reads ahead.** It mostly waited for memory, twice for each UPDATE. It now fetches for 64 UPDATEs at once: 76 ns an advertisement became 37, by one profile each of a load with 120 clients.
  It also uses all cores, and no longer 16. Both together took the load of `rejoin-in-a-crowd` and its second phase from over 135 s to 106, with different builds of the product.

**One run at full size,** with the study's prototypes on a host whose processors waited for 668 s, failed after 286 s with figures for two phases. The prototypes were too slow there:
prompt clients took 80 s in the cold start, and had a p99 of 12.7 s in the burst. Whether the trickle or the host caused that is not known.
The checker was slower than hoped. It took about 48 s for the prompt clients' cold start and 31 s for everybody's, and 19 and 15 s in the burst.
**So a passing run has not been shown to fit the limit of 280 s, and probably does not yet.** Collecting and decoding have not been profiled at this size.

The cold start now has a trickle of changes, and a last phase has readers down to 50 KB/s: a quiet table flatters any cache, and like readers flatter a shared stream.

Across machines, `apart-carrier` lets only a tenth of the clients send routes, since sources stay on the checker's host. With all of them there, it would read 15 Gbit/s.
Letting partners play scripts was not built: the check of I8 would have to allow for the clocks' error.
