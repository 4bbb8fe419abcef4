# wire-8. One failed probe was the last for ten election timeouts

**Found by** a model that tested the clients and connectors.

**How it showed.** With a timeout of 2 s, writes got `UNKNOWN` for over 5 s after a cut had healed.

**Cause.** A probe made during the cut failed, and new writes went into connections that waited for TCP to retransmit.

**Fix.** A probe that could open no connection is followed by another after 2 s, as at the default timeout. One that is still shaking hands is not.

**Cost.** While the network is down, one connection is tried each 2 s at any timeout.

**Test.** TestAProbeThatFailedIsRepeatedSoonUnderALongElectionTimeout.
