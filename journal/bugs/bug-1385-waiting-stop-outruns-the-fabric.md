# Bug 1385: a stop that was already waiting outruns the fabric

**Who found it.** A tester of the fixes to the network and BFD.

**How it showed.** All nodes got SIGTERM together, with an advertisement interval of 30 s. Seven of eight sessions ended.

**The cause.** A fresh process knows no flows, and so at first does not call its route new (bug 1075; read).

**The fix.** Not tried.

**The test.** `waiting_stop_outruns_the_fabric.py`, which is expected to fail.
