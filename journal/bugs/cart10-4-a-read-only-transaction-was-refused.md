# cart10-4. Before `finalize`, a transaction that only reads was refused

**How it showed.** `SINTERCARD` and `SCARD` of 15,000 members in a transaction got "reply too large" from a new proxy on old nodes. b01ab46a answered with 60,000.

**Who found it.** A model that tested the mended carts, on real processes.

**Cause.** [wire-9](wire-9-a-readers-transactions-were-logged.md) made such a transaction a joined read, which below level 12 stops after 1 MiB of replies or of work.

**Fix.** Below level 12 it goes through the log, as in b01ab46a. A reply that is too large is `EXECABORT` again, as the manual says, so TestATransactionThatOnlyReadsIsNotLogged now expects that code.

**What failed.** With only that, an idle group refused for 2 s after `finalize`, since its last entry was of level 11. A read outside the log now has the higher limits at any level.

**Cost.** wire-9 stays open until `finalize`.

**Tests.** TestBeforeFinalizeATransactionThatOnlyReadsHasItsWholeReply and TestAGroupThatIsIdleSinceFinalizeAnswersAWholeTransaction fail without the fix. The model's script passes.
