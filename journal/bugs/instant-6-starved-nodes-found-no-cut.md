# instant-6. Starved nodes found no instant for a backup

**Found by** a model that tested the fixes to backups and carts. No release had it.

**How it showed.** Three clusters and nine busy loops shared three cores. Of 9 backups, 8 had different instants. Only their last lines said so.

**Cause.** [The pause](guards-7-a-restore-left-half-carts.md) always ended after a quarter of an election timeout.

**Fix.** Each attempt that it was too short for doubles it, up to four timeouts. It still ends as soon as all leaders have answered. A backup that found no instant says so in its header, and so does `--verify`.

Such a backup [at first still exited with 0](instant-7-a-backup-of-different-instants-exited-with-0.md).

**Cost.** Where nodes are that slow, writes wait for the slowest leader, up to five times. If the asking node dies just then, they wait out the pause.

**Tests.** TestAFileSaysThatNoCutWasFound. The longer pause has no test, since that needs a starved machine. In the first case, run again, all 9 backups had one instant.
