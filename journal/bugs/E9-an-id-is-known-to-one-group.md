# E9. A request ID is known to its key's group alone

Open by design. It is an exception that [the guarantees](../../docs/guarantees.md) make to the brief. It was found by the author of [the list of promises](../../audit/PROMISES.md), who wrote none of the code.

**How it showed.** One ID is sent with two different commands, whose keys are in two groups. Both are applied. Within one group the second gets `IDREUSED`.

**Cause.** Each group has its own table of outcomes ([entry 09](../09-the-scope-of-an-id.md)). It keeps an ID for the retention period; after that the ID gets `EXPIRED`, and is not executed.

**Why it stays.** No code was tried. A retry has the same key, so it reaches the same group, and is applied at most once. To catch a different command too, every write would need a second group, and would stop whenever that group does.

**Tests.** TestOneIDIsAppliedOnceAcrossGroups is expected to fail.

**Ended:** it is a limit of the fault model; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
