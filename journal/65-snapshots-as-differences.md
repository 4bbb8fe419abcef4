# 65. Snapshots as differences

**Problem.** A replica that has missed more than the log keeps is sent a snapshot, though it still holds nearly every key: most seats never change.

## The options

1. **Patch the receiver's state in place** with what has changed (argued). That saves the most. But it needs a record of deleted keys, the state is no longer
   the result of any prefix of the log while it lasts, and the disk still needs a whole snapshot afterwards.
2. **Keep more log** (argued). At the peak, five minutes of it are many times the state.
3. **Shorten the snapshot's chunks**, which is what we built. A key whose version is not above the receiver's latest goes as its hash and version, 13 bytes. Outcomes that were committed by the
   receiver's index go as a range of rows. The receiver copies both from its own state, and gets the very bytes that the source made. A deleted key is simply not mentioned.

With the third, the snapshot's cursor, the loader, the disk and the proof are as they were. Each chunk carries its checksum, so a wrong base cannot give a wrong state:
the fetch fails, and the next asks for a whole snapshot. A blank replica always does. Stored responses and watches are sent whole.

## What it saves, and what it does not

With a hundredth of 200,000 keys changed, 3.7% of the bytes are sent. One core makes differences at 14 GB/s and undoes them at 3.4 GB/s (`BenchmarkDifference`, on a busy machine).

It saves only the network. The receiver still loads and writes the whole state, and on a quick network that is what takes the time. After 5 minutes away, with about 1.5 GB of state,
a node took 7.5 s from serving to ready with differences, and 5.0 s with whole snapshots (one run each, on different machines). So there it may well be **slower**.
We keep it because it spares the sources' links, which the sale shares, and because at 1 Gbit/s the whole would take 13 s (argued).

After a whole retention period every outcome is new, so the saving is then only the keys.

## Can the tests fail?

`TestAgainstModel` leaves states behind at random, sends later snapshots as differences from them while writes go on, and requires each chunk to come back byte for byte.
Five bugs were planted in turn, and each was caught: the version and the index each off by one, a refusal taken for old, a wrong row number, and no checksum.
