# 290. Checking streams, and collections in `chaos`

Streams are one more `Family`, so [the checks of collections](241-checking-collections.md) cover them. Forms with `*` go only to the model, which takes the ID from the reply and demands that it rises. Only Valkey judges `XINFO`, `XAUTOCLAIM` and `XSETID`.

| Check | Result |
|---|---|
| 800 pipelines of 60 commands, transactions or scripts, a third of them on streams, against Valkey 9.1 | No difference. Times, the figures of Redis's tree, and what `~` removes are not compared. |
| The simulator's script `waits`: clients block at nodes and proxies through storms of faults, hang up and resend | 500 plays passed. Now 15% of seeds play it, since one takes 60 ms. |
| Six bugs planted in waiting | Each is caught five times within 410 seeds. "The next in line is not roused" first needed over 10,000: a delivery changes the key, and so rouses the next anyway. The script now also destroys a group. |
| `TestStreamsAreFollowedAndSharedWhileLeadersDie` | Followers get every entry once and in order, and workers acknowledge each once. |
| `verdict chaos --collections`, which is new; six nodes on two cores | In 30 s and in 150 s, 165,000 operations followed the model. It sends no `BLOCK`. |

**The longer run of `chaos` failed the check `prompt`.** One of 527 writes that were pending across an election was answered 412 ms after its group had a new leader; the limit is 400.
It was a `REQ … XADD` at a node that a `bridge` fault had just cut off from three others. Builds and another test ran on the same cores. The cause was not examined, and the run was not repeated.

## Tests that changed

- `TestCollectionsAreForecastAndSaved` demands that some write is decided. In its odd seeds, the first shortage ends all deciding, and with the new draws it came before any. Shortages now begin after the first decided write; the demand is the same.
- `TestCollectionsFollowTheirModelWhileLeadersDie` takes `NOGROUP` for a read's reply, as it does `WRONGTYPE`, and so judges it.
- Every test that draws from all families has two more keys, and a third of its commands are now on streams.
- The tests of unbounded work and of late plain writes have further cases.
