# doors-3. A distant fleet never got into a small node

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** Of 1,000 rightful clients, 100 ms from a node with 128 MiB, none was in after 20 s.

**Cause.** The fix for guards-11 left 84 seats for guests. More arrived within each round trip, and each pushed out the oldest, so all were closed before they could log in.

**Fix.** Of those who find the seats full, as many as fill a quarter are safe from newcomers for 2 s. So some always get in, and the crowd shrinks. All 1,000 were in after 4 s. The other seats still go to the newest, so idlers keep nobody out.

**What failed.** A first version was left out, because TestACrowdGetsInAtANodeWithLittleMemory failed beside it in one run of two. That test then kept its failed sockets open, which may have been the cause. It passed 8 runs of 8 with this version.

**Test.** TestSomeOfADistantCrowdAlwaysGetIn.
