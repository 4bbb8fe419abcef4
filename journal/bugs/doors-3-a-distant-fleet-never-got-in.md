# doors-3. A distant fleet never got into a small node

**Expected to fail:** TestSomeOfADistantCrowdAlwaysGetIn.

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** Of 1,000 rightful clients, 100 ms from a node with 128 MiB, none was in after 20 s.

**Cause.** The fix for guards-11 left 84 seats for guests. More arrived within each round trip, and each pushed out the oldest, so all were closed before they could log in.

**What was tried.** A quarter of the seats were made safe from newcomers for 2 s. All 1,000 were then in after 7 s, and 936 after 20 s on busy cores. But TestACrowdGetsInAtANodeWithLittleMemory failed in one run of two, and the cause was not found, so the change was left out.

**Why the limit stays.** Without it, strangers can crash the node, which is worse.
