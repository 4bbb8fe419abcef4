# X1. Running out of open files failed the disk until a restart

Also found as S3.

**How it showed.** Idle connections took a node to its limit on open files for a few seconds. Strangers could do that, with no secret.
The log's next `open` failed, and the node stored nothing more. On a majority of the nodes, that stopped the cluster until they were restarted.

**Cause.** Every error of `open` counted as a failure of the disk. And no port looked at the limit: the lobby held 8,192 guests under any limit, and nothing bounded other connections.

**Fix.** `vfs.OS` waits while the error is `EMFILE` or `ENFILE`, and logs why. The disk is then only stalled.
`lobby.Share` divides the limit among the three ports, and leaves the rest to the disk and the peers. On the client port a connection has a *place*, or is in the lobby.
From the lobby it may authenticate and send `VERDICT`, for which an admin gets one of a few more places. So an operator gets in when clients hold all of theirs.
If `accept` finds no file, the client port reads the limit again, since it may have been lowered.

At first the lobby held only an eighth of a low limit. With TLS, a larger crowd of gateways then never got in: a full lobby closes its oldest, which is the one whose turn for a handshake is next.
So the lobby also uses the files of the free places, and those who wait for their turn may fill only half of it.

**Cost.** A node takes fewer clients than before: 368 under a limit of 1,024, and 53,184 under 65,536. The rest get `NOTREADY`. Lobbies are smaller under a low limit.
A crowd that is larger than the limit allows still gets in slowly: twice as many as there were places, retrying every 50 ms, took 9 s to over 15 s to fill them on a busy machine.
The HTTP port closes its oldest connection beyond 512. Each command tests one more flag; that was not measured.

**Tests.** TestIdleStrangersDoNotFailTheDisk, TestAClusterServesAgainAfterItHasRunOutOfOpenFiles, TestClientsCannotUseUpANodesFiles,
TestClientsLeaveFilesAndAnOperatorStillGetsIn, TestALackOfFilesIsWaitedOutAndLogged, TestSharesLeaveFilesForTheDiskAndThePeers,
TestACrowdGetsInUnderALowLimitOnFiles, TestHandshakesThatWaitLeaveHalfOfTheLobbyFree.

**Checked** by a model that did not write the fix: a crowd of 1,471 TLS clients under a limit of 4,096 found that the smaller lobby kept nearly all out: 39 were in after a minute. With the mending above, all are in after two seconds.
Strangers made over 11,000 connections a second, under limits of 1,024 and 20,000, and `status` got in 30 times of 30 on loopback. On a slower path such a flood can keep an operator out, as security.md says.
The test of running out of files fails without the wait. The given tests differ only in their marks and helpers' names. 30,000 connections were not tried, since the machine's limit was 20,000 files.

**Checked** again, for the lobby that grows, by a model that did not write that: TestHandshakesThatWaitLeaveHalfOfTheLobbyFree fails without the limit, and passes with the race detector. That the lobby and the places together keep to their files was read, not measured.
