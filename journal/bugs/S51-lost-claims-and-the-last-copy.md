# S51. A node that had lost its `claims` advised emptying the last copy of another group

**How it showed.** A survivor was the only voter of one recovered group, and kept a spare of another. With `claims` damaged or missing it did not start, and said to empty its whole folder.
That was the only way on, and it would have destroyed the first group.

**Who found it.** A testing model of [S43](S43-damaged-claims-were-forgotten.md)'s fix suspected it. A model that did not write the change showed it, in a review of the fixes.

**Cause.** That fix refused the start for all groups, where one group's claim was in doubt.

**Fix.** The node starts, and each spare without a claim gets one whose source is not known. That binds like any other, until every listed node has answered or has been abandoned.
It also ends with an entry of a later term than any that the node knew of at its start.

A file that cannot be read still stops the start. The advice is now to put an empty file in its place, which counts as damaged. For `given-up`, see [S52](S52-a-damaged-given-up-was-forgotten.md).
A folder with a spare and no identity still does not start, since the spare may be of any cluster. It now says that, and not that a record cannot be read.

**Cost.** `--abandon` must then name every silent node. If the node had already heard of the new history, its spare and claim stay until the group's next election.
The latest group time that the first plan saw is lost with the file. A claim without a source is new in version 13 of the peer protocol.

**Tests.** TestANodeThatHasLostItsClaimsKeepsItsGroupsAndBeginsNoSecondHistory and TestAFolderWithASpareAndNoIdentityDoesNotStart fail without the fix.
The first **replaces** TestDamagedClaimsAreNotForgottenWhileASpareIsKept, which asked for the refusal. It asks instead that no second history begins, and fails if the claim is not made.
TestANodeThatCannotReadWhatItKnowsOfRecoveriesSaysWhatToDo was **changed** to look for the new advice.
TestAClaimThatWasLostCoversEveryTermThatTheNodeKnows holds the claim's term. S43's first case was run once on five real nodes: the node started, the second recovery was refused, and the write stayed.

**Not checked.** The limits of S43 stay: a spare that is damaged too, and a claim without a spare. They are open, as [M101](M101-a-survivor-forgets-a-recovery.md).

**Tested** by a model that did not write the fix: on real nodes, `claims` was emptied or removed at the survivor with the spares, and both survivors were restarted. It started, and no recovery went ahead until `--abandon` named the silent nodes. That then lost nothing, and the spares went. Meanwhile `recover --yes` wrongly said that `--accept-data-loss` is needed, which is now mended ([M86](M86-recover-advised-a-flag-that-did-not-help.md)). The replacing test was read, and is as strict about a second history. A real node that is the source for one group and keeps a spare of another was not tried.
