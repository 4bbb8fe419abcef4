# gateway-1. `List` of a `Tag` left out keys whose tag is not at their start

**Who found it.** A model that tested the Go client saw it once, and a model that tested the clients and the proxy repeated it.

**How it showed.** Of three sold seats named `seat:{gig}:N`, the listing and then the changes gave only the one that was sold after the listing. A map would show the others as free.

**Cause.** `List` sent `MATCH {gig}*`, a prefix, while `CHANGES` covers the whole tag. No pattern could name a whole tag.

**Fix.** `SCANV cursor TAG key` does, and `List` sends it. The replicas already listed by tag, so no message between nodes changes.
The reverse gap was there too: `CHANGES {gig}` reports the key `gig`, which no listing has. The client now drops it.
`List` also clamps a time to live of over 292 years, as `GetV` does.

**Not chosen.** Listing the whole group and filtering needs no new option, but reads about 780,000 keys for one section at the customer's size.

**Cost.** An older node refuses the option, so nodes are upgraded before such programs.

**Test.** TestATagsListingAndItsChangesHaveTheSameKeys.
