# Bug 3147: forcing out the peer's own TCP-AO key leaves its session up and deaf

**Open.**

**Who found it.** A tester of access.

**How it showed.** `apply --force` said that it resets the session. That stayed until its hold timer, and a withdrawn route with it.

**The cause.** By reading: The session looks only at our own key, while the preview looks at both.

**What is left.** No fix has been tried. The proposal: Journal the peer's key, and end the session by the preview's test.

**The test.** `removed_peer_key_leaves_the_session_up.py`, which is expected to fail.
