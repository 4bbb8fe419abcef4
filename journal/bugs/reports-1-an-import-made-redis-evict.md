# reports-1. `import` made Redis evict keys, which were then in neither store

**Expected to fail:** TestAnImportMakesARedisAtItsVeryLimitEvictNothing.

**Partly mended.** In that test, a Redis with 4 KiB free evicts about 50 keys of 1 kB for the import's connection. The import then fails.

**Found by** a model that tried the public bug reports of similar systems.

**How it showed.** From a Redis at 90% of `maxmemory`, with `volatile-lru`, 98 of 600 values of 100 KB were lost. The import exited with 0.

**Cause.** It asked for 200 values at once, and Redis counts waiting replies towards its limit. A key that had gone was taken for expired.

**Fix.** It asks for the lengths first, and then for at most 1 MiB at a time. Before each such batch, a Redis that evicts must have 4 MiB free; otherwise the import stops, and advises `noeviction`. It also fails if `evicted_keys` rises, whoever caused that.

**What no client can avoid.** A Redis that is at its very limit evicts to make room for any new connection, before it can be asked how full it is. The import is then refused, and the manual says to set the policy first.

**Cost.** A small Redis that evicts can be refused needlessly.

**Tests.** TestAnImportMakesRedisEvictNothing, TestAnImportFailsIfRedisEvictsMeanwhile.
