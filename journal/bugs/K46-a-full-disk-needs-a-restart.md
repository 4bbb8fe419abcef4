# K46. A full disk can fail the store until a restart

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** If the sync of a folder or the snapshot of a lossy recovery finds no room, the node stores nothing more, even once there is room. Nothing is lost. See [journal 91](../91-a-full-disk.md).

**Cause.** After a failed sync, the store does not know which names are durable. In a lossy recovery, the node has already ended the old replica in memory.

**Fix, for the recovery.** Its snapshot waits for room, as the log does, and the node reports that it is full meanwhile. TestARecoveryWaitsForRoom replaces TestARecoveryThatFindsNoRoomStopsTheLog, and like it cuts the power while there is no room.

**What failed, for the folder.** Repeating the sync until it succeeds was built, and passed the marked test. Two fault tests refused it, which demand that no failed sync is ever trusted again. They are right for a file system without a journal, which may drop the change and then report success. A restart costs less than a lost name, so it was taken out.

**Fix, for the folder.** [Each name is written anew](../345-a-folder-sync-that-finds-no-room.md) before the next sync. TestAStoreCarriesOnAfterAFoldersSyncFoundNoRoom fails without that.
