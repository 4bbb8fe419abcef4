# reports7-2 and 3. `import` exited with 0, and sold seats were free

**Found by** a model that tried the public bug reports of similar systems. Each case showed in 3 runs of 3.

| Case | How it showed |
|---|---|
| The seats were in database 1 | `1 keys copied`. All 500 sold seats were free. |
| A rehearsal had run | `501 there already`. 201 keys differed, and 200 sold seats said `free`. |
| A writer still ran | 113 of 218, 132 of 262 and 109 of 235 new sales were missing. |

**Cause.** The status said that every write of the import had been answered. Nothing looked at the result.

**Fix.** [It compares the stores, and demands that Redis has stood still](../230-an-import-that-checks-itself.md).

**Tests.** TestAnImportLeavesOutNoDatabaseUnasked, TestAnImportAfterARehearsalSucceedsOnlyOnceTheStoresAgree, TestAnImportFailsIfRedisTakesAWriteAtAnyStep.
