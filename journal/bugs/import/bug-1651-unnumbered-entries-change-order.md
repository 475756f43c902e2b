# Bug 1651: unnumbered entries of a list changed their order

**Who found it.** A tester of the operator's tools.

**How it showed.** After `seq 7`, FRR 8.4 gives the next entry of an AS-path or community list 10, and `import` gave it 12. A later `seq 11` then stood on its other side.

**The cause.** All lists were numbered as prefix lists are.

**The fix.** In those lists, a `seq` after an entry without one bars the file. Without such a line the numbers do not matter.

**The test.** `what_is_half_understood_bars_the_file`.

**The cost.** Some lists are barred whose order was right.
