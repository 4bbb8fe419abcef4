# load-1. A resumed load exited with 0, and lacked keys

**Found by** a model that read `verdict load`. No release has it.

**How it showed.** A load was interrupted, the half loaded show was deleted, and the load was run again, with or without `--again`. It wrote only the rest, and exited with 0.
Likewise, an interrupted load that was run again with `--replace` replaced only the rest.

**Cause.** The bookmark has no tag of the show, so it outlives the show's keys. And it did not say how the earlier keys had been written.

**Fix.** A resumed load looks for the earlier keys, prints how many are gone, and fails if all are. It refuses `--replace` if an earlier run had none.

**Left.** If only some are gone, it exits with 0: a sale empties keys too. And a failure there would have a script repeat `--again --replace`, which starts a finished load anew, and so undoes sales.

**Test.** TestAResumedLoadDoesNotPassForOneThatWroteEveryKey.
