# defaults-19. The authority's key lay among the nodes' keys

**How it showed.** A copy of the folder of `verdict certs` gave a machine the power to add nodes.

**Who found it.** A model that listed what the defaults admit.

**Cause.** `ca.key` was written into that folder.

**Fix.** It is written beside it, as `certs-ca.key`, or to `--ca-key`. One that is in the folder stays in use.

**Cost.** The folder's parent must be writable, or the flag given.

**Tests.** TestTheAuthoritysKeyIsKeptApartFromTheNodes. TestServeRefusesOpenDoors checks the key's mode in its new place.
