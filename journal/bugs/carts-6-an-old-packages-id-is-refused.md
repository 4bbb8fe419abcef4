# carts-6. An ID that an old package began gets `IDREUSED` from a new one

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** A `confirm` of one seat under a stored ID, begun by the Python package of d0d74786 and resumed by the new one, or the reverse, raised `Refused` though the seat was sold.

**Cause.** [gateway-11's fix](gateway-11-an-id-could-not-change-language.md) changed how the call is spelled, and an ID belongs to one command.

**Not changed.** A fix needs the old spellings in each package or in the nodes, and that code would serve only old programs. It is a cost of the upgrade instead. [The changelog](../../CHANGELOG.md) gives the step: settle such an ID with `cancel`, which tells its outcome whatever the spelling.

**Test.** None, since it needs the old package.
