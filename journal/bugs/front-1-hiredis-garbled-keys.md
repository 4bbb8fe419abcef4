# front-1. With hiredis, Python sent back other bytes than it had read

**Found by** a model that tested the client packages, with redis-py 7.4.0 and hiredis 3.3.1. d0d74786 has it too.

**How it showed.** A cart with a key that is not UTF-8 stayed `pending`, and its seats locked, for good. If a gateway that only ran `finish_carts` had `encoding="latin-1"`, 41 to 60 of about 2,600 carts were half sold, with no fault.

**Cause.** redis-py decodes replies by its options, but leaves commands to hiredis if that is installed, which knows only strict UTF-8. So [seller-1's fix](seller-1-node-damaged-a-carts-keys.md) held only with Debian's old redis-py, the one that CI runs.

**Fix.** The package makes bytes of each word itself, with the connection's encoder. The tester's three scripts then passed, with the real hiredis.

Forcing UTF-8 would mend it too, but silently rename the keys of a program that has worked with another encoding. This fix renames only those of a program that had both hiredis and another encoding, and so read its own keys garbled.

**Test.** TestPythonSendsAKeyAsTheBytesThatItRead, whose connection packs as hiredis does.
