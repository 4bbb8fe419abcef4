# reports-2. `import` copied nothing from a Redis that was full

**Found by** a model that tried the public bug reports of similar systems.

**How it showed.** With `noeviction`, every run failed with Redis's `OOM`.

**Cause.** The reads were in `MULTI`, and a full Redis 7.0 queues no command.

**Fix.** It sends `PTTL`, `GET` and `PTTL` without `MULTI`, and reads a key again if the two times disagree. With only one `PTTL`, a hold that was confirmed in between would be copied as a hold without an end.

**Cost.** None measured.

**Tests.** TestAFullRedisIsImported.
