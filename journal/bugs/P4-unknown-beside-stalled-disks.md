# P4. When a majority's disks stalled, connected nodes said `unknown`

**How it showed.** No link was cut, and three of five disks hung. About 4.5 s later every write got `unknown`. A node that reached the replicas through a peer said so after two timeouts.
The brief allows `unknown` only from a node that is cut off from a majority.

**Cause.** After twenty timeouts, a replica with a stalled disk stopped announcing itself. The others then counted no majority, and the origins took that for a cut.
Behind a peer, an origin counted the time for which the majority had waited for its disks as time without a way.

**Fix.** Such a replica goes on announcing itself, as *mute*. A mute replica counts as in touch, and for nothing else, so elections go on without it as before.
If it were an ordinary rival, its newer log could hold up a cold election for ever. An origin behind a peer no longer looks at the disks.

**Cost.** Writes wait for as long as a majority's disks hang, and hold their connections' memory. Three messages have changed, so the peer protocol is version 11.
The proof is not affected: it lets any voter run at any time.

**Tests.** TestStalledDisksCutNobodyOff. Two tests demanded an answer from a node that reaches a stalled majority through a peer, which could only be `unknown`. They now demand that the write waits for forty timeouts,
and commits once the disks are back: TestAVoterThatCannotBeAskedDoesNotMakeUpForAStalledDisk, and TestANodeBehindAPeerWaitsForAMajorityThatCannotWrite, which succeeds TestANodeBehindAPeerIsCutOffFromAMajorityThatCannotWrite.
The simulator's trials no longer demand `unknown` in that case, and its audit no longer excuses it.

**Checked** by a model that did not write the fix: TestStalledDisksCutNobodyOff fails if a mute replica does not count as in touch. The audit's `stalls` and `failed-disk` had no wrong `unknown`.
The two changed tests were read, and demand more than before, since the write must also commit. None of the fix's tests noticed if a mute replica became an ordinary rival.
TestAMuteReplicaWithTheNewestLogDoesNotHoldUpAColdElection now does. TestAMuteLearnerHidesNoCut and TestAMajorityThatIsMuteInAColdStartCutsNobodyOff found nothing wrong.
