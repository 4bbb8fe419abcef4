# backup-2. `restore` did not check that the data fits

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** In a test, 4 MB were restored onto a node with `--memory-limit 1MiB`, and the command exited with 0. By reading, data beyond a node's real memory would have killed it, and data beyond its disk would have left a half-founded cluster.

**Cause.** A node loaded whatever it was sent.

**Fix.** After each piece, the node compares its memory in use with the ceiling that also bounds catching up. It compares the groups that are complete with its limits on memory and disk.
If they are over by more than half, it frees them all, and refuses. That is before any node writes.

| Not chosen (argued) | Why |
|---|---|
| Check in the plan, by the sizes in the file | A pipe does not tell them, `--groups` changes them, and small keys take much more memory than file. |
| Refuse anything above the limit | A full node holds up to a third more, so its backup would not fit on its like. |

**Cost.** The refusal comes only once the data has been sent. A restore that is between the limit and that margin succeeds, and the cluster then refuses growth, as `status` says.

**Test.** TestARestoreRefusesDataThatDoesNotFit has both limits on memory, and restores a smaller backup onto the same node afterwards. The disk's limit was tried once, on a small tmpfs.
