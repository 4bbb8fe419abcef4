# carts-6. An ID that an old package began got `IDREUSED` from a new one

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** A `confirm` of one seat under a stored ID, begun by the Python package of d0d74786 and resumed by the new one, or the reverse, raised `Refused` though the seat was sold.

**Cause.** [gateway-11's fix](gateway-11-an-id-could-not-change-language.md) changed how the call is spelled, and an ID belongs to one command.

**Fix.** After `IDREUSED`, Python, Node and Go's `Client.HoldAll` send what their earlier release did. That cannot be executed, since the ID has an outcome. It gets that outcome, or `IDREUSED` again.

**What no release can mend** is the reverse, since the old package is what it is. The nodes could treat both spellings as one command, but outcomes keep the hash of the old one, and its result differs.
[The changelog](../../CHANGELOG.md) gives the step: settle such an ID with `cancel`. That also goes for the Java example, and for a Go `Command`, which is one spelling by design.

**Cost.** An ID that really is reused takes a second request to be refused.

**Test.** TestClientsResumeTheIDsOfTheirEarlierRelease.
