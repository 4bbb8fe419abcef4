# suspect-10. `verdict changes` lost the sales that its loader had not stored

**How it showed.** A loader behind a pipe was killed, and the pipeline was started again. About 410 of 600 sales never reached a loader.

**Who found it.** A model that tested suspected losses on real processes.

**Cause.** The cursor moved once a line was in the pipe.

**Fix.** Only a synced file moves a cursor. Behind a pipe, a group keeps its first cursor. The next run repeats the changes since then, and lists the keys again. [The options](../470-tools-that-cannot-know.md).

**Cost.** A pipe gets all of that again at each start. After a long run that is `trimmed` and a listing.

**Tests.** TestAnExportRepeatsWhatALoaderMayNotHaveStored, and the model's script. Two tests took a pipe for storage. TestAnExporterThatIsKilledMissesNoSale now writes to files, and demands the same. After its restart, TestAnExportPrintsNoChangeThatIsOlderThanTheListing allows repeats, but still none from before the listing.
