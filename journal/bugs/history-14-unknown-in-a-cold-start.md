# history-14: the proxy and the Go client said `unknown` in a cold start

**Found by** a model that checked recorded histories against the promises.

**How it showed.** All five machines rebooted, and one stayed down. Three runs had 202, 422 and 543 answers of `unknown`, while four nodes were up and connected.

**The cause, the fix, its cost and what is left** are in [K38](K38-the-proxy-said-unknown-without-a-cut.md). The finder's check still fails, with 29 and 57 answers in two runs. Most are for writes that were on their way when all five died.
A later run had 65. In the two of the proxy's that were read, the reason was the true one, `no-leader`.

**Test.** TestAProxyDoesNotSayUnknownDuringTheGracePeriod.
