# 232. Testing the archive and the import

A model that had not written them read [the archive](245-a-continuous-backup.md) and [the import](230-an-import-that-checks-itself.md), and then tried to break them on real processes, under a light load.

**Found and mended:** [an archiver reported cuts that no restore found](bugs/vault-1-an-archiver-reported-cuts-that-no-restore-found.md), and [an import took half of an append-only file](bugs/vault-2-an-import-took-half-of-an-append-only-file.md).

| Option for the first | |
|---|---|
| List the store before each segment | Two days have 170,000 files. |
| Look again only after a long silence | It needs a duration, which depends on the other archiver's `--keep`, and misses an emptied folder. |
| A lock or a file for the head | It would be the only file that is replaced. |
| **Ask for the segment before, after each write** | Chosen, and the only one built. A first draft would have waited for ever in an empty folder. |

## The archive

It found no hole in the argument for the cut. What failed was the store's part, which the simulator does not have.

| Tried, once each | Result |
|---|---|
| 20,364 writes on four nodes in 50 s, with two archivers. Nodes and archivers were killed and frozen, and replicas moved. Six restores of its 246 cuts, two of them to other numbers of groups. | Each had every write acknowledged before the cut, none sent after it, and an unbroken beginning of each client's writes. |
| Hashes, sorted sets, pools, short holds and a script with `TIME` and `math.random` in that load | The last cut equalled the cluster, also in 3 groups in place of 8. |
| The 8,800 IDs near those cuts, each by `FATE`, `CANCEL` and three forms of `REQ` | Archived ones kept their verdicts. Lost ones got `EXPIRED`, as did all in other groups. |
| 852 carts of three tags, through the Python client and a kill; four restores, two to other groups | None torn, once the gateway had finished the open ones. All that were sold before the cut were there. |
| A leaderless group, and then a lossy recovery | No cut, and the age grew. Then a new base. Cuts from before and after were restored. |
| An upgrade from 1b9dac7c | The archiver refuses until `finalize`. An ID from before kept its verdict through the archive. |
| A base, a middle segment and the last: a changed bit, short, empty, missing, foreign | All refused, but for a missing last segment, as the manual says. |
| 3 restores and 60 runs of `--verify` beside `--keep 200ms` | The restores were right. Two runs called a base missing that had just been pruned. |
| The manual's steps, with TLS | As printed |

**Left.** That false alarm of `--verify`. A foreign last segment makes `restore` name its base as missing, and not the segment. An archiver does not start on a damaged last segment until that is removed.
**Not tried:** faults of a bucket, a full disk, wrong clocks, a heavy load, and a rise of the level under a running archiver, which needs a level 12.

## The import

Against Redis 7.0: empty, binary and largest keys and values; a hash, sorted set or pool in Verdict, as surplus and under Redis's name; times to live in one store only;
two files with one key; a file cut short; another database; writers by script, `GETEX` and `SWAPDB`, and one that resets the statistics. It exited with 1 wherever the stores differed, but for the bug above and this:

**Left.** A key that Verdict alone has, and that expires within 11 s, is no surplus; that is the tolerance for expiry. `--replace` cannot overwrite a pool, though the error advises it.
