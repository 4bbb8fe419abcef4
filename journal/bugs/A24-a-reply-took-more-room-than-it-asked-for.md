# A24. A large reply to `FATE` took more room than it had asked for

**How it showed.** On a busy machine, TestStalledConnectionsAreClosedOnlyWhenTheirRoomIsNeeded failed in 9 of some 270 runs of its case `FATE`: connections held up to 34 MiB under a hard limit of 32.

**Who found it.** A developer, in a run of the tests.

**Cause.** A reply asked for room for its responses, but its buffer also had 128 bytes for each verdict. Connections that were granted room at the same moment each took that much more.

**Fix.** It asks for both.

**Cost.** None.

**Test.** The same test, unchanged, passed 600 times of 600 under the same load. Without the fix it fails only now and then.

**Tested** by a model that did not write the fix: six hundred connections asked a real node for three replies to `FATE` of 3 MB each, and read none. `held_bytes`, sampled every few milliseconds for 12 s, never passed 768 MiB. That was not run without the fix.
