# backup-1. A backup that is spliced from two passes `--verify`

**Expected to fail:** TestABackupThatIsSplicedFromTwoClustersIsRefused.

**Found by** a model that tested the tools, as [a lead](defaults-what-was-unsafe.md#leads).

**How it showed.** A file has the header and first group of one cluster's backup, and the last group of another's. It is called whole. No fault is known to make such a file.

**Cause.** Each group has its own checksums, and nothing ties it to the header.

**Not mended,** and nothing was tried. It needs a change of format.
