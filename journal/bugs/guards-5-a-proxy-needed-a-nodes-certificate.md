# guards-5. The proxy took only a certificate that was marked as a node's

**Found by** a model that tested the guards.

**How it showed.** With one authority, it refused an ordinary server's certificate, and silently took one that also opens the peer port.

**Cause.** It used the node's check.

**Fix.** It demands only use by a server. It refuses a certificate that would pass the node's check under `--tls-ca`, at the start and at each reload.

**Cost.** A proxy that has such a certificate needs a new one before its upgrade.

**Tests.** TestAProxyLendsNeitherItsSecretNorANodesCertificate. The tests of a proxy with TLS gave it a node's certificate, and now give it an ordinary one; their checks are the same.
