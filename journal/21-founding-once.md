# 21. A replica is founded once

**Problem.** `init` can fail part-way, so it must be repeatable. But to a second `init`, a node that the first never
reached looks just like one that it did reach, that voted and acknowledged writes, and that was then wiped. Founding the
second again makes a voter that has forgotten its past and does not know it.

**Options.** Argued, not measured.

- *Refuse unless all nodes are empty.* Safe, but the way out of a failed `init` is to wipe every node, and an operator who
  misjudges whether it failed destroys a live cluster.
- *Bring in all latecomers as blank replicas.* Safe, but if `init` reached only a minority, no group can ever elect.
- *Two phases, prepare and commit.* Works, but a prepared node is bound to a cluster that may never be.
- *Name the founders by a mark that a wipe destroys.* Chosen.

A node writes a random mark into its folder when it first opens it. `init` collects the marks and draws up a **charter**:
the first map, and the mark of each founder. A node founds its replicas only if the charter bears its own mark, and only once;
any other node that the map names starts blank and rejoins. So the charter can be handed out any number of times, by
a second `init` or in answer to `--join`, and nodes may be started with `--join` before the cluster exists.

Two `init`s at once draw up two charters. Each offers its own first to the node with the lowest mark, and only one gets past.

**What remains.** A copy of a folder taken before `init` has the mark, and can found again. That is an old disk, and is
treated like any other (entry 2): founders start untrusted too.

**Coming back.** A wiped node gets its ID from any one peer's cached map, by its name, since the placement group may be
waiting for that very node. If the map lists the name at another address, the peer first asks there, and refuses if a process of that name
answers. Of two processes under one name, the one that the map does not list stops.

The identity and the map are one record, kept in two files, so damage to either needs no operator.
