# ops10-4. `import --rdb` exited with 0 without a sale from the second of the save

**How it showed.** A seat was sold 0.3 s after `SAVE`. With a true `--last-write` in whole seconds, the import left it free.

**Who found it.** A model that tested the fixes of [journal 470](../470-tools-that-cannot-know.md) on real processes.

**Cause.** The file's time is in whole seconds, and an equal time passed.

**Fix.** The file must be from a later second.

**Cost.** A file that was saved within the second of the last write must be saved again.

**Tests.** TestAnImportTakesNoFileFromBeforeTheLastWrite, which now saves its good file in a later second, and the model's script.
