# cart11-2. A load of some lines of an extract deletes carts' marks

**How it showed.** A pool was deleted, and only its line was loaded. Its five sold carts became `TORN`, and their refunds gave no units back.

**Who found it.** A model that tested undoing a show, on real processes.

**Cause.** A mark that the file lacks is taken for a later sale, and is deleted.

**Fix.** [An extract says how many lines it has](../538-three-holes-in-an-undo.md), and one that has lost some changes no cart.

**Test.** TestALoadOfOneLineOfAnExtractKeepsTheCarts.
