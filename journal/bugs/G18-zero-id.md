# G18. `WithID` of a zero ID wrote twice

**How it showed.** A gateway that had lost its stored ID resumed an increment with the zero value. It was committed a second time.

**Cause.** The client took a zero ID for none, and made a new one.

**Fix.** The option records that an ID was given. A zero ID is refused with `ErrBadID`: as `Unknown` for `WithID`, since the first attempt may have taken effect.

**Cost.** A caller that passed a zero ID to get a new one must leave the option out.

**Tests.** TestAZeroIDIsRefusedAndNotReplaced.

**Checked** by a model that did not write the fix: its test fails without it. The data commands refuse an empty `--id`, by reading.
