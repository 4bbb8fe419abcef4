# doors-2. A renewed node with a slow clock refused older certificates

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** It called its peers' certificates, made by the earlier release, "not yet valid".

**Cause.** A slow clock is replaced by the time when the node's own certificate was made. Since the fix for K48, the certificate did not tell that time.

**Fix.** The serial number in the certificate's subject says when it was made.

**Cost.** About 35 bytes in each certificate.

**Tests.** TestASlowClockJudgesByWhenItsCertificateWasMade.
