# history-7. `TRIMMED` for changes that were still kept

**Who found it.** A model that checked recorded requests against the promises.

**How it showed.** Two nodes of three restarted in turn, and the third was paused for 0.6 s. A reader got `TRIMMED` for a cursor whose changes the same node gave 2.5 s later.

**Cause.** A replica asks the other members for changes that it lacks, and took one timeout of silence for "I have none". A member that was merely behind the asker said so itself.
The same search had two more ways to give up too soon, found by reading. It counted its way through the list of members, and so skipped one if that list shrank. And after a snapshot it went by what the members had said before.

**Fix.** Changes are gone only if, in one round, every member says that it has none. Silence is no answer, however long it lasts, and a member that is behind keeps silent.
A `CHANGES` that has waited 5 s gets a `REFUSED` that says why, and what to do. It ends when the member returns, even empty, or is replaced.

**The first fix, and its wrong proof.** It waited for 50 election timeouts, and argued that some bound must stay: a dead member looks like a paused one, and a reader must at some time list again.
But only the reader knows how long it can wait, and it needs no false `TRIMMED` in order to list.

| Reader | With a member that is dead for good |
|---|---|
| Go's `Follow` | It now lists again after that error, or a timeout. Before, it would have tried in silence for ever. |
| `follow` in Python, Node and Java | They already list again when their timeout ends. |
| Go's `Changes` | It yields the error each time. The client used to retry every `REFUSED` until its timeout, and then blamed a lost majority. |
| `verdict changes` | It prints the error each time, and waits, since it is there to miss nothing. |

**Not chosen (argued).** A new error code would end the `follow` of the released packages. A feed that is stored with each snapshot needs a new format, and up to `--feed-size` more in them.

**Cost.** A `Follow` that was built with d0d74786 stays stale until the member returns or is replaced, or the feed has filled. An export of that group waits as long.

**What is still called too old.** A replica whose own feed is full fetches nothing, though another may have had more room. That concerns only changes beyond the group's sure share.

**Tests.** TestNoPauseOfAReplicaTrimsTheChangesThatItKeeps was expected to fail. It, TestAChangeOfMembersSkipsNoneOfThem and TestAReplicaAsksAgainAfterASnapshot fail without the fix.
TestAReplicaThatIsSilentOrBehindMayStillHaveTheChanges has the first case, and TestReadersGetPastADeadReplicaThatAloneHasTheirChanges has real nodes.
TestAReaderDoesNotWaitForADeadReplicaForEver demanded the false answer. TestAReaderWaitsForADeadReplicaOnlyUntilItIsReplaced has its scenario.
