# runbook-5. An export stalled for good after a change of keys

**Found by** a model that tested the operator's tools. d0d74786 has it too.

**How it showed.** After the manual's steps for a new secret or authority, a running `verdict changes` printed nothing more, and did not exit.

**Cause.** It read its files once. It was meant to exit on `WRONGPASS`, but that came wrapped in a timeout.

**Fix.** After a failed read it reads the files again. If they have changed, it goes on from the same cursors with a new client. If the cluster refuses the secret that the file has now, it exits with 1.

**Test.** TestAnExportTakesANewSecretAndEndsWithoutOne.
