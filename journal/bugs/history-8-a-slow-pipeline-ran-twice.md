# history-8 (K7). go-redis repeated a pipeline that was served slowly

**Found by** a model that checked records of d0d74786 against its promises. [Journal 202](../202-power-cuts-that-reach-the-drive.md) had argued it.

**How it showed.** Through 40 outages of 300 ms, 7 of 15 pipelines of `INCR`s and `MGET`s ran twice, with no error.

**Cause.** The proxy counted only the time that a command had waited behind *unserved* ones, so a pipeline could outlast go-redis's 5 s.

**Fix and cost.** All waiting counts: see [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md).

**Test.** TestShortOutagesInTurnUseUpAPipelinesTimeout.
