# cart11-2. A load of some lines of an extract deletes carts' marks

**How it showed.** A pool was deleted, and only its line was loaded. Its five sold carts became `TORN`, and their refunds gave no units back.

**Who found it.** A model that tested undoing a show, on real processes.

**Cause.** A mark that the file lacks is taken for a later sale, and is deleted.

**What was considered.** A file with sold units and no marks could be refused, but that is also the backup of a pool that was sold without carts until then. A count of the tag's keys on each line would show the cut. Neither was tried.
The manual now forbids the cut, and a comment no longer offers it.

**Expected to fail:** TestALoadOfOneLineOfAnExtractKeepsTheCarts
