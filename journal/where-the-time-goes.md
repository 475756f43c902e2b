# Where the time goes

**The question for a borrowed machine.** At full size, how far is each phase from the hardware's limit, and do the nodes compute, send or wait?
Sixteen nodes and 1,200 clients need 32 cores that run nothing else, so one such machine answers it.
