# wire-12. The packages could make no call through a proxy with a tag

**Found by** a model that tested the clients and connectors.

**How it showed.** Every call from Node, Java, asyncio or a batch was refused.

**Cause.** They begin with `TOPOLOGY`, which such a proxy did not allow.

**Fix.** It allows that.

**Cost.** None.

**Test.** TestThePackagesWorkThroughAProxyWithATag.
