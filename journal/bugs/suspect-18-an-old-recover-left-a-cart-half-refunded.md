# suspect-18. An old `recover` left a cart half refunded

**How it showed.** After a lossy recovery by the command of 1b9dac7c, which exited with 0, one seat of a refunded cart was still sold.

**Who found it.** A model that tested suspected losses on real processes.

**Cause.** The command repairs the carts, and that one knows no refunds.

**Fix.** The command names its level. From level 11 on, a node refuses a lossy recovery to one below the cluster's.

**Cost.** The command of b01ab46a names none either, and is refused too. The node's own binary always serves.

**Tests.** TestAnOlderCommandBeginsNoLossyRecovery, and the model's script. The tests that send the verb themselves now name a level.
