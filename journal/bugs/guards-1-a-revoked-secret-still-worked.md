# guards-1. A revoked secret still read, deleted and administered, minutes later

**Found by** a model that tested the guards.

**How it showed.** A client pipelined three `MGET`s of 60 MiB and then its real commands, and read nothing. Its line was deleted from the users file. 330 s later it read on: it saw and deleted 1,000 sales that were made after the revocation, and an admin's `VERDICT pause` ran.
Also, a line that was commented out with `//`, or a file whose only user was deleted, left the secret in force.

**Cause.** `EndRevoked` only stopped the reading. What had been parsed counted as begun, though it waited for as long as the client liked. And a users file was taken whole or not at all.

**Fix.** A command has begun only when the cluster has it.

- `pipeline.run`, the one way to the cluster, dismisses the calls of a revoked connection. The few commands that act by themselves ask after their barrier (`awaitTurn`). A `CHANGES` that blocks drops its page.
- After 5 s the socket is closed, and the requests are withdrawn.
- A connection remembers each login under which commands may still wait. Otherwise `AUTH` with a second secret, or `RESET`, behind the pipeline would hide the first.
- A long HTTP request is closed within a second.
- The good lines of a users file are in force, whatever else is in it. An empty or deleted file lists nobody. A start still refuses such a file.

**Rejected.** Closing at once is simpler, but loses the replies to writes that commit, and libraries then send those again. Locking everyone out when the file cannot be read: a shortage of open files would become an outage, and nothing is known of such a file.

**Cost.** One atomic load a command; not measured. A typing mistake in a line now locks that user out. The refusal is `NOTREADY`, so that a proxy with a new secret sends the command again.

**Tests.** TestNothingOfARevokedUserStartsAfterwards, TestARevokedConnectionIsClosedThoughItIsOwedReplies, TestASecretThatIsGoneFromABadFileIsRevoked.
TestOnlyAFileThatHasSettledIsLoaded now expects the callback after a failed load too, since such a load can revoke.
