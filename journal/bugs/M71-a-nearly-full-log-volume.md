# M71. A nearly full `log` volume went unnoticed

**How it showed.** A node had 100 MiB left on the volume of its `log`. It kept leading, `status` showed no trouble, and `disk_free_bytes` said 132 GB.

**Who found it.** A testing model, on real processes.

**Cause.** Only the data folder itself was measured.

**Fix.** The node takes the least of the folder, `log` and `snapshots`, and names that one. The first two are measured as they were at the start, whatever is mounted over them since.

**Cost.** Two more system calls each second. A node whose own volume for `log` or `snapshots` has less than 512 MiB left now leads nothing.

**Test.** TestEachVolumeMayBeTheOneThatIsNearlyFull fails without the fix. In the first case the node now hands over, and says why.

**Not checked.** The measurement after a late mount.

**Tested** by a model that did not write the fix: the first case ran once on real nodes. The node led nothing, and named its `log` and the 99 MiB left.
