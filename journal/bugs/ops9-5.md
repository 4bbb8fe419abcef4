# ops9-5: `load` passed lines that the cluster refuses, and `restore --tag` refused a show for one wide entry

- **Found by** a model that tested the operator's tools.
- **It showed** as a file that passed `--check`, and then stuck after 1,449 of 2,001 keys; and as a failed extract of a stream with an entry of 2,001 fields.
- **Cause.** The check had its own idea of the limits, and did not look at a stream's commands. The extract shared the limit of `import`, which writes through a script.
- **Fix.** The check runs the load's own writes for each stream, and for each key with a large member, in a state machine in memory. The extract has no limit, and the load adds a wide entry to its draft with a plain `XADD`.
- **Cost.** The check takes about 80 µs more for a small stream, and the memory of one such key at a time.
- **Tests.** `TestTheCheckRefusesWhatTheClusterWould` and `TestAShowWithAWideEntryIsRestored`.
