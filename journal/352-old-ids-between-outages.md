# 352. Old IDs between outages

## The problem

The audit's plan `copies` failed `id-window` in every run ([298](298-a-review-of-the-critical-path.md#still-open)), so `audit/short.sh` could not exit with 0.

A model that wrote neither the floor nor the judge ran it again, on three starved cores, with seed 1. Two of 637 cases broke. One that was traced was 52 s past the retention period, and committed once.
Its group had served in ten stretches since the ID was due, and no group had served for more than 8.7 s on end.

## Who is wrong

- The brief asks that an ID is applied at most once. A floor that lags keeps more outcomes, so it cannot break that.
- The manual keeps an ID valid while its group cannot serve, and afterwards for up to ten election timeouts. That is 10 s in this plan, and a new outage always came first.
- The judge demanded expiry after 21 s of service *in all*. That follows a rule of the code, whose count is kept on disk. No document promises it, and this plan takes the disks back to old copies.

So the judge was wrong.

## Options

| Option | Verdict |
|---|---|
| Expire sooner | A write that waited through the outages would get `EXPIRED` in place of its outcome. |
| Raise the 21 s, or drop the check for this plan | Blind in plans that need no allowance. |
| Excuse an ID unless its group was seen to commit without a gap | A group with few writes always has gaps, so it would never be judged. Not built. |
| **Keep the 21 s, and excuse only what the manual does** | An ID passes if, from when it was due until it was sent, the record's faults never left a majority for the manual's extra time. |

The first version counted only nodes that were down or frozen, and still raised both alarms: the bare majority was rejoining for seconds. Such a node does not vote, so it counts too.

## The cost

The same record now has no wrong answer, and 608 cases where it had 637. The other 29 are IDs that the outages may have kept valid, so either answer is true of them.
A fresh run of `copies`, with the three cores to itself, exited with 0, and had 409 cases.
Where a majority once lasts for 2 s, or ten election timeouts, after an ID was due, it is judged as before. No case of TestTheWindowOfIDs changed, and three new ones try the rule just inside and just outside its bounds.
