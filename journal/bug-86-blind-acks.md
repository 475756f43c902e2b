# Open: bug 86, a peer that acknowledges blindly takes a node's link

**How it shows.** On virtual time, behind a link of 200 Mbit/s, one client acknowledges each byte as soon as we have sent it, and never one more. In 3 s it is sent 200 MB, an honest client 0.65 MB,
and the link's queue is 2 s long. The test's client is told what we have sent. A real one must guess, and is found out if it guesses too far once.

**Cause.** The node's window takes the least delay of any connection for the queue of its own link, and an ACK makes room in it. Such a peer shows no delay, and makes room at once.

**What was weighed, on paper only.**

| | why not |
| --- | --- |
| Believe the second least delay. | Two such peers defeat it, and so does one when nobody else is being sent anything. |
| Withhold a byte now and then, and catch whoever acknowledges it. | It is the only real proof. But every honest peer then gets a hole in its stream, which stalls a far one for a round trip, and the liar still has what lies between two holes, for each new connection. It needs a source of chance in TCP, and trials against routers' stacks. |

**A second reader** tried one more in code: while a lesser connection sees a queue, the ACKs of one that sends over half of all bytes neither show delay nor make room. The liar then got 42 MB beside 10 MB,
and the queue was 246 ms, so the test still failed. And an honest fast client got 6 MB in place of 74, merely because another was behind a narrow link of its own. From here, those two look like a liar and its victim. It was not kept.

**Test.** `a_blind_client_that_never_guesses_too_far_takes_no_more_of_the_link`, in `tcp/tests/budget/main.rs`, is expected to fail.
