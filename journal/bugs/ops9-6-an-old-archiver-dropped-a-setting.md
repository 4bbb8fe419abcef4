# ops9-6. An old archiver dropped `id-lead` for good

**Found by** a model that tested the upgrade from b01ab46a.

**How it showed.** An archiver of b01ab46a ran on past `finalize` and `config set id-lead`. A restore had the old lead, also after a new archiver had taken over.

**Cause.** The old one stored the settings' new version without the field that it does not know. The new one took only a higher version.

**Fix.** It takes an equal version too. The cuts that the old one marked still lack the setting, so upgrade the archiver before `finalize`.

**Test.** TestASettingThatAnOldArchiverDroppedComesBack.
