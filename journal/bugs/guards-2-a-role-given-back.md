# guards-2. A role that was given back never reached a running proxy

**Found by** a model that tested the guards.

**How it showed.** The proxy's user was a `reader` for two seconds. 200 s after it was a `writer` again, every write through the proxy still got `NOPERM`.

**Cause.** A connection kept the role of its login, and the proxy had connected again as a reader.

**Fix.** Before a command is denied, the connection takes its role from the users in force (`conn.allows`). Closing such connections would work too, but would cost them their pipelines.

**Cost.** One look-up for each denial.

**Test.** TestARoleThatIsGivenBackReachesOpenConnections.
