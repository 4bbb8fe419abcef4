# history-16. The guide's stock client could repeat a write

**Who found it.** It was a stated limit, K8. A model that checked recorded requests against the promises showed that the guide's own advice ran into it.

**How it showed.** In 15 kills of the proxy, go-redis ran 41 pipelines of ten `INCR`s twice. ioredis repeated 2 of 18 writes. The guide said that these libraries "need no settings".

**Cause.** A library resends after a lost connection, and a plain write gets a new ID each time. No server can tell those bytes from a new write.

**Fix.** The guide gives each library the settings that turn resending off. Its example uses them, and treats a lost connection as unknown, and `COMMITTED` as executed. All other examples use `REQ`.

**Cost.** A program sees the error when its proxy dies, and must make a new ioredis or node-redis client. A library at its defaults still resends.

**Test.** TestWithTheGuidesSettingsNoLibraryResendsAWrite takes the settings from the guide. Without them go-redis and ioredis fail it. node-redis and redis-py 4.3.4 pass either way.
