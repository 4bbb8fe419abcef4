# runbook-3. An export printed a seat's sale, and then its older hold and deletion

**Found by** a model that tested the operator's tools. d0d74786 has it too.

**How it showed.** A first `verdict changes` during a sale printed `sold, held, del, held, sold` for 106 of 472 seats. A loader would have deleted paid orders for a while.

**Cause.** A listing's cursor is that of its first page, and later pages are newer. The packages' live maps had been mended for this, and the exporter was overlooked.

**Fix.** It leaves out a change whose version is below the listed one. It remembers only the versions above the first page's highest, since no other can be ahead of the cursor. So a large group costs little memory.
A run that resumes from a cursor can still print older lines again, as the guide says.

**Test.** TestAnExportPrintsNoChangeThatIsOlderThanTheListing.
