# encore-1. A handover refuses short scripts in a long pipeline

**Found by** a model that tested the last fix of [history-9](history-9-verdicts-waited-behind-scripts.md). It is a cost of that fix.

**How it showed.** A client sent pipelines of 20,000 short plain scripts to a node on a busy machine. Five runs of `verdict prefer` cost it 4,462 `NOTREADY`, though no whole pipeline took over 0.34 s.
Every answer was true. There were no refusals on d0d74786, with `INCR`, or with pipelines of 2,000. Nor were there any in a run where the slowest pipeline took 0.14 s.

**Cause.** A node counts every unread script as caught by an election, since it cannot tell how long a script will take. Its origin may cancel those from three quarters of a timeout on.

**What was considered.** A node could spare the plain scripts of a connection that has just been served quickly. We did not build that. Long scripts that follow quick writes would then have late verdicts again, and a refusal is safe to retry.

To wait until one of the connection's scripts has been cancelled was also only argued. With little credit, the few long scripts that were read all commit, and the rest would run for seconds.

**Tried, and taken back** (27062e8e). A script of up to 2 KiB that had no loop or function, and named no costly part of the library, was left alone like any plain write.
With pipelines of 100,000 and three runs of `verdict prefer`, four runs had 69,876 to 110,307 refusals before, and four had none after.
But such a script [can be long](scout-4-a-long-script-passes-for-short.md), and verdicts came up to 56 s late.

**What is open.** Only the leader's meter knows a script's work, and only once it has run. [One deadline would not end this](../278-one-deadline-is-not-built.md#a-deadline-would-not-end-encore-1).

**Expected to fail:** TestAHandoverRefusesNoQuickScriptThatHasALoop
