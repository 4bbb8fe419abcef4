# bounds-5. A secret from a pipe was read twice

**Found by** a model that tested the fixes to the tools.

**How it showed.** `verdict changes --secret-file <(cat s)` said that the file was empty. So did `backup`, also in d0d74786.

**Cause.** Commands read their secret for each connection, and a pipe gives it once.

**Fix.** The one function that reads such files remembers what came through a pipe.

**Test.** TestAPipeCanBeReadTwice.
