# guards-3. Runs of `verdict user` at the same time erased the existing users

**Found by** a model that tested the guards.

**How it showed.** Of 100 users that were added four at a time, 14 to 21 could log in. The three earlier users were gone.

**Cause.** Each run read the file, emptied it and wrote it again, with no lock. A kill or a full disk would have done the same.

**Fix.** A run locks the file, appends one line in the file's own encoding, and syncs. If the line does not fit, it is taken back, and the new secret is removed. The secret's file appears whole or not at all. Package `wholefile` has these steps for all the tools.

**Rejected.** Writing a new file and renaming it would change the file's owner, so that a node under another account could not read it. It could also bring back a line that an editor deletes meanwhile.

**Cost.** Three syncs a run.

**Tests.** TestUsersThatAreAddedAtOnceAreAllKept, TestAUserIsAddedToAFileAsEditorsSaveIt.
