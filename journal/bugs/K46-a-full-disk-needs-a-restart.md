# K46. A full disk can fail the store until a restart

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** If the sync of a folder or the snapshot of a lossy recovery finds no room, the node stores nothing more, even once there is room. Nothing is lost. See [journal 91](../91-a-full-disk.md).

**Cause.** After a failed sync, the store does not know which names are durable. In a lossy recovery, the node has already ended the old replica in memory.

**Fix.** Both steps now wait for room, as the log does, and the node reports that it is full meanwhile. Repeating a folder's sync is as safe as the restart was, which also trusted a later sync. That file systems do not drop a change of names in silence is argued, not tried.
A failed sync of a *file* still stops the store, whatever its cause, since its data may be gone.

**Tests.** TestAStoreCarriesOnAfterAFoldersSyncFoundNoRoom and TestARecoveryWaitsForRoom. The latter replaces TestARecoveryThatFindsNoRoomStopsTheLog, and like it cuts the power while there is no room.
