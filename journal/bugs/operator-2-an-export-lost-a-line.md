# operator-2. After a full disk, `verdict changes >> file` had no whole line for a change

**Found by** a model that tested the operator's tools.

**How it showed.** The first run left half a line. The second appended its repeat of that change to the fragment, and the cursor passed it.

**Cause.** Nothing looked at how the file ended. Nothing kept two runs from one cursor file either.

**Fix.** Each write to a file takes a lock, first cuts off an unfinished line of an export, and takes back its own if not all fits. Doing that at each write, and not only at the start, covers another export that shares the file and is killed.
A pipe cannot be looked at. So the cursor file says whether the last run ended cleanly, and if it did not, the first line goes out twice: a fragment can swallow only one copy. A newline in its place would have stopped strict loaders after every kill.
A second run on the same cursor file is refused.

At first it took back the whole write. A model that tested the fix saw, by reading, that a loader might have read those lines, and would then skip whatever took their place.

**Cost.** About five more system calls for each page of changes; not measured.

**Tests.** TestAnExportHasAWholeLineForEachChange, TestAFullDiskTakesBackNoWholeLineOfAnExport.
