# recall-1. After a lost transcript, the proxy gave a reused ID another command's outcome

**Found by** a model that checked a record of clients' requests against the promises. d0d74786 has it too.

**How it showed.** An ID had committed a hold of one seat, and a pipeline at the proxy sent a hold of another under it. The leader was killed while the proxy was frozen for 1.4 s, and other pipelines pushed the transcript out of the replicas.
In three runs of three, 144 to 270 holds that never ran got `committed` and `OK`, in place of `IDREUSED`.

**Cause.** `recall` asks for each write's outcome with a cancellation that has no hash, and so matches any command under the ID.

**Fix.** If a client's ID proves to have committed, the proxy sends the write itself, which the group then answers from its table or with `IDREUSED`. The finder's script then had no wrong answer in two runs, beside 216 in one without the fix.

Two other ways were not taken. A cancellation with a hash needs level 10, so it would leave the bug in an upgrade. To send the write at once could execute one that was refused without a record, out of its turn.

**Elsewhere (read).** The other cancellations without a hash are `CANCEL` itself, name an ID that a node or proxy has made, or have their `committed` checked in the same way.

**Cost.** Such writes take a second round after a lost transcript.

**Test.** TestARecalledWriteIsNotGivenTheOutcomeOfAnotherUnderItsID fails without the fix.
