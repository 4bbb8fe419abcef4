# A41. A `WATCH` that had no room left parked commands unanswered

**How it showed.** In a test, a tagged connection was far behind, so that its commands were parked. It sent a `WATCH` of 1 MB while the node was at its hard limit on memory, and that was refused.
Room came back and the group served again, but the parked writes had no answer for the minute that the test waited. They would have had none until the client sent a command such as `MULTI`, or hung up.

**Who found it.** A model that did not write the change, in a review of the fixes.

**Cause.** Nothing may stay parked beside a transaction, and so every `WATCH` first has all parked commands executed. One that is refused before it has been read to its end went round that step.
It still leaves a transaction, so that the next `EXEC` fails. The reader then no longer looked at what was parked.

**Fix.** A command that is given up for lack of room ends the parking first, as one that is too large already did.

**Cost.** Such a refusal, and the commands behind it, wait until all that was parked has been begun.

**Test.** TestParkedCommandsAreAnsweredThoughAWatchHasNoRoom fails without the fix. It was not run on real processes.

**Tested** by a model that did not write the fix: on three real nodes with the followers frozen, a tagged connection sent 100,000 writes. Other clients then took over 640 MiB, and its `WATCH` of 1 MB was refused. Without the fix, 67,948 writes still had no answer 20 s after the last reply, though room was back and the group served.
With it, each was answered and took effect once, in five runs: that case, a large `SET` in place of the `WATCH`, a transaction behind it (which got `EXECABORT`), a half-closed connection, and memory that stayed full. A node that stops meanwhile was only read.
