# history-7. `TRIMMED` for changes that were still kept

**Mended for a silence of up to 10 s.** For a longer one, no fix exists while the feed is kept only in memory.

**Who found it.** A model that checked recorded requests against the promises.

**How it showed.** Two nodes of three restarted in turn, and the third was paused for 0.6 s. A reader got `TRIMMED` for a cursor whose changes the same node gave 2.5 s later.

**Cause.** A replica asks the other members for changes that it lacks, and took one timeout of silence for "I have none". A member that was merely behind the asker said so itself.

**Fix.** Silence is no answer: the replica asks again, for up to 50 election timeouts. A member that is behind keeps silent until it has caught up.
A `CHANGES` that has waited 5 s for this gets `REFUSED`. It used to get an empty page, which looks like being up to date.

**Cost.** If a member is dead and the others lack the changes, `TRIMMED` comes about 10 s later.

**Why some bound must stay.** Take two runs in which only one replica has the changes, and falls silent. In the first it is dead, and in the second it returns at a time T. Until T, the other nodes and the reader see the same in both.
A group serves with a minority dead, so in the first run the reader must at some time be told to list again, or its map stays stale for ever. Choose T later than that, and it is told the same in the second run.
Another error code would change nothing: today's clients retry every other error for ever, and new ones would have to make the same choice. Copying the changes to each replica that restarts would make the case rarer, but the silence can begin before the copy.
A feed that is stored with each snapshot, and travels with it, would end it. That needs a new format, adds up to `--feed-size` to the snapshots, and was not built. The needless `TRIMMED` costs a listing. It leaves no gap unannounced, and the cursor works again once the replica is back.

**Tests.** TestAReplicaThatIsSilentOrBehindMayStillHaveTheChanges. TestAReaderDoesNotWaitForADeadReplicaForEver checks the bound.

**Expected to fail:** TestNoPauseOfAReplicaTrimsTheChangesThatItKeeps
