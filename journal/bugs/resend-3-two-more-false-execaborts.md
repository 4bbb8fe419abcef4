# resend-3. Two more false `EXECABORT`s

**Found by** a model that had not written it, by reading and then on real processes.
With `ONCE`, `EXECABORT` says that no copy has run. In both cases the first copy had committed.

| The copy came | Cause | Fix |
|---|---|---|
| To a node that was starting or stopping, with only commands on collections. Or its only command with a key had no room. | The command was refused before its key was read, so `EXEC` had no group in which to cancel the ID. | After a command's `NOTREADY`, `EXEC` says `COPYREFUSED`. |
| On a pooled connection whose `WATCH` of another slot had failed. go-redis sends no `UNWATCH` then. | The transaction seemed to cross slots, so its ID was not cancelled. | `MULTI` forgets the slot of a failed watch, as `WATCH` did already. |

**Tests.** TestATransactionWhoseKeyWasNeverReadSpeaksOfOneCopy, TestAFailedWatchOfAnotherSlotHidesNoEarlierCopy.
