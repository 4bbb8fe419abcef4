# runbook-4. An import stopped at the same key in every run

**Found by** a model that tested the operator's tools. d0d74786 has it too.

**How it showed.** Of 300,000 small keys that fitted the node, 234,234 were copied, and then came `no-room`. The command said to run it again, and the next run ended likewise.

**Cause.** Each key takes a request ID, also one that is there already, and the first refusal ended the import.

**Fix.** It waits until outcomes have expired, says so, and sends the refused keys again. Their times to live are shortened by the wait.

**Test.** TestAnImportWaitsForRoomForItsOutcomes.
