# Bug 934: one lossy node switched BFD off

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** At 5% loss on a bystander, a dead peer's route stayed for over 35 s.

**The cause.** One fixed node sent the ingress node's test probes.

**The fix.** After a loss another node sends them. One small loss in 10 s is excused if 64 of its probes all arrive.

**The test.** `a_loss_is_laid_to_its_sender_if_another_loses_nothing_but_only_once`, and the case `lossy_bystander_switches_bfd_off`.

**The cost.** A slight loss at the ingress node itself may be believed only at its second lost probe.
