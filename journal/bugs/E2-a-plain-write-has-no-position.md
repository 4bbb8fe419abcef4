# E2. A write without `REQ` is not told its position

Open by design. It is an exception that [the guarantees](../../docs/guarantees.md) make to the brief. It was found by the author of [the list of promises](../../audit/PROMISES.md), who wrote none of the code.

**How it showed.** The brief gives each write one of three answers, and a position if it committed. A plain `SET` gets `OK`.
Two errors are not among the three words either, though each means one of them: `NOTREADY` was not executed, and `COMMITTED` was, but its reply is out of reach.

**Cause.** A plain command is answered as Redis answers it.

**Why it stays.** No code was tried. A stock client would fail on any other reply, and that stock clients work is a promise too. `REQ id` before any write gets the brief's answers, and the Go client always sends it.

**Tests.** TestAWriteWithoutAnIDIsToldItsPosition is expected to fail. The two errors have ordinary tests.

**Ended:** it is a limit of the fault model; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
