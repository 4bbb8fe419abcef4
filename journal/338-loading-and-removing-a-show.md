# 338. Loading and removing a show

**Problem.** A seller had to write a program to put a show's keys in, or to take them out. Such a program is run twice sooner or later, and the second run comes when seats have been sold.

## What a second run may do

| Option | Why not |
|---|---|
| `SET NX` alone, from the top | It keeps every key that exists. But a sale can also make a key go: a set of free seats that has sold out is absent, and would be filled again. And an interrupted `--replace` could not be resumed. |
| A file of progress beside the input | It does not exist for a pipe or on another machine, and a restore would take the keys back without it. |
| A mark in each slot, set with each write | It needs no IDs, and never expires. But it leaves up to 16,384 keys, among the show's own. |
| **One bookmark in the cluster, which names the IDs of the next writes** | **Chosen,** and the only one built. It costs one write for 500 keys. |

A run that resumes sends `CANCEL` for each of those IDs, and writes again only what is then void. So commands need not be the same in both runs, and a first run that is still alive is fenced.
If the IDs have expired, nothing can tell. Those keys are then only created, and with `--replace` the ones that were kept are named, and the status is 1. A run that is interrupted by a signal records that no write is open, so this needs a kill or an outage.

`--again` at first restarted an unfinished load too. Repeating an interrupted `--again --replace` would then have undone sales, so it now goes on instead.

The bookmark is named by a hash of the records, so saving the file in another way does not make a new load. Changing a value does. That load keeps what exists, and creates what does not.

## Reading

The whole file is read once before anything is written. Ninety-five variants of two samples, as people save them, showed one ordinary form that was refused, lines that end in a carriage return alone, which is now read.
Values are bytes: a date, a number or a composed letter is stored as it is spelled. A `ttl` without a unit is refused, and so is a column such as `ttl_ms` or `expires`, since leaving it out would make holds last for ever.

## Tags

`tags` tries suffixes until a section falls into a least booked group. It knows other shows only from `--avoid`: asking the cluster for its present load would give other tags on another day.

**The carts' 16 lists stay in 10 of 64 groups,** six of which have two. Other names would spread them. But gateways of 1b9dac7c compute `{carts:N}` themselves, and a cart with two records could be sold by one and voided by the other.
Spreading would at best halve the busiest group's share of the carts' writes, from an eighth to a sixteenth.

## Beside a sale, and alone

At 400,000 writes a second on a quiet 32-core machine, a load and a delete of 20,000 seats at the default rate left the write p99 at 22.9, 21.6 and 25.0 ms. Without them it was 25.0 and 21.9, and 356 in a disturbed run ([the method](341-the-archives-bars.md#figures)).
Each run finished one load and one delete, whose scans took most of the time. A load at `--rate 0` was not measured beside a sale.

With `--rate 0`, and three nodes on the same two cores of a busy machine, once each:

| | |
|---|---|
| Checking a million keys | 2.1 s, 87 MB |
| Loading them, in 500 tags | 29 s |
| 50,000 keys without tags | 3.6 s |
| A sorted set of 100,000 members, and 20 values of 1 MiB | 6.3 s |
| Listing and deleting the million, while a node was killed | 17 s |
