# reports-1. `import` made Redis evict keys, which were then in neither store

**Ended by not connecting:** [`import --rdb`](../230-an-import-that-checks-itself.md#a-file-and-no-connection) reads Redis's file. A Redis with 4 KiB free still evicts about 50 keys of 1 kB for any connection. An import that connects then fails, says so, and advises the file.

**Found by** a model that tried the public bug reports of similar systems.

**How it showed.** From a Redis at 90% of `maxmemory`, with `volatile-lru`, 98 of 600 values of 100 KB were lost. The import exited with 0.

**Cause.** It asked for 200 values at once, and Redis counts waiting replies towards its limit. A key that had gone was taken for expired.

**Fix.** It asks for the lengths first, and then for at most 1 MiB at a time. Before each such batch, a Redis that evicts must have 4 MiB free; otherwise the import stops, and advises `noeviction`. It also fails if `evicted_keys` rises, whoever caused that.

It refuses a Redis that is set to evict, and has ever done so. If the import's own connection had evicted a large key, there was room again, and the scan succeeded. Redis does not say when it evicted.

**What no client can avoid.** Redis counts a new connection's buffers towards its limit, and evicts before it executes any command. So the first command of any client evicts, whatever it asks, and before that a client knows nothing.
With Redis 7.0.15, 4 KiB free and values of 1 kB, each of these evicted 31 keys as the only command on a bare socket: `PING`, `INFO`, `CLIENT NO-EVICT on`, `CLIENT PAUSE`, and even `CONFIG SET maxmemory-policy noeviction`.
Only silence and an unknown command evicted none, and they tell nothing. So the import fails, and says that its connection may have cost keys. The manual says to set the policy first.

**Cost.** A small Redis that evicts can be refused needlessly, and so can one that evicted long ago.

**Tests.** TestAnImportMakesRedisEvictNothing, TestAnImportFailsIfRedisEvictsMeanwhile, TestAnImportFailsIfItsConnectionMayHaveEvictedKeys.

**A model tried to refute this.** It holds for every connection that was tried. Of 3,000 keys, `import` evicted 51, and following our advice to set `noeviction` 29. A restart without `maxmemory` lost none, so the manual now says that.
