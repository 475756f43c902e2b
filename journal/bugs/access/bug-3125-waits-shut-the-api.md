# Bug 3125: sixteen waits left the API without an answer

**Mended.**

**Who found it.** A tester of access.

**How it showed.** Beside one stalled client, sixteen `wait --index` hung `/metrics`, `show cluster` and root's `peer disable`.

**The cause.** Every GET held one of sixteen permits until it was answered, and a wait can last an hour.

**The fix.** `api/http/queues.rs` has a queue for each kind: status, listings and waits. `/v1/socket` needs none. A wait that finds no place is refused at once.

**The test.** `no_number_of_waits_or_slow_listings_holds_up_another_kind`, and `waits_shut_the_api.py`.

**The cost.** A listener refuses the 97th wait.
