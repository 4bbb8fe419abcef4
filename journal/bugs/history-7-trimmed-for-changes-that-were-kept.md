# history-7. `TRIMMED` for changes that were still kept

**Partly mended.** No marked test shows what is left.

**Who found it.** A model that checked recorded requests against the promises.

**How it showed.** Two nodes of three restarted in turn, and the third was paused for 0.6 s. A reader got `TRIMMED` for a cursor whose changes the same node gave 2.5 s later.

**Cause.** A replica asks the other members for changes that it lacks, and took one timeout of silence for "I have none". A member that was merely behind the asker said so itself.

**Fix.** Silence is no answer: the replica asks again, for up to 50 election timeouts. A member that is behind keeps silent until it has caught up.
A `CHANGES` that has waited 5 s for this gets `REFUSED`. It used to get an empty page, which looks like being up to date.

**Cost.** If a member is dead and the others lack the changes, `TRIMMED` comes about 10 s later. A longer pause still gives a needless `TRIMMED`: it cannot be told from a death, and a live map must not wait for ever.

**Tests.** TestAReplicaThatIsSilentOrBehindMayStillHaveTheChanges. TestAReaderDoesNotWaitForADeadReplicaForEver checks the bound.
