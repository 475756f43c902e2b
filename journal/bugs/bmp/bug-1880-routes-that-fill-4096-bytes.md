# Bug 1880: routes with attributes just under 4,096 bytes restarted each BMP speaker in turn

**Who found it.** A second reader of the fix of [bug 959](bug-959-long-routes-restart-bmp-speakers.md).

**How it showed.** A client sent a million prefixes under one attribute of 4,030 bytes. The collector never got a table, and the speaker lost 204 MiB and restarted within 100 s. With 5,000 bytes all was well.

**The cause.** BMP counted as if UPDATEs were filled to 65,535 bytes. The encoder stops at 4,096 whenever one route fits, so each route was counted as 8 bytes and written as 4,144.

Three places had an estimate of their own, and each was wrong:

| place | fault |
| --- | --- |
| BMP | As above. It also ignored that SR policies are sent singly. |
| the hand-over's copy of an Adj-RIB-In | It counted each attribute set once. |
| export's draft | It assumed a four-byte header of MP_REACH_NLRI. At the one length where three bytes let a route fit 4,096, it made BMP's mistake. |

**The fix.** All three use `bgp::UpdateSizer`, which stands beside the encoder and errs on the high side.

**The test.** The three tests whose names begin with `bug_1880`, one of which compares the count with the encoder at every length around 4,096, and `routes_that_fill_4096_bytes_stop_bmp.py`.
