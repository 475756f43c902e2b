# Bugs 1940, 1941 and 1944: the guard against other authors refused innocent changes

**How it showed.** After the fix of [bug 1820](bug-1820-master-file-undoes-anothers-change.md), an edited copy of `config show` could not remove a peer (1940), nor could a job that has a new path for each run (1941).
The command line's `diff` and `apply` got status 422 from a node of 4833e38c (1944).

**The cause.** A file was known only by its path and its note. That went in the request's body, where a node refuses unknown fields.

**The fix.** `config show` notes the file that it is redirected into, and a job can name its file. [The other options](../../several-authors.md#files-that-the-cluster-cannot-recognise) would lose changes.
What tells the file apart goes in a header, like the author's name.

**The tests.** `file_that_has_seen_all_is_refused.py` and `authors_go_back_to_the_last_release.py`.
