# X3. Strangers in the TLS handshake took an empty node to over 4 GiB

**How it showed.** Each stranger sent a hello, and then all but one byte of a handshake message of 256 KiB. 4,096 of them took a node to 2.9 GiB.

**Cause.** Package crypto/tls holds such a message in a buffer that doubles. The node's limit on a guest's input was above TLS, and did not see it.

**Fix.** On all three ports, TLS reads through a `lobby.Ration`, which yields 24 KiB. That is room for a handshake and one full record.
The ration is lifted when the client has authenticated, or the peer has shown its certificate.

**Cost.** A peer whose chain of certificates takes over about 20 KiB cannot connect. Each read under TLS loads one more word; that was not measured.

**Tests.** TestStrangersInTheTLSHandshakeDoNotExhaustMemory, TestEachPortTakesLittleFromAStranger.

**Checked** by a model that did not write the fix: the test of memory passes, also with the lobby as [X1](X1-out-of-open-files.md) now sizes it, and differs from the given one only in its mark and a helper's name.
TestEachPortTakesLittleFromAStranger fails with the limits lifted. A large chain of certificates was not tried.
