# ops10-2, ops10-3 and ops10-6. A command or proxy could still choose the wrong cluster

**How it showed.** With two machines of live reused for staging, 34 of 120 `del`s acted on live (ops10-2). So did all, if one address of live came before three of staging that were down (ops10-3). By reading: if no address answered in time, the dial that followed took any cluster.

**Who found it.** A model that tested the fixes of [journal 470](../470-tools-that-cannot-know.md) on real processes.

**Cause.** The first map that listed most addresses won, though they answered for another cluster. The first address won alone. No answer meant no tie.

**Fix.** An address belongs to the cluster that answers at it, or else to the only one whose map lists it. A cluster needs most addresses, or half with the first and no rival. With no answer a command fails, and a proxy tries again.

**Cost.** Unless most addresses answer, a silent one delays a command or a proxy's start by 2 s. A list of mostly removed nodes is refused. So are two forwarded addresses while the first is down (ops10-6), which b01ab46a served. That stays, since a node cannot tell it from suspect-9: one address that is down, and one of a cluster that does not list it. `VERDICT_CLUSTER` serves both lists.
If all the reused machines are down, or silent for those 2 s, the old map still wins.

**Tests.** TestWhichClusterAListOfAddressesMeans, and the model's scripts but for that of ops10-6.
