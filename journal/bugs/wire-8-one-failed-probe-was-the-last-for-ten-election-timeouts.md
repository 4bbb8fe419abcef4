# wire-8. One failed probe was the last for ten election timeouts

**Found by** a model that tested the clients and connectors.

**How it showed.** With a timeout of 2 s, writes got `UNKNOWN` for over 5 s after a cut had healed.

**Cause.** A probe made during the cut failed, and new writes went into connections that waited for TCP to retransmit.

**Fix.** A probe that has ended may be followed by another 2 s after its start, as at the default timeout. The first try allowed that only after a failure. The find's script still showed the bug then, since a probe that had succeeded barred the next cut's.

**Cost.** While the network is down, one connection is tried each 2 s at any timeout.

**Test.** TestAProbeThatFailedIsRepeatedSoonUnderALongElectionTimeout.
