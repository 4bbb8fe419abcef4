# fences-3. A node with a slow clock ended another voter's proof

**Who found it.** A model that tested the fixes to rejoining.

**How it showed.** With two of five down, one of those ran for a moment while a third restarted. Its clock was 6 s slow, and all groups stayed down.

**Cause and fix.** It gave up its own proof by a fence for all, which is the mistake of consensus-3. It now [withholds the proof](fences-1-a-restart-was-deaf-for-a-second.md). If it must take one back, the fence is its own, from level 10. That entry has the test.
