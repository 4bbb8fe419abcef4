# seller-1. Node's `finishCarts` broke carts with a key that is not UTF-8

**Who found it.** A model that built a sale from the gateway guide.

**How it showed.** A Python gateway sold seats of a section whose name was Latin-1, while a Node gateway ran `finishCarts`. In 12 s, 19 to 35 carts were told `sold` with seats left free, which another buyer bought.

**Cause.** Each step of a cart returns the next one's words. Node decoded them as UTF-8, which turns a stray byte into U+FFFD, and sent them back.
The step found no hold under the changed tag, and voided the other parts, even sold ones ([seller-3](seller-3-a-sold-part-was-voided.md)). Java decoded in the same way. In both, `follow` merged keys that differ only in such bytes.

**Fix.** Decoding loses nothing, in any reply. A stray byte becomes a lone surrogate and is sent as that byte again, as Python did already. A string with any other lone surrogate is refused before it is sent.

**Not chosen.** Passing only a cart's steps as buffers leaves `follow` and `listing` wrong. Refusing such keys when a cart opens breaks Go and Python programs that work.

**Cost.** Node checks each string that it sends or receives. A gateway with the old package can still break such a cart, since it runs its own script.

**Test.** TestClientsOfAllLanguagesWorkTogether, "a cart whose keys are not text".
