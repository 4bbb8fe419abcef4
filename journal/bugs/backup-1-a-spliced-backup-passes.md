# backup-1. A backup that was spliced from two passed `--verify`

**Found by** a model that tested the tools, as [a lead](defaults-what-was-unsafe.md#leads).

**How it showed.** A file had the header and first group of one cluster's backup, and the last group of another's. It was called whole. No fault is known to make such a file.

**Cause.** Each group has its own checksums, and nothing tied it to the header.

**Fix.** The header has a random number, and each group repeats it in the field for a replica's ID, which backups had left at 0. `--verify` and `restore` compare them.
Earlier releases ignore both, so the guess that this needs a new format was wrong. A checksum at the file's end would have needed one.

**Cost.** None. Two backups that earlier releases made can still be spliced, since nothing in them tells.

**Test.** TestABackupThatIsSplicedFromTwoClustersIsRefused.
