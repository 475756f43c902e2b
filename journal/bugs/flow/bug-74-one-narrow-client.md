# Bug 74: one client's narrow link cut the whole node's window

**How it showed.** On virtual time, behind a link of 10 Gbit/s, a near client's table takes 0.16 s alone. It took up to 1.0 s beside one client with a link of its own of 100 Mbit/s and a queue of 10 ms,
and 1.5 s beside three, although a slow client must delay no other. We have not tried it on real processes.

**Cause.** Two lost frames in a round are taken for a full queue of our own, and cut [the common window](../../one-window.md), also if one connection has lost them all.
A client that fills its own link loses runs of frames again and again.

**Fix.** Losses cut the window as before, since they cannot say whose queue is full. But a *witness* can: one connection that has lost no run of segments for 8 s, and carries over an eighth of a round.
The losses of that round then do not count, and the window is given back. The near table takes 0.11 to 0.18 s beside one or three narrow clients of 30 to 300 Mbit/s.

**Tests.** `a_client_behind_a_narrow_link_of_its_own_costs_a_near_one_little` and `nor_do_several_such_clients_…`, in `tcp/tests/budget/far.rs`, failed before the fix. The two at the end of that file guard the other side.

**Cost.** When the short queue is ours, a few clients may take each other for witnesses until each has lost something. Seven that were 20 ms away lost 1.0% in place of 0.06%. One alone, and sixty, lose what they did.
A narrow client at 100 ms still uses only 60% of its own 50 Mbit/s, which delays no other.

**What is left.** Long queues of clients' own cut the window by delay, not by loss, and a near client must wait for it to grow again. Beside 19 clients of 1 Mbit/s its table took up to 1.5 s.

**Wrong guesses.**

- We let only losses on several connections cut the window. While one client alone took a table nothing then answered, and our own short queue lost up to 5% in place of 1.5%.
- We added up all connections that had lost nothing. In a crowd most are spared by chance, so sixty clients lost 3.5 to 3.9% in place of 1.9%. Asking for half of the round instead did little beside three narrow clients.

**A second reader** read the fix, and saw both tests fail without it. A peer that acknowledges blindly can be a false witness, which is a part of [bug 86](bug-86-blind-acks.md). After a pause a witness gives back at most a new window ([bug 121](bug-121-narrow-beyond-the-card.md)).
