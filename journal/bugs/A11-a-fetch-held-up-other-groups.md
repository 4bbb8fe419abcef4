# A11. On a tagged connection, one group's fetch held up another group's reply

**How it showed.** It was suspected from reading, and then shown by a test. A transaction commits, its response is too large to come with the outcome, and its group stops before the
node has fetched it. On that connection, every later read of a large value then waited for that group, and so did every later reply that had to be fetched.

**Cause.** A tagged connection takes such calls one after another, so that a client that does not read costs little memory. A call stayed at the head of that queue while it fetched, though it had its room by then.

**Fix.** A call leaves the queue when it is the head and its fetch has begun, and is answered when that ends. Its bytes still count against the room for other fetches.
A read that runs again does keep the head, but a node refuses it in time if its group cannot answer.
At first, that made a small response lose its claim to go on at the hard limit on memory: while another was being fetched, it could get `COMMITTED`. It now waits for that fetch.

**Cost.** None known. Speed was not measured.

**Tests.** TestAFetchThatWaitsHoldsUpNoOtherGroupOnATaggedConnection, TestASmallResponseIsNotGivenUpWhileAnotherIsFetched and
TestMixedConnectionsGetTrueRepliesWhileMemoryAndGroupsFail in `internal/server/api`.

**Checked** by a model that did not write the fix: its test hangs without the fix. The random rounds of A1 found that a small response could be given up, which is mended above, and nothing else.

**Checked** by a model that did not write the second fix: TestASmallResponseIsNotGivenUpWhileAnotherIsFetched fails without it. Forty rounds of the mixed random test found nothing.
