# 171. A regrouped cluster starts above every old group

## The problem

[Journal 139](139-a-restore-to-other-groups.md) put each new group above the clock and the old groups that gave it slots. That is enough for a key's version and a key's IDs.
But a position names its group by number, and new group 3 may have none of old group 3's slots. If that old group was ahead of the clock, its positions could be given out again.
A lossy recovery puts a group a little ahead, and wrong clocks can put it far ahead.

The command reads a backup once, perhaps from a pipe, and sends the first new group before it has seen the last old one.

| Option | Why, or why not |
|---|---|
| Read the backup twice | Not from a pipe. |
| Put the highest values in the backup's header | The header is written first, and older backups lack them. |
| Raise the charter's one time until the clock covers everything | It needs no new field. But a high term or version would then fence off IDs for as long, and a high time would put the indexes ahead of the clock, on which a later recovery relies. |
| **Send the highest term, index, time, floor and version with the charter** | Built. The charter goes to the nodes after the last group, and each applies it when it reopens a group. The others were argued. |

## What it costs

One old group whose time was ahead now makes all new groups refuse IDs until the clock has passed it. That was journal 139's reason for the weaker rule. The command prints the true end of that time.
Nodes of an earlier release ignore the field, and give the earlier guarantee. A restore to the same number of groups is unchanged, since each group carries on its own history.

## Tests

`TestEveryNewGroupStartsAboveAnOldOneThatWasAhead` restores four groups as three, with the last far ahead. Without the change, two of the three start below it.
The helper `merged` in `core/kv` passes another argument. No test was removed or loosened.
