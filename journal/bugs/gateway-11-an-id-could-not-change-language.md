# gateway-11. An ID that Go began could not be resumed from Python

**Who found it.** A model that built a sale from the guide suspected it, and a model that tested the clients showed it.

**How it showed.** Go confirmed a seat under a stored ID. The same call from Python raised `Refused("IDREUSED …")`, though the seat was sold.

**Cause.** An ID belongs to one command, and the languages spelled a call differently: there were two forms each of hold, confirm and release, and three of extend.

**Fix.** All send the commands that the guide names. Go's `HoldAll` of one seat is `Hold`.

**Not chosen.** Trying the other spellings after `IDREUSED` would also cover old packages, but every language would have to know every form for good.

**Cost.** For one seat, the result of a hold or a confirm is `OK` or null, where it was 1 or 0. An ID that an old package began for these calls got `IDREUSED` from a new one, which is [carts-6](carts-6-an-old-packages-id-is-refused.md).

**Test.** TestClientsOfAllLanguagesWorkTogether, "an ID that another began": eleven calls, for each pair of the four languages.
