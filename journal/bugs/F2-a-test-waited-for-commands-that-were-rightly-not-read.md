# F2. A test waited for commands that are rightly not read

**How it showed.** Under the race detector, TestResponsesAreFetchedTogether failed 8 of 150 runs, each after a minute.

**Cause.** The test was wrong. Its 100 commands take two reads of the socket. If the first half is answered before the second read, their fetches fill the account.
The server then rightly stops reading, and the test has stalled those fetches.

**Fix.** The test holds the answers back until the server has read all that it will, and then wants a fetch for every command that was read.

**Cost.** None.

**Tests.** It passed 60 of 60. A model that did not write the change checked that it is as strict: it fails if only the head may fetch from a full account.
