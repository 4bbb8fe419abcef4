# J230-a. `import` exited with 0 from a stale or renamed file

**How it showed.** Sold seats were free after an import from an earlier `dump.rdb`, or from an append-only file under another name.

**Who found it.** A model that reviewed the import.

**Cause.** The file's age was only printed, and a copy resets it. An append-only file was known by its name or its last nine bytes.

**Fix.** `--rdb` needs `--last-write`, which is compared with the time inside the file. A base is known by its own field, and commands after the end by the file's sum. [The options](../470-tools-that-cannot-know.md).

**Cost.** One more flag, and one more reading of the file.

**Tests.** TestAnImportTakesNoFileFromBeforeTheLastWrite and TestAnImportTakesNoAppendOnlyFileUnderAnotherName. The other tests of imports give the new flags.
