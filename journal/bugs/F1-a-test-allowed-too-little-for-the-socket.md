# F1. A test allowed too little for the socket

**How it showed.** TestLargeResponsesAreFetchedOnlyAsTheAccountHasRoom failed 32 of 150 runs on a busy machine.

**Cause.** The test was wrong. It allows 32 MiB ahead of the reader, sockets included, and Linux may grow one receive buffer to 32 MiB. The server's account stayed within its limit.

**Fix.** The test fixes its client's receive buffer at 1 MiB. No limit changed.

**Cost.** None.

**Tests.** It passed 60 of 60. A model that did not write the change checked that it is as strict: with the account's check taken out of `fetchResponses`, it failed 5 of 5.
