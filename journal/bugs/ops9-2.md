# ops9-2: each interrupted load left a draft, until the group was full

- **Found by** a model that tested the operator's tools, with Ctrl-C during a set of 12 MB and a memory limit of 32 MiB.
- **It showed** as `OOM` for every later try, and for another show's hold.
- **Cause.** A draft had a random name that was recorded nowhere, and only its time to live of 24 hours removed it.
- **Fix.** The bookmark names a draft before it is begun. A run that fails deletes its drafts, and every run first deletes those that the bookmark names.
  A fixed name would have let two loads at once add to one list.
- **Cost.** One more write for each large collection. The draft of a load that is killed, and never run again with that file, still stays for 24 hours.
- **Test.** `TestALoadThatIsStoppedLeavesNoDraftBehind`.
