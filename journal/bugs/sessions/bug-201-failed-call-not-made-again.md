# Bug 201: a call to the kernel that failed once was not made again

**How it showed.** Three threads carried on after an error that passes, such as a lack of memory or descriptors, and never made up for it. The node stayed in service.

- The packet filter. On a real process, ENOMEM was injected into one renewal, as a peer was added. The old program stayed, in which that peer is a stranger, until the next change or overflow.
- BFD. If its sockets could not be opened when an uplink came up, that uplink had no BFD for as long as it lasted. The router would find a dead node only by its hold timer.
- Pins. If the last pin could not be removed, it stayed in the kernel, without a word. A pin is often removed because it is wrong.

The last two were found by reading, and are shown only by their tests.

**Cause.** Each thread acted on a change, and forgot it whether or not the kernel had agreed.

**Fix.** The filter is offered again at its thread's next turn, within half a second. BFD's sockets and the removal are tried every second. Nothing changes while no call fails.

**Tests.** In `stratus/src/threads`: `a_program_that_the_kernel_refused_is_offered_until_it_is_taken`, `sockets_that_could_not_be_opened_are_tried_again_while_the_session_lasts` and
`a_failure_to_remove_the_last_pin_is_not_the_last_attempt`. They test the decision to try again, not the threads' loops. On the real process, the refused renewal is now followed by one that succeeds.

**Cost.** An error that lasts costs a few system calls a second, and no further lines in the log.

**A second reader** made the calls fail lastingly on a real process. The filter was offered twice a second, with one line in the log, and the pins were tried once a second, with none. Both stopped at the first success. BFD was only read.
