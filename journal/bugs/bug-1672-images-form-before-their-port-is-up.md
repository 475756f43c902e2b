# Bug 1672: images form a cluster before their port is up

**Who found it.** A tester of the latest fixes.

**How it showed.** Images of former nodes got their carrier on the peers' segment 6 s after they started. Two clusters served, and a session was reset.

**The cause.** It is [bug 348](bug-348-new-authority-lets-a-rival-form.md#images-that-no-member-reaches). The attempt at that took a port without carrier for a silent segment.

**The fix.** None, as that attempt is undone. To wait for the carrier would not do either: spanning tree blocks a port that has one.

**The test.** The case `images_form_before_their_port_is_up.py`, which is expected to fail.
