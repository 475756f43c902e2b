# Bug 1827: the Dockerfile cannot build, and the packaged manual has dead links

**How it showed.** Cargo refused what the Dockerfile copied. About 80 links in the Debian package's manual led nowhere.

**Cause.** The workspace had gained members under `testing/`, which Cargo reads although it does not build them. The package had `docs/`, but
not the README, the journal or the code that it links to, and it kept the monitoring files in another place. Nothing built either.

**Fix.** The Dockerfile copies `testing/`. `packaging/debian/manual.sh` adds the README and the manifests, and turns each link into the source into that file's name.

**The test.** `testing/cases/packages_are_whole.py`, and `make image` for [the real build](../../image-and-kubernetes.md).
