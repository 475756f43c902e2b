# The outside check of 0.3

Somebody who wrote none of the code checks it against [the promises](../testing/promises.md). The early pass is at f786a859.
