# surge-1. Confirms waited out their timeout, and writes ended as `Unknown` with no cut

**Found by** [470 clients on fifteen servers](../257-homes-on-fifteen-servers.md). A model that tested surges then showed it on one machine, with one hot group: 51 to 611 `Unknown`, and 1,681 to 10,928 confirms and releases that timed out.

**The cause.** Clients flooded the nodes that they had not been using. The holds that those shed then stood before the confirms, in windows of one request.

**The fix and the tests** are in [journal 505](../505-the-smallest-repair.md).
