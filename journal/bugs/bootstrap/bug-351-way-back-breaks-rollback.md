# Bug 351: the release before could not roll back a confirmed change

**Who found it.** A tester of the operator's tools.

**How it showed.** After `apply --confirm-within`, `confirm` and a return to the earlier release, `config rollback` failed with "missing key `router`".

**The cause.** The fix of bug 305 saved an empty text for a version that repeats the next. The earlier release took that for the text.

**The fix.** Such versions are saved under a key of their own, which that release passes over.

**The test** is `an_earlier_release_finds_a_text_for_each_version_that_it_sees`. The case `way_back_breaks_rollback` needs the earlier program in `OLD_STRATUS`, and so is not in the list.

**The cost.** The history has a key more. An earlier release does not list those versions.
