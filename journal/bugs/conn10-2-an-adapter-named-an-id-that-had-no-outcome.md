# conn10-2. The adapter for ioredis named an ID that had no outcome

**Found by** a model that tested the adapters.

**How it showed.** A connection was lost after the reply to `MULTI`. A queued `SET` got `UNKNOWN id`, and `CANCEL` of that said `not-applied`, though the transaction had committed.

**Cause.** The error named the queued command's own ID. The outcome is stored under that of `EXEC`.

**Fix.** It names the ID of the `EXEC`, or says `EXECABORT` if none was written.
The adapters' own `UNKNOWN` had a second way to a wrong `CANCEL`: behind `--tag` it lacked the tag, as in [suspect-4](suspect-4-a-cancel-missed-the-tags-group.md). They now take that from `INFO`. The one for go-redis makes no such error.

**Cost.** redis-py sends one `INFO` before a pool's first `WATCH`. ioredis reads the reply to its ready check. If the adapter has seen none, it asks before it gives the error, which then waits behind a blocked command. If it cannot ask, it says `COPYREFUSED`, with no ID.

**Test.** TestIoredisSendsNothingLateOrOutsideItsTransaction, the way `unpipelined-resent-without-multi`, and TestAnAdaptersWordForAWriteInDoubtNamesTheProxysTag.
