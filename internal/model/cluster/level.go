package cluster

// A Level names a set of formats: those of logs, entries, snapshots, backups and peer
// messages. A cluster has one level, which is in its [Map] and only rises. A node writes
// and sends nothing above that level, so releases that share it can serve together.
// Each file carries the lowest level that can read it, and every later release reads it.
//
// Below level 8, each format had a number of its own, and none was above 7.
type Level uint8

// A release can be a member of a cluster at any level from OldestLevel to NewestLevel.
const (
	OldestLevel Level = 8
	NewestLevel Level = 11
)

// Each format is named here with the level that brought it. The core compares that with
// its world's Level, and the rest with [Map.CurrentLevel]. Both rise while a node runs.
const (
	LogLevel      Level = 8 // batches of the log
	SnapshotLevel Level = 8 // snapshot files
	StateLevel    Level = 8 // a group's state in snapshots and backups

	SleepLevel    Level = 9 // offers to sleep on heartbeats
	SyncMarkLevel Level = 9 // fences on peer messages, without which no sync mark counts

	DifferenceLevel Level = 9 // maps travel as differences, and a new leader makes no new map
	LeaderZoneLevel Level = 9 // [Map.LeaderZone]

	MeterLevel  Level = 10 // a write fails if it does too much work, and a sequence ends at a part that has its ID
	RetypeLevel Level = 10 // a TXN may delete a pool, and then use its key for a string
	LuaLevel    Level = 10 // scripts are closer to Redis's, and their random numbers depend on their IDs

	OwnFenceLevel    Level = 10 // fences that end the proofs of one replica alone
	PairLevel        Level = 10 // [Pair]
	FingerprintLevel Level = 10 // replicas compare their histories
	LineageLevel     Level = 10 // a group's state lists its reigns, and messages name the latest

	RisingLevel  Level = 10 // a group's state keeps its level, as its format, and no later entry has a lower one
	RefusalLevel Level = 10 // a refusal for lack of room voids a client's ID, whatever command follows
	ExcessLevel  Level = 10 // an entry says how far group time is ahead of the voters' clocks

	AbortLevel Level = 10 // a transaction changes nothing if one of its commands fails where Redis would run it

	BriefFilterLevel Level = 10 // a threshold of brief IDs has a filter, so that a release by script can pass it
	WatchLevel       Level = 10 // the mark spares recent watches of absent keys

	WonLevel Level = 10 // an outcome says whether its write has won, even if the reply suggests otherwise
	CutLevel Level = 10 // leaders pause, so that a backup has all groups at one instant

	DueLevel Level = 10 // a forward says which of its stream's proposals are soon due

	PurgeLevel Level = 10 // a proxy may send a write's cancellation in its place

	CursorNewsLevel Level = 10 // a replica tells the others how far back the readers of its feed are
)

// firstLevel is that of a cluster whose map was written before there were levels.
const firstLevel Level = 8

// Check returns an error if this release cannot be a member of a cluster at level l.
func (l Level) Check() error { return OwnLevels().Check(l) }

// CurrentLevel returns the cluster's level.
func (m *Map) CurrentLevel() Level { return max(m.Level, firstLevel) }
