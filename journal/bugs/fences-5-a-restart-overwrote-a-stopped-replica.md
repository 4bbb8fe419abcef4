# fences-5. A restart overwrites a replica that had stopped

**Who found it.** A model that tested the fixes to rejoining.

**How it shows.** A replica stopped for its other history. The group took 60 MB of writes, and the node restarted. A snapshot then replaced the replica.

**Cause and fix.** Two bugs, whose entries have the fixes and the tests: [a restart forgot the stop](fences-4-a-restart-forgets-a-stop.md), and [a trimmed log left nothing to compare](consensus-1-two-histories-unnoticed.md). Either fix alone prevents this.
