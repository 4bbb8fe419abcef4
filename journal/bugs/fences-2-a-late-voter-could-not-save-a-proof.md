# fences-2. One fast clock ended a proof if the voter that agreed was a second late

**Who found it.** A model that tested the fixes to rejoining.

**How it showed.** As audit-3, with the third voter paused for 2 s. All groups stayed down after it was back.

**Cause and fix.** The end of the wait raised a fence, which nothing can undo. The proof is now only withheld: see [fences-1](fences-1-a-restart-was-deaf-for-a-second.md), which also has the test.
