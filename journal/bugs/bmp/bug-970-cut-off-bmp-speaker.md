# Bug 970: a collector got nothing while only the speaker's packets were lost

**Seen.** A tester of the documented limits found it. A client in the same /24 got a new route, and the collector lacked it after 60 s.

**Cause.** The speaker sent only through its own interface.

**Fix.** When a segment has gone unanswered for 500 ms, the retransmission leaves through the next node in service, and so do all later ones.

**Test.** `cut_off_speaker_leaves_the_collector_stale.py`.

**Cost.** After such a loss the stream crosses a link between nodes, until the next loss or change of speaker.

**Not chosen.** Choosing another speaker costs a dump, and cannot serve two collectors that different nodes reach.
