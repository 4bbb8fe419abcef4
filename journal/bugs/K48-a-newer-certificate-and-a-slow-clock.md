# K48. A node whose clock was far behind refused a peer's newer certificate

**Expected to fail:** TestANodeWhoseClockIsBehindAcceptsACertificateThatBeginsLater.

**Partly mended.** That test has a certificate that begins when it was signed, as those of other authorities do.

**Found by** a model that tested wrong clocks; [X13](X13-a-wrong-clock-with-tls.md) left it open.

**How it showed.** With its clock set back, a node could not connect to a peer whose certificate was over a day newer than its own.

**Cause.** Each certificate began a day before it was made.

**Fix.** All certificates begin with their authority. X13 looked for a way to judge certificates differently, and found none that was safe. Making them differently needs none.

**Cost.** It holds for certificates that this release makes, not for older ones or those of your own authority. A node whose clock is before the authority's start accepts an expired certificate of that authority, as any slow clock does.

**Tests.** TestANodeWhoseClockIsBehindAcceptsANewerCertificate, which has lost its mark.
