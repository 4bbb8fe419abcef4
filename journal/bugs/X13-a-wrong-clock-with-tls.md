# X13. With TLS, a wrong wall clock kept a node from starting

What this entry left open was mended by [K48](K48-a-newer-certificate-and-a-slow-clock.md).

**How it showed.** A machine that comes back from a power cut with its clock in the past found its own certificate "not yet valid", and the node refused to start.
The fault model allowed wall clocks to show any time, and did not mention certificates.

**Cause.** Certificates are judged by the wall clock.

**Fix.** In part. A clock from before the node's own certificate is certainly wrong. The node then warns, and judges certificates by the time at which its own was made.
That accepts no expired certificate which the wrong clock would have refused as expired.

**What is left.** Such a node still refuses a peer whose certificate was made over a day after its own. To ignore only the start of a certificate, the node would have to
verify chains and names itself, in place of crypto/tls; that was not tried. And a clock that is past a certificate's end cannot be told from a certificate that has expired, so that stays refused.
The fault model now says both. In both the node counts as down, and no answer is wrong.

**Why that stays.** To such a node, a certificate that was made a month after its own looks just like one that begins a month from now: the files and its clock are the same in both cases.
So any rule that passes the open test on those alone lets in a certificate before its time, which is refused today. It could be told the time by others, but only peers could do that, and they are what is being checked.
The group time in its own folder would help only with certificates from before it went down. That was not tried.

**Cost.** A certificate that really is dated in the future gets a warning at the start, where it got an error. Peers still refuse it.

**Tests.** TestANodeWhoseClockIsBehindStartsAndConnects, TestAnExpiredCertificateIsRefused.

**Checked** by a model that did not write the fix: the first test fails without the fix, and the tests passed when repeated. By reading, the time is only ever moved forward, so no expired certificate is newly accepted.
The rest was left open: it gives no wrong answer, and its mending would change how peers are authenticated.
