# A40. At the hard limit, a small command of many words was refused

**How it showed.** In a test that took all of a node's room for clients, an `EXISTS` of about 200 bytes got `NOTREADY`. The protocol says that commands of up to 4 KiB and 100 words go on. The refusal was true.

**Who found it.** Someone who did not write the change, in a review of the fixes.

**Cause.** The reader may keep 128 arguments without asking for room. It compared the capacity of their list with that number, and the list grows in steps that pass 128 before it holds 100.

**Fix.** It compares their number. The whole list is still counted, and is given back after the command if memory is short.

**Cost.** None.

**Test.** TestASmallCommandOfManyWordsIsNotRefusedAtTheHardLimit fails without the fix. It was not run on real processes.
