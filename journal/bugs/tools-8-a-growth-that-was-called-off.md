# tools-8. A `config set replicas` that was called off exited with 0

**Found by** a model that tested the operator's tools.

**How it showed.** A second order undid the first, which said that 5 of 5 groups had moved. Another testing model saw `verdict bench` exit with 0 after 23,595 operations were never answered.

**Cause.** The command looked only for nodes that should have left, and in a growth none does. `bench` looked only for wrong answers.

**Fix.** A group that comes to rest with another number of voters counts as called off. `bench` ends with a line that counts what was not served. It exits with 4 if nothing was, or if an operation was still open after `--drain`.

**Cost.** A script that runs `bench` through an outage may have to allow for 4. Refusals alone leave the status 0, since an overload is what it often measures.

**Tests.** TestAGrowthThatIsCalledOffFails, TestABenchThatLacksAnswersFails.
