# nohup-1. A test inherited an ignored hang-up

**Found by** a run of CI under `nohup`. In TestAnImportOfAFileLeavesNothingBehind, the import outlived its SIGHUP, and ended well after 100 s.

**The cause** was in the test. An ignored signal is inherited, and an import under `nohup` is right to go on.

**The fix.** If SIGHUP is ignored, the tests' process catches it instead, so that its children start with the default. The test is unchanged, and passes under `nohup`.
