# K46. A full disk can fail the store until a restart

**Expected to fail:** TestAStoreCarriesOnAfterAFoldersSyncFoundNoRoom.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** If the sync of a folder or the snapshot of a lossy recovery finds no room, the node stores nothing more, even once there is room. Nothing is lost. See [journal 91](../91-a-full-disk.md).

**Cause.** After a failed sync, the store does not know which names are durable. In a lossy recovery, the node has already ended the old replica in memory.

**Not mended,** and nothing was tried.

**The test** shows the folder's sync. TestARecoveryThatFindsNoRoomStopsTheLog holds the other case as it is.
