# ci-2. A sender that pauses makes two pipelines, and its copy runs again

**Open.** It concerns only writes without an ID.

**Found by** a model that ran the tests while single cores stalled. TestAPipelineThatIsResentRunsNoWriteTwice failed in 2 of 37 runs on crowded cores: the copy's first script ran a second time.

**Cause.** That test sent its pipeline in pieces of 4 KiB. If the server has answered the first piece before the second comes, it takes them for two pipelines, and looks for a copy only of the second.
A planted pause of 150 ms gave the same failure in all four cases. The two failures by chance were not traced further.

**Why it is not mended.** The server gets the same bytes from a client that has read the first reply, and later means to send that write anew. It [cannot tell them apart](../214-a-queue-is-no-evidence.md). `ONCE` can.

**The test** now hands its first pipeline to the kernel in one write. Its load and its assertions are the same. The pause has a test of its own.

**Expected to fail:** TestAResentPipelineRunsNoWriteTwiceThoughItsSenderPaused.
