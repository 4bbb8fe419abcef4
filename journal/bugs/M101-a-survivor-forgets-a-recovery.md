# M101. A survivor that has no record of a lossy recovery lets a second one begin

Open. The operator has then not made sure that the silent source is stopped, as [the manual](../../docs/operations.md#a-lost-majority) asks.

**How it showed.** In a test with nodes in one process. A survivor agrees to a recovery from another node, and restarts while that node is silent. Its disk had failed or stalled, or it has lost both `claims` and its spare.
It then advises `--accept-data-loss`, and begins a second history without `--abandon`. As in [S1](S1-a-second-recovery-voided-the-first.md), that loses the writes which the first has acknowledged.
The test shows the second history, with a failed disk and with lost files. The stalled disk is by argument.

**Who found it.** The authors of S1's and [S43](S43-damaged-claims-were-forgotten.md)'s fixes recorded it as a limit. A model that did not write the change showed it.

**Cause.** The survivor's disk is then just as it was before the first recovery.

**What was tried.** A survivor with a failed or stalled disk was made to refuse the claim. The first recovery then failed, as it should, and the server's other tests of recoveries passed. It was not kept, by argument:

- The operator must then restart that node, or stop it. If he stops it, groups that had a majority of logs with it lose that, and the same `--accept-data-loss` takes them too.
- A disk can count as stalled just because it writes the spares of many groups. Recoveries would then fail by chance.
- It does nothing for lost files. No rule can, since nothing that answers knows of the first recovery.

**What to do.** If a node that `recover` named as a source is silent, start it again. Recover that group a second time only if the node is gone for good.

**Test.** TestNoSecondRecoveryBeginsAtASurvivorThatHasNoRecordOfTheFirst is expected to fail.

Mended since, by [generations](../82-generations.md).
