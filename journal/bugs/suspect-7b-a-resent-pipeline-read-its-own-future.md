# suspect-7b. A resent pipeline read its own future

**Found by** a model that tried suspected losses on real processes.

**How it showed.** A pipeline of `GET` and `SET` was resent, and the `GET` returned what the `SET` had written.

**Cause.** A read is made anew with each copy. No server can know: it may answer the `GET` before the `SET` has come.

**Fix.** Each adapter fails such a read with `REFUSED`. It does so whatever the keys, since a script or a scan names none that it could compare.

**Cost.** After a lost connection, a read with any write behind it must be repeated. Two adapters have a list of the reads.

**Test.** TestAResentPipelineDoesNotReadItsOwnFuture, TestTheAdaptersKnowEveryRead, and the `overtaken` ways of the test of ioredis.
