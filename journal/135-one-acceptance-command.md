# 135. One acceptance command

**The problem.** The runs on 320 machines were driven by scripts that were never in the repository. `compare/five-machines` needed Python and curl, knew exactly five servers, had no TLS, zones, orders or floor,
and left every network fault to the outside. A customer could repeat none of it.

**The decision.** `verdict accept` is in the binary, and replaces that folder. It keeps its one idea: every machine computes the same timetable and follows it, so there is nothing that takes commands from the network.

| Question | Options | Chosen, and why |
|---|---|---|
| Who sends the load | This process; or `bench` of the run's binary | `bench`. Half of credit is in the client, so an old build must bring its own. |
| A history that can be copied | Every write: 190 million in one sale, about 8 GB; or all operations on one block of seats in 2,048 | The sample (`bench --sample-writes`). No write spans blocks, so the checker's rule that it sees every write to its keys holds. The generators still check every answer, and late verdicts are counted over all writes. |
| Dropping packets | From outside, up to half a second late and for whole machines; or `nft` on the victim | `nft`. A leader must be cut from its peers and not from its readers, and it is known only a second before. The ports leave the set by a timeout in the kernel, so a command that dies leaves no machine cut off. |
| A power cut | A second program that restarts the node; or the same command again | The same command. It finds its place in the timetable, and appends to its records. |
| Who leads the hottest groups | Each of 320 servers asks for `status`; or each asks its own node | Its own node (`LOCATE`). A survey a second before the fault would disturb what is measured. |
| When a fault begins | By each machine's clock; or by the operator's | The operator's, read just before. Clocks were once found 34 ms apart, which is longer than a failover's detection. |
| What "pending" means | By times; or by terms | A hold counts if it committed in a later term than a write just before the fault. That needs no clock. It includes holds that waited in the client for credit. |

A timetable cannot wait, so a stage that is too short spoils the run. The report says so, and the run fails.

No test was removed or changed. The ramp, the surge and the delay of `compare/five-machines` have no kind of their own: a run's `bench` flags give the first two, and a delay still needs the network's help.
