# 294. Clients that would cache

rueidis and valkey-go send `CLIENT TRACKING ON OPTIN` when they connect, and gave up when we refused it. With `OPTIN` nothing is cached until `CLIENT CACHING YES`, so we now accept the first and refuse the second.

That alone would not be safe. Their `DoCache` sends `CLIENT CACHING YES`, `MULTI`, `PTTL`, `GET` and `EXEC` without waiting. A library that overlooks the first error keeps the value, and we would never invalidate it.

| Option | |
|---|---|
| Close the connection | These libraries share one connection among all callers, whose writes would become unknown. |
| **Refuse the next read too** | Chosen. That aborts the transaction, so there is nothing to keep. Both libraries then say that `EXEC` was aborted, and their other commands go on. |

A write after `CLIENT CACHING` runs, since nothing caches its reply. The test of rueidis no longer sets `DisableCache`, and demands that `DoCache` fails. valkey-go 1.0.81 was tried once, at a node and at a proxy, with the same result.
