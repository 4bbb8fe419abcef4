# defaults-14. `import` by URL made a full Redis evict keys, and showed its password

**How it showed.** A Redis at its `maxmemory` lost about 50 keys. A password in the URL was in the process list until the command had blanked it.

**Who found it.** A model that listed what the defaults admit.

**Cause.** Any connection evicts, before Redis has answered anything. Any account can read a process's arguments.

**Fix.** A URL needs `--redis-has-room`, and may have no password. That goes in a file, or in `REDISCLI_AUTH`. [The options](../470-tools-that-cannot-know.md).

**Cost.** One more flag.

**Tests.** TestAnImportConnectsToNoRedisUnasked. TestAnImportKeepsRedisPasswordOutOfTheProcessList demanded the blanking, and now demands the refusal.
