# fences-4. A replica with another history can be elected, and stop the others

**Open.** It takes more old disks than the fault model allows.

**Who found it.** A model that tested the fixes to rejoining.

**How it shows.** A replica had [stopped](consensus-1-two-histories-unnoticed.md), with the longer log. After all processes restarted, it led, and the four others stopped. Two of them were then taken for old copies, so the group needed a lossy recovery. Once it won without any restart of the others.
Before replicas compared their histories, the group served two different values instead.

**Cause.** The stop is kept only in memory, and standings and votes carry no fingerprint.

**What a fix needs.** Nothing was built, for lack of time. The stop must be stored, with a way for an operator to undo it. Standings must be compared before their record of acknowledgements is believed.

**Expected to fail:** TestAStoppedReplicaStaysStoppedAfterARestart
