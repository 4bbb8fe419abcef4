# backup-2. `restore` does not check that the data fits

**Expected to fail:** TestARestoreRefusesDataThatDoesNotFit.

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** In the test, 4 MB are restored onto a node with `--memory-limit 1MiB`, and the command exits with 0. Data beyond a node's real memory or disk was not tried.

**Cause.** `planRestore` places groups without their sizes or the nodes' limits.

**Not mended,** and nothing was tried.
