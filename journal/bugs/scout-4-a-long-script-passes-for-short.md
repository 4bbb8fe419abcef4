# scout-4. A long script without a loop passes for short

**Expected to fail:** TestAScriptThatWorksOnLongStringsIsNotShort.

**Found by** a model that tested the fix of encore-1, which caused it.

**How it showed.** Plain scripts that double a string and call `upper` took about 30 ms each. The last of 1,000 was answered 5.7 s after the leader's death, and of 3,000 after 56 s. Before that fix, 1,000 took 0.26 s.

**Cause.** `isShortScript` goes by a list of words, and work also grows with the length of strings.

**Not mended.** A longer list would miss other cases. A node could go by what the same script has just cost.
