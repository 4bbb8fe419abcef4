# M90. `recover` accepted loss at a node that a controller was calling

**How it showed.** Found by a testing model, on real processes, while trying to break the fix of [M76](M76-signs-that-a-missing-node-runs.md). A drained node came back behind a firewall that let the healthy cluster's calls in, and none out.
Its `status` said that the others were down, and `recover --accept-data-loss` freed all 200 sold seats, 3 times of 3.

**Cause.** Of all calls, only one for news counted as a sign of life. While a controller is in touch nobody asks for news, and a node in no group is not pinged.

**Fix.** The testing model's, widened from controllers to all: whoever asks another node for its report gives its name and its map's version, and is noted as a caller.
So all that a member sends unprompted and again and again now counts: pings, calls for news, and questions for reports. Other calls, and frames other than pings, still do not.
They come only with a command, a change or a client's request, so a recovery could not rely on them.

**Cost.** One more optional field in the question. A controller that has just stopped, or a node that had just run `status`, counts as running for 3 s at the nodes that do not ping it, or 15 s with a thousand nodes. `recover` waits that out already.

**Tests.** TestNoLossIsAcceptedAtANodeThatOnlyAControllerCalls, which is the testing model's, fails without the fix. TestAControllersQuestionsShowThatItRuns holds the side that asks, and waits in vain without it.
The first case was run again once: the recovery was refused, and every seat was kept. The testing model's narrower form was also run with TLS. Large clusters were not run.

**Tested** by a model that did not write the fix: on real processes, the first case kept every seat, also with TLS. So did a node that was drained behind the firewall without a restart, where the code before the fix freed 160 of 200 seats.
Twenty more recoveries were refused while the controller was killed or frozen, most of the placement group was killed, or the node had just restarted. Eight that were needed went through, three of them just after the controller had died. No cluster had over seven nodes.
