# 340. A shorter lead for IDs

**Problem.** After a restore, new IDs get `EXPIRED` for 61 s, because a lost write's ID may have been dated a minute ahead ([K41](bugs/K41-new-ids-expire-after-a-loss.md)). That minute is the *lead*. With an archive it is most of a small cluster's outage.

**Decision.** The setting `id-lead` lowers it, to as little as a second. The default stays, since programs of 1b9dac7c may rely on it.

| Where the lead lives | |
|---|---|
| In the map, and the backup's header | The header cannot tell whether a group had applied it, and replicas would judge one entry differently (argued). |
| **In each group's state** | Chosen. A restore or a recovery then fences by the very state that it starts from. Leaders offer it in the two spare bytes of the retention period, and states only ever take a lower one. |

| How it falls | |
|---|---|
| At once | An origin forwards a write only if its ID is valid for good. Such an ID would be ahead again, pass through the log without an outcome, and could take effect behind later writes. The proof has this counterexample. |
| The latest valid date stands still until the new lead reaches it | That is safe. But a group that is recovered in that minute has its fence above that date, and takes not even plain writes until it ends (argued). |
| **By half of the time that passes** | Chosen. Valid IDs stay so, and a fence is passed within 2 s. It takes up to two minutes. In a new cluster it applies at once, since time leaps from zero. |

An origin must not go by its own map, which may be old. So each status and each batch of answers has the group's lead, in the spare bits of a flag. At the default, no byte of any entry, snapshot or message changes.

**What it rests on.** The fence holds if no lost history had a longer lead than the state that is restored. So the setting is never raised, not even by a restore. One case remains, and is an assumption of the proof: a restore of an older state raises the lead for two minutes, and a second loss in that time is then met with a state from before the first.
The second of slack for clocks is unchanged. But at the default an ID from a right clock has a further minute of it, which a short lead gives up.

A restore with `--groups` drops all outcomes, also of IDs from before the lead fell, and keeps the whole minute.

**With `id-lead 1s`,** the first new ID committed 0.26, 0.03 and 0.03 s after `restore` had returned, on one node with an empty backup. The command itself takes about 5 s. What so short a lead costs idle groups, whose first write may need a further round trip, was not measured.

## Checks

- The proof has the step `narrow_lead`, two more invariants, and a counterexample for each of the two rules.
- The simulator's script `lead` lowers it during storms, dates a fifth of all IDs at the edge, and always ends in a lossy recovery. 2,000 seeds passed. A fence by the lead that is wanted, and not yet reached, executed an ID twice at seed 23. An origin that ignored the lead failed at once.
- Without that script, the digest of 20 seeds is the same before and after.
- The check that a group without a majority serves nothing took an ID's date for the time of its first sending. It now also asks whether the write was sent before.
- **One of 1,500 further seeds failed, and the check is at fault.** In seed 2291, a recovered group changed its leader before its first write. The second leader had held the snapshot 1.1 ms longer than the first, and counted that, as it may. The check `stopwatch` counts from the last write, but after a recovery from the first entry, even one without writes.
  It now counts from the recovered state ([365](365-a-review-of-leads-loads-and-clients.md#the-check-of-the-stopwatch)).
