# 252. Why a long script is slow

**Problem.** Three nodes serve a loop of 20,000 turns in 4.5 ms, and Valkey in 0.15. The guide's `best.lua` falls off a cliff above 500 seats. This entry has the cause, and [326](326-a-faster-interpreter.md) and [327](327-scripts-rest-for-their-real-time.md) the remedies.

`BenchmarkUsual`, in `core/lua`, runs the interpreter alone. One run, on a busy machine:

| Script | Time | Steps | Allocations |
|---|--:|--:|--:|
| A release | 2 µs | 866 | 22 |
| The loop | 1.7 ms | 160,504 | 40,013 |
| A search of 2,000 sold seats | 1.9 ms | 127,170 | 17,388 |

**The cliff is the rest, and not the interpreter.** A script of over 50,000 steps is long. Its node then rests for 80 ns a step, which is meant to keep long scripts to a quarter of *one* processor, however many the node has ([143](143-one-long-script-at-a-time.md)).
So the loop costs its node 12.8 ms, or 4.3 ms for each of three nodes, which is the figure that was seen. The search allows about 100 a second, and 62 to 71 were seen. A script below the threshold has no rest at all.

I had guessed that boxing each number was the cause. It is a real cost, two allocations a turn. But the rest is charged by steps, so a faster interpreter alone would change nothing that a user sees.

**What would.** The rest should be a share of all the node's processors, and follow the time that scripts really take. Then unboxed numbers, and a stack for arguments, would pay. The steps themselves cannot change, since they belong to the log's format.
