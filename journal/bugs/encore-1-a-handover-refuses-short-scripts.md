# encore-1. A handover refuses short scripts in a long pipeline

**Found by** a model that tested the last fix of [history-9](history-9-verdicts-waited-behind-scripts.md). It is a cost of that fix, and has not been removed.

**How it showed.** A client sent pipelines of 20,000 short plain scripts to a node on a busy machine. Five runs of `verdict prefer` cost it 4,462 `NOTREADY`, though no whole pipeline took over 0.34 s.
Every answer was true. There were no refusals on d0d74786, with `INCR`, or with pipelines of 2,000. Nor were there any in a run where the slowest pipeline took 0.14 s.

**Cause.** A node counts every unread script as caught by an election, since it cannot tell how long a script will take. Its origin may cancel those from three quarters of a timeout on.

**What was considered.** A node could spare the plain scripts of a connection that has just been served quickly. We did not build that. Long scripts that follow quick writes would then have late verdicts again, and a refusal is safe to retry.

**Test.** None. [The changelog](../../CHANGELOG.md) tells clients what to do.
