# N10. A write that had waited for admission was told `unknown` late

**How it showed.** A developer suspected it while working on overload, and it was then shown in the simulator. Reads had filled the admission of a node that was just cut off.
Its writes got `unknown` after 750 ms, where others get it after about 530. The answer was true, but the gateway went to another node that much later.

**Cause.** A write must itself wait two timeouts before it is told `unknown`. That wait began again when the write was taken, here when the reads were refused.

**Fix.** It counts from when the write came to the node, as it already did for a write that still waited. The rule for when a node is cut off is unchanged.

**Cost.** Eight bytes in each request. Speed was not measured.

**Test.** TestAWriteThatWaitedForAdmissionIsToldUnknownInTime fails without the fix. It covers resends that share an answer. It was not run on real processes.

**Tested** by a model that did not write the fix: on real processes, a node was cut off eight times with 20,000 reads sent to it. A write got `unknown` after 0.47 to 0.62 s, and one sent just after the cut had healed always committed.
The code before the fix was as quick in this test, so it shows only that `unknown` does not come too soon.
