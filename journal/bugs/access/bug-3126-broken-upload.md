# Bug 3126: one broken upload kept all large files out

**Mended.**

**Who found it.** A tester of access.

**How it showed.** A caller left the network in the middle of a body of over 256 KiB. Ten minutes later, `config diff` of a large file still hung at that node.

**The cause.** One lock was held while a long body was read, with no time limit.

**The fix.** `api/http/bodies.rs` gives each body 20 s, and each piece earns time back at 16 KiB a second. So a body that stalls or trickles gets status 408, and a slow one of any length does not.

**The test.** `a_stalled_or_trickling_body_gives_way_and_a_slow_one_does_not`, and `broken_upload_blocks_large_files.py`.

**What is left.** Long bodies still take turns. Each stalled one costs those behind it 20 s, also on the Unix socket.
