# wire-6. go-redis's full-duplex mode passed the adapter by

**Found by** a model that tested the clients and connectors.

**How it showed.** About seven increments ran twice at each kill of the proxy.

**Cause.** That mode queues the caller's own command, and runs the hooks only beside it.

**Fix.** The adapter's connections refuse to send a command that has no ID. See [440](../440-adapters-guard-where-the-library-writes.md).

**Cost.** The mode cannot be used. A connection that was opened before `Once` is not guarded.

**Test.** TestNoModeOfGoRedisPassesTheAdapterBy, and TestACommandWithoutAnIDIsNeverSentWhole.

That gap was looked at again. go-redis shows no open connection to a hook, and nothing closes the idle ones of its pool for pipelines. To refuse every client that has a connection would break those that only `PING` first, or set `MinIdleConns`.

**Expected to fail:** TestGoRedisSendsNoBareWriteOnAConnectionFromBeforeTheAdapter
