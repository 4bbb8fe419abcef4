# E3. `not-applied` can be untrue if a caller of `FAILFAST` vouches wrongly

Open by design. It is an exception that [the guarantees](../../docs/guarantees.md) make to the brief. It was found by the author of [the list of promises](../../audit/PROMISES.md), who wrote none of the code.

**How it showed.** A write commits. Its ID is then sent again with `FAILFAST`, which the protocol forbids, to a node that knows no leader for it. The answer is `not-applied`. That is true of this attempt, and not of the ID.

**Cause.** `FAILFAST` exists so that a node can refuse a write at once, with no leader or no room, and without asking anyone. Such a node knows only that it did not send this attempt.

**Why it stays.** No code was tried. An earlier attempt may have gone through any other node, so only the group's log can speak for the ID. To ask the log before each refusal is what `REQ` without `FAILFAST` does, and `CANCEL`.
A caller who is not sure uses those. The Go client vouches only for IDs that it made itself, or was given by `WithFreshID`.

**Tests.** TestNotAppliedIsTrueThoughTheCallerVouchedWrongly is expected to fail.

**Ended:** the reply is true of the attempt, and that is now the stated rule; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
