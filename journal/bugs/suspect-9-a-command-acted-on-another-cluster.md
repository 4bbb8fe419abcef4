# suspect-9. While its first node was down, a command acted on another cluster

**How it showed.** `verdict del`, with three addresses of staging and one of live, deleted a seat in live.

**Who found it.** A model that tested suspected losses on real processes.

**Cause.** A command went on to the next address if one refused the connection.

**Fix.** With several addresses, the proxy and every command but `status` and those that found a cluster first ask them all. Each keeps to the cluster that has most of them, or else to the only one that answers, if that has the first. Otherwise it refuses. [The options](../470-tools-that-cannot-know.md).

**Cost.** One more round trip. A list of which half are down and unknown to the cluster is refused, if the first is among them.

**Tests.** TestAnAddressThatIsDownLeadsNoCommandToAnotherCluster covers `del`, `load`, `delete` and `pause`, and TestAnAddressThatIsDownLeadsNoProxyToAnotherCluster the proxy. The model's script passes.
