# guards-4. `import` showed Redis's password in the process list

**Found by** a model that tested the guards.

**How it showed.** Another account read it from the arguments of a running import.

**Cause.** The URL was the only way to give it.

**Fix.** `--redis-password-file` takes it from a file, and the example uses that. A password in the URL still works, and is overwritten in the process's arguments as the command starts.

**Cost.** In the URL it still shows for a moment, and in the arguments of a parent such as `sudo`. To refuse it there would have broken scripts, and shown it for as long.

**Tests.** TestAnImportKeepsRedisPasswordOutOfTheProcessList.
