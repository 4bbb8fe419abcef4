# 368. A harness for the sale of an hour

**Problem.** No published sale lasted over eight minutes, and none had carts, an archive and changing shows beside it. A slow leak would not have shown.

**Decision.** It is the kind `hour` of `verdict bench faults`, which already has the cluster, the namespaces, the faults and a generator that checks every answer.

    verdict bench faults hour --retention 5m --rate 600000 --keys 500000 --clients 300 --strict

| Question | Choice | Why |
|---|---|---|
| Why not `chaos` or `accept`? | | `chaos` keeps its whole history for the checker. `accept` is for many machines, and empties its archive instead of pruning it. |
| Faults | Kill, freeze, power-off and cut, in turn, at the hottest leader | But `n1` is never killed, and its memory is judged apart. Restarts would otherwise hide any leak. |
| The shop | Go, in the harness. Each show is loaded, sold through a waiting room and carts, audited and deleted. | `examples/shop` needs Python and a proxy, and cannot say what each answer must be. |
| The archive | A base each two minutes, kept for one; `--verify` at the end | Pruning then happens 30 times. |
| Flat | After ten minutes, the median of the first third against that of the last | Bases, snapshots and faults come in cycles, so single minutes differ. A leak of under 10% in half an hour passes, and shows only in the table. |

## Trials

**The hour itself was not run for this entry.** A quiet 32-core machine had six runs of 48 s, with the flags above but a retention of 8 s, and so a fault each four seconds.

| | |
|---|---|
| Five nodes' memory, from the second period on | 3.2 to 3.9 GiB |
| Their disks | 3.2 to 3.9 GiB |
| The archiver's memory; its files | 0.6 to 0.8 GiB; 0.5 to 0.9 GiB |
| Cores, of 32 | 22 to 24 |
| Write p99 of a period, with its fault | 55 to 614 ms in five runs. Another, from which the host withheld 233 core-seconds, fell behind by 3 s and left some unserved. |

Two runs met all targets, and two missed some. The other two were ended by a time limit while they deleted a show. None of the runs reported a wrong answer.

- **The rate** was not searched for. 600,000 operations a second leave a quarter of the cores. With the default retention a node then has 1.7 GB of data, and by these runs' ratios the nodes need 21 GB of disk and the archive 10.
- **`delete --match` took up to half a minute,** so only one or two shows were sold. It scans all keys twice, a thousand for each round trip of a busy node, and the harness ran it for two patterns. The harness now has one pattern, and deletes beside the next show. The command is unchanged: 50 million keys need 100,000 round trips. Scanning groups side by side would mend that.
- **Carts' notes are not flat.** They stay for a week by design. At 120 carts a second they should add a few percent in the hour.
- Six minutes on two cores, with 100 clients, were overloaded by other tests, and rightly missed `unserved`. From the third period on, `n1` stayed between 201 and 221 MiB.
