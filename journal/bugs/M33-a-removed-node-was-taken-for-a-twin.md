# M33. A removed node whose name was in use again exited with status 1, and said to stop the live node

**How it showed.** n3 died and was removed, and a new n3 joined at another address. The old machine booted, and exited with status 1 instead of 5, so a service manager would restart it for ever.

**Who found it.** A testing model, on real processes.

**Cause.** The check for two processes of one node went by name. The old n3 got that refusal in place of the map, which says that it was removed.

**Fix.** The check is made only for an applicant with the listed ID, or with none. It costs nothing.

**Test.** TestARemovedNodeIsSentTheMapThoughItsNameIsInUseAgain fails without the fix. The first case now exits with 5.

**Tested** by a model that did not write the fix: the first case exited with 5 on real nodes. Four removals with the name added again, and two replaced processes that woke up, went as documented under load. An applicant that is newer than the asked node's map was not tried.
