# Bug 1523: a failed `apply` was in force beside reserved blocks

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** Bug 1455 still showed on ext4.

**The cause.** Its fix counted blocks that the node may not use.

**The fix.** Each node tries to allocate the room, in a file without a name.

**The test.** The case `failed_apply_is_in_force_beside_reserved_blocks.py`.

**The cost.** That allocation, for a text of over 4 KB.
