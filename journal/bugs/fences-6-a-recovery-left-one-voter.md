# fences-6. A lossy recovery left a group on one voter

**Who found it.** A model that tested the fixes to rejoining.

**How it showed.** Five recovered groups got three voters each, and the sixth got one. A graceful restart then stopped it. [The first fix of orders-2](orders-2-a-lossy-recovery-overfilled-the-survivors.md) had caused this.

**Cause.** Room went to the groups in their order.

**Fix.** Every group gets its second voter before any gets a third. The second is added even without room, since a refused write is better than one on a single disk.

**Cost.** Survivors that are very full can still pass their limit. Only the table of `status` shows that a group has two voters.

**Test.** TestARecoveryGivesNoNodeMoreThanItHasRoomFor fails without the fix.
