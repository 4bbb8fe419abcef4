# G7. The `verdict cancel` line that the tool advised could say `not-applied` of a committed write

**How it showed.** After `unknown` or `open`, the data commands print a line to paste. For the key `{gig-$50}:A1` the shell expanded `$5`, and the line said `not-applied` of a seat that was held. It also ran `$(…)` in a key, and asked whichever cluster `$VERDICT_ADDR` named.

**Cause.** The key was quoted for Go, and the flags were left out. Another group or cluster knows nothing of the ID, so it cancels it.

**Fix.** The line has `--addr`, the TLS and user flags with absolute paths, and `--` before the key. Words are quoted in a way that sh, fish and csh share. A key with bytes outside printable ASCII may not survive a terminal, so a plain key of the same slot stands for it, and a line says so. An address such as 127.0.0.1 still means another cluster on another machine.

**Cost.** None.

**Tests.** TestTheAdvisedCancelIsAboutTheSameKey, TestTheAdvisedCancelIsAboutTheSameClusterWhateverTheKey, TestTheAdvisedCancelKeepsTheFlagsThatReachTheCluster.

**Checked** by a model that did not write the fix: its tests in `e2e` fail without the fix. 976 words, with every printable character, came through the quoting unchanged in dash, fish, and interactive bash, zsh and tcsh.
