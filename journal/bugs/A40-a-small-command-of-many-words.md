# A40. At the hard limit, a small command of many words was refused

**How it showed.** In a test that took all of a node's room for clients, an `EXISTS` of about 200 bytes got `NOTREADY`. The protocol says that commands of up to 4 KiB and 100 words go on. The refusal was true.

**Who found it.** A model that did not write the change, in a review of the fixes.

**Cause.** The reader may keep 128 arguments without asking for room. It compared the capacity of their list with that number, and the list grows in steps that pass 128 before it holds 100.

**Fix.** It compares their number. The whole list is still counted, and is given back after the command if memory is short.

**Cost.** None.

**Test.** TestASmallCommandOfManyWordsIsNotRefusedAtTheHardLimit fails without the fix. It was not run on real processes.

**Tested** by a model that did not write the fix: clients held 772 MiB of a real node, and 8,080 commands of eight forms, 6 to 100 words and up to 4 KiB were sent to it, on plain and tagged connections. Without the fix 2,172 got `NOTREADY`, from 75 words on. With it none did, and 129 words were still refused.
The same promise was still broken for `WATCH` ([A70](A70-a-small-watch-was-refused.md)), which that count has only up to 30 words. Each watched key counts as 64 bytes more, towards a transaction's 4 KiB. With 651 MiB held, a `WATCH` of 49 keys of 20 bytes, or 60 of 5, waited 7.5 s and got `NOTREADY`, in 3 tries of 3. One of 48 keys went on, and so did all at 601 MiB.
