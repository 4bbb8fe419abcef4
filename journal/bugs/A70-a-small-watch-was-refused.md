# A70. At the hard limit, a small `WATCH` was refused

**How it showed.** While clients held 651 MiB of a node, a `WATCH` of 49 keys waited 7.5 s and got `NOTREADY`. The protocol says that commands and transactions of up to 4 KiB and 100 words go on. The refusal was true.

**Who found it.** A testing model of [A40](A40-a-small-command-of-many-words.md)'s fix, on real processes.

**Cause.** Each watched key is charged 64 bytes besides itself, and those counted towards the transaction's 4 KiB.

**Fix.** For the first 100 keys they do not. They still count as held. `EXEC` asks room for them once, where it asked twice, since they are not copied.

**Cost.** A small transaction can hold 6,400 bytes more, which brought A83.

**Test.** TestASmallTransactionOfManyWatchesIsNotRefusedAtTheHardLimit fails without the fix. In the testing model's case, every command now goes on at once.

**Tested** by a model that did not write the fix: on real processes the first case passes, and with 772 MiB held so does a `WATCH` of nearly 4 KiB, of 4 keys or of 99.
The documented 41 KiB no longer held. A connection that watched 100 keys and left small reads unread held up to 42.6 KiB, and at most 31.4 without the watches. The sum for the node stayed within its bound. See [A83](A83-a-share-without-its-watches.md).
