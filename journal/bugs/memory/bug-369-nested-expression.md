# Bug 369: an AS-path expression of 400 characters took every node past its budget

**Who found it.** A tester of the clients.

**How it showed.** It nested `(...)+` sixteen deep, each as the first of eight alternatives. Nodes peaked at 424 MiB, and with twenty levels at 3,200.

**The cause.** To merge branches that begin alike, the fix of bug 246 writes `(X)+` as `X(X)*`. It did so at every level, and each doubled the tree.

**The fix.** It copies only an X that holds no such repeat.

**The test** is that shape in `no_shape_of_configuration_takes_more_than_is_reckoned`, and the case `nested_expression_passes_the_budget`.

**The cost.** None.
