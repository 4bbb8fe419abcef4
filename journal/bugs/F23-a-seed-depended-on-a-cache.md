# F23. A seed depended on the cache of scripts

**Found by** a model that mended the links. TestASeedRepeatsExactly failed for seed 0 when it ran first.

**Cause.** Since history-9, a leader's grants go by the work that scripts have really taken, and compiling is work. The first seed of a process compiled its script, and later ones found it in the cache. No replicated state depends on that.

**Fix.** The simulator compiles a script before it sends it. Sixty runs of that seed then had one trace, where they had two.
