# front-3. With the guide's settings, redis-py's transactions still repeated a write

**Found by** a model that tested the clients. It is what was left of [history-16](history-16-the-guide-let-libraries-resend.md), and d0d74786 has it too.

**How it showed.** Sixteen threads sold seats while the proxy was killed ten times. With redis-py 4.3.4 and 7.4.0, 11 to 23 committed `EXEC`s raised `WatchError`. Through `transaction()`, up to 17 winners were told that their seat was taken, and up to 20 counts ran twice.

**Cause.** While a pipeline watches, redis-py turns a lost connection into `WatchError`, also after `EXEC` was sent. `transaction()` loops on that error, whatever `retry` is. The guide said that the helpers work.

**Fix.** The advice was the bug, since no server can tell that second run from a new transaction. The guide now forbids `transaction()`, and has a recipe that takes a `WatchError` with a cause for "pending".

**Test.** TestTheGuidesWatchForRedisPyTellsALostExecFromAConflict runs that recipe as printed. It fails if the recipe takes every `WatchError` for a conflict.
