package cluster

// A Level names a set of formats: those of logs, entries, snapshots, backups and peer
// messages. A cluster has one level, which is in its [Map] and only rises. A node writes
// and sends nothing above that level, so releases that share it can serve together.
// Each file carries the lowest level that can read it, and every later release reads it.
//
// Below level 8, each format had a number of its own, and none was above 7.
type Level uint8

// A release serves a cluster at any level from OldestLevel to NewestLevel. It opens the folders
// of a cluster below that too, once an operator has raised the level with all nodes stopped.
const (
	OldestLevel Level = 10
	NewestLevel Level = 12
)

// OldestRelease is the one that brought OldestLevel, and so can take a running cluster there.
const OldestRelease = "1b9dac7c"

// Each format is named here with the level that brought it. The core compares that with
// its world's Level, and the rest with [Map.CurrentLevel]. Both rise while a node runs.
const (
	LogLevel      Level = 8 // batches of the log
	SnapshotLevel Level = 8 // snapshot files
	StateLevel    Level = 8 // a group's state in snapshots and backups, if its last entry is [Level.Old]

	CollectionLevel Level = 11 // the types of collection, their commands, and the kinds of reply that those give
	WarningLevel    Level = 11 // a node warns its neighbours that it may pause
	CartLevel       Level = 11 // the calls of carts, and the keys that those add to a list
	BundleLevel     Level = 11 // nodes take ENCODED VALUES
	ArchiveLevel    Level = 11 // nodes give an archive their entries and its cuts
	NodeCheckLevel  Level = 11 // one check confirms the reads of all the groups that a node leads

	ListLevel         Level = 12 // lists, the pops that block, messages, cmsgpack, and scripts of over 32 KiB
	CartGuardLevel    Level = 12 // carts heed deleted records, early refunds and the origins of pools, and an outbox's exemptions have bounds
	ZInterLevel       Level = 12 // an intersection treats an infinite score with the weight 0 as Redis does
	WholeJoinLevel    Level = 12 // a joined read can answer for a whole transaction
	MemberChargeLevel Level = 12 // a range is charged for the members that it yields; ZSCAN's cursor names its collection
	DigestLevel       Level = 12 // entries, decided writes and snapshots have digests of the state
	OutboxIDLevel     Level = 12 // no command may use up the IDs of an outbox
	ScriptBatchLevel  Level = 12 // scripts have further steps for their sources and their commands
	NamedGroupLevel   Level = 12 // CANCEL, FATE and TERM take GROUP
	LeadLevel         Level = 12 // entries, snapshots and messages can narrow the lead of IDs

	KnownProxyLevel Level = 12 // a proxy gets nothing of a collection until it has shown that it knows them

	DirectReadLevel Level = 12 // the answer to a node check has rows, by which any replica confirms its node's reads

	ArchiveTimeLevel  Level = 12 // leaders tell an archiver the time
	ArchivePatchLevel Level = 12 // an archive can have later copies of single groups
)

// Old reports whether an entry of level l follows the old rules. No node writes such an entry, and
// no leader forecasts one. But a folder may hold it, and it must do what it did then:
//
//   - A write has no limit on its work, and a sequence goes on past a part that has the sequence's ID.
//   - A transaction goes on after a command that is beyond Verdict's limits.
//   - A TXN tests its keys' types before any of its effects.
//   - Scripts differ more from Redis's, and their random numbers do not depend on their IDs.
//   - Whether a write has won is read from its reply.
//   - A decided write may have effects that do not fit the state.
//   - A refusal for lack of room leaves a threshold with no filter, and the mark spares no watch.
//   - The state keeps neither its level nor its lineage.
//
// What code those rules have of their own is in old.go of packages eval, machine and syntax, with the rules from before level 8.
func (l Level) Old() bool { return l < 10 }

// firstLevel is that of a cluster whose map was written before there were levels.
const firstLevel Level = 8

// Check returns an error if this release cannot be a member of a cluster at level l.
func (l Level) Check() error { return OwnLevels().Check(l) }

// CurrentLevel returns the cluster's level.
func (m *Map) CurrentLevel() Level { return max(m.Level, firstLevel) }
