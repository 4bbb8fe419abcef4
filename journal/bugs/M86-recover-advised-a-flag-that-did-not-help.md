# M86. `recover` advised `--accept-data-loss` where that did not help

**How it showed.** A [lost claim](S51-lost-claims-and-the-last-copy.md) held up a recovery. `recover --yes` ended with "they need --accept-data-loss". What it needed was `--abandon`.

**Who found it.** A testing model, on real processes.

**Cause.** The last line took every group without a lossless plan for one that lacked only that flag.

**Fix.** It names the flag only for a group that nothing else holds up. Otherwise it points to the group's own line, which has the advice.

**Cost.** None.

**Test.** TestRecoverAdvisesOnlyTheFlagsThatWouldHelp fails without the fix. The first case was run again once, on five real nodes.

**Tested** by a model that did not write the fix: on real nodes, the first case now points to the groups' lines, which name `--abandon`. Where only consent to loss was lacking, `recover` still named the flag, with and without `--yes`, and the flag helped. A mix of both kinds of group, and clocks that disagree, were only read.
