# Bug 901: clients that read at once get duplicates while others lag

**Found** by a tester of export.

**Seen.** With `add_path.send = "all"`, 40 upstreams and a budget of 256 MiB, clients that were due nothing were sent their routes again.

**Cause.** Each change of one path replaced a decision of about 5 KB, 20,000 times a second. A node keeps every change for up to 2.5 s, and that did not fit.
The only remedy was to shed the largest source's replaced decisions for all peers, also those that prompt clients were about to be compared with.

**Fix.** Nothing bounded how fast decisions are replaced. Now the table names a rate once those of the last seconds take an eighth of the room for old values: what is free of half that room, each second.
Each node spaces its proposals by its share of that, and changes merge in the shards meanwhile. A pause lasts a second at most, so a floor that is stuck stops no routes.
While the room is full, only slow peers' values are shed. Those of the others go once it is overdrawn by half the budget, which was the documented bound for lagging readers already.

**Cost.** Under such churn all input is slowed, by far more than the one pause of a second that we first named here.
A tester of export measured a quiet peer's announcements at a median of 5 s, against 1.2 s on 0.2.0, with 60 upstreams and route memory 78% full.
Under another load they took up to 10 s against 5, and 14 s beside a restart, and the same input took 48 s against 20. The cores were shared with other work.
With the default budget the rate never applies below gigabytes a second.
Lagging prompt readers begin to be shed at seven eighths of the overdraft, so that they go before those who keep up.

**Test.** `large_changes_are_slowed_and_cost_a_prompt_peer_nothing`, `a_rate_delays_the_next_proposal_by_a_second_at_most`, and `prompt_client_gets_duplicates.py`.
The first fails if a full room sheds prompt peers' values again, and the second if `due` ignores the pause. Neither covers the decider's call that joins the rate to the pause.
