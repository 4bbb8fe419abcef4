# vault10-2. No test showed that a held log is bounded

**Found by** a model that checked the changed tests of the archive.

**How it showed.** With the last line of `Replica.trimLog` taken out, every test of the archive on real processes passed. The bound itself held.

**Cause.** The test that had shown it now restarts the node, which ends the archive's hold.

**Fix.** A new test keeps the hold, and writes 40 MB to a node with 256 MiB. It costs a few seconds.

**Tests.** TestAnArchiveHoldsNoMoreOfALogThanTheNodeCanSpare.
