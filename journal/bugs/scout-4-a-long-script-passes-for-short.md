# scout-4. A long script without a loop passes for short

**Found by** a model that tested the fix of encore-1, which caused it.

**How it showed.** Plain scripts that double a string and call `upper` took about 30 ms each. The last of 1,000 was answered 5.7 s after the leader's death, and of 3,000 after 56 s. Before that fix, 1,000 took 0.26 s.

**Cause.** `isShortScript` goes by a list of words, and work also grows with the length of strings.

**Fix.** The exemption is gone: an election catches every unread script. A late verdict breaks a promise, and a refusal does not.
A longer list would miss other cases. What the same script has just cost is no bound either, since its work depends on its arguments and on the data. Neither was built.

**Result.** With the finder's 1,000 scripts, the last answer came 0.26 s after the leader's death, and 5.7 s without the fix (one run each).

**Cost.** [encore-1](encore-1-a-handover-refuses-short-scripts.md) is back for scripts without a loop. Three handovers refused 12,791 of 1.4 million in one run, and none with the exemption.
Such scripts now also stay caught for ten timeouts, if the node has not caught up with their connection.

**Tests.** TestAnElectionCatchesAScriptWhateverItsSource and TestAScriptThatIsReadWithoutALeaderIsCaughtByWhicheverTermComes fail without the fix. The first replaces two tests of `isShortScript`.
