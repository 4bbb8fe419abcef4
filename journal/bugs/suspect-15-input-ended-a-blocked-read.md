# suspect-15. Input behind a blocked read ended it with null

**How it showed.** `XREAD BLOCK 0` gave null as soon as 32 KiB of commands waited behind it.

**Who found it.** A model that tested the suspected bugs, on real processes.

**Cause.** So much unread input may hide a hang-up, so the server ended every block. That suits `CHANGES`, whose empty page is true at any time.

**Fix.** The server reads ahead, and so sees the hang-up. Once it has no room for that, at 32 MiB or sooner, the command gets `NOTREADY`.

**Cost.** Such a connection can hold up to 32 MiB more, within the server's limit.

**Tests.** TestInputBehindAWaitDoesNotEndItWithNothing fails without the fix, and the model's script passes.
