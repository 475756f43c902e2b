# Bug 1672: images form a cluster before their port is up

**Who found it.** A tester of the latest fixes.

**How it showed.** Images of former nodes got their carrier on the peers' segment 6 s after they started. Two clusters served, and a session was reset.

**The cause.** It is [bug 348](bug-348-new-authority-lets-a-rival-form.md#images-that-no-member-reaches). The attempt at that took a port without carrier for a silent segment.

**The fix, in part.** The [signed notice](bug-348-new-authority-lets-a-rival-form.md#a-signed-notice-on-the-segment) ends the second cluster within about 0.25 s of its port forwarding. The case then passed in 5 runs of 5.

**What is left.** The images announce the address and answer packets meanwhile, so a peer that sends just then can be reset. To wait for the carrier would not do: spanning tree blocks a port that has one.
A new generation could stay silent until a second after its gateway has first answered. That was not built: it delays every cold start, and a dead gateway would keep a real cluster from its peers on the link.

**The test.** The case `images_form_before_their_port_is_up.py`, which can still fail, above all with `BUSY=1`.
