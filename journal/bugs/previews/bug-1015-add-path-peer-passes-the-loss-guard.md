# Bug 1015: the loss guard excused whatever an ADD-PATH peer lost beside its own best path

**Who found it.** A tester of previews and answers.

**How it showed.** An export policy that rejects everything took 1,000 of 1,000 prefixes, and `apply` was not refused.

**The cause.** A lost prefix was excused if the peer's path was the best afterwards, whatever had caused the loss.

**The fix.** It is excused only if the peer's path was not the best before, and no other path is offered to it afterwards.

**The tests.** `a_loss_is_excused_only_if_the_peers_own_path_wins_and_leaves_no_other_to_send`, in the tests of `rib::inspect`. The case is `add_path_peer_passes_the_loss_guard.py`.

**The cost.** None.

**A wrong guess.** The first condition alone still excuses a change that makes the peer's path win and also rejects its backups.
