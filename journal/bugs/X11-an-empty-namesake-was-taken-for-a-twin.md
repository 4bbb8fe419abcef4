# X11. An empty node of the same name was taken for a twin

**How it showed.** A node moved with its folder, and an empty node of the same name started at its old address, as a service manager might arrange. The real node was refused, which stops it.

**Cause.** The check for a second process under one name compared only names and addresses.

**Fix.** A twin must also say that it belongs to this cluster.

**Cost.** None.

**Tests.** TestAnEmptyNamesakeIsNoTwin.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. Reading the code found nothing more.
