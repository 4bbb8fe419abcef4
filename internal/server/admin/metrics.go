package admin

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/core/tally"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// Measures are a node's own figures at one moment.
type Measures struct {
	tally.Sum
	Flow front.Flow

	Ready    bool
	Marks    map[string]uint64
	Replicas []replica.Report

	Store   store.Stats
	Syncs   tally.Histogram
	Trouble error // with the disk
	Stopped int   // replicas

	ElectionTimeout float64 // seconds
	MemoryLimit     int64   // 0 if there is none
	Room            room.Report
	BackedUp        int64         // see cluster.Map
	ArchiveAge      time.Duration // 0 if there is no archive
	ArchiveWanted   bool

	Release cluster.Release
	Level   cluster.Level // 0 until the node is a member
}

func metrics(own []prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(own...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// A collector does all of its work when it is scraped.
type collector struct{ node Node }

// Describe promises nothing, since replicas come and go.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	m, s := c.node.Measure(), sheet(ch)
	s.requests(&m)
	s.node(&m)
	s.disk(&m)
	for _, r := range m.Replicas {
		s.replica(r)
	}
}

func (s sheet) requests(m *Measures) {
	s.outcomes("write", &m.Writes)
	s.outcomes("fate", &m.Fates)
	s.gauge("pending_proposals", "Writes that this node has taken and not yet answered.", float64(m.Pending))
	s.gauge("oldest_pending_proposal_seconds", "Age of the oldest pending proposal.", m.Oldest.Seconds())
	s.counter("reads_total", "Reads answered.", float64(m.Reads))
	s.counter("refused_reads_total", "Reads refused because no replica could confirm that it is current.", float64(m.Refused))

	s.gauge("request_stay_seconds", "Time for which this node has lately held a request until its answer, on average.", m.Flow.Stay.Seconds())
	s.counter("shed_commands_total", "Commands that this node refused as it read them, because of overload.", float64(m.Flow.Shed))
	s.counter("connection_pause_seconds_total", "Time for which connections were not read because of overload, summed over connections.", m.Flow.Paused.Seconds())

	const latency = "Time from when the core takes a request until its answer."
	s.histogram("request_duration_seconds", latency, m.WriteLatency, "request", "write")
	s.histogram("request_duration_seconds", latency, m.ReadLatency, "request", "read")
	s.histogram("outcome_after_election_seconds", "Time from hearing of a new leader until the definite outcome of a request that was waiting then.", m.Settling)
}

// outcomes lists the zeros too: a series that is born above zero shows no increase.
func (s sheet) outcomes(request string, counts *tally.Outcomes) {
	for status := outcome.Committed; status < outcome.Statuses; status++ {
		for reason := range outcome.Reasons {
			possible := reason == 0
			switch status {
			case outcome.NotApplied:
				possible = reason != 0 && reason != outcome.CutOff
			case outcome.Unknown:
				possible = reason == outcome.CutOff
			}
			if n := counts[status][reason]; possible || n > 0 {
				s.counter("outcomes_total", "Answers to writes and to FATE.", float64(n), "request", request, "outcome", status.String(), "reason", reason.String())
			}
		}
	}
}

func (s sheet) node(m *Measures) {
	s.gauge("ready", "Whether /readyz says ok.", bit(m.Ready))
	s.gauge("build_info", "Always 1. Its label names the node's release.", 1, "release", m.Release.Name)
	s.gauge("newest_level", "The newest level that this node's release supports.", float64(m.Release.Newest))
	s.gauge("cluster_level", "The cluster's level, as this node knows it; 0 until it is a member.", float64(m.Level))
	s.gauge("election_timeout_seconds", "The configured election timeout.", m.ElectionTimeout)
	s.counter("paused_seconds_total", "Time for which the process was paused or starved. Other durations leave it out.", m.Paused.Seconds())
	backupAge := math.Inf(1)
	if m.BackedUp != 0 {
		backupAge = time.Since(time.Unix(m.BackedUp, 0)).Seconds()
	}
	s.gauge("backup_age_seconds", "Time since the cluster's last whole backup began; +Inf before the first.", backupAge)
	s.gauge("archive_wanted", "1 once an archiver has called on this process, whether or not it has stored a cut.", bit(m.ArchiveWanted))
	s.gauge("archive_age_seconds", "Age of the last cut that an archive has stored; +Inf until this process hears of one.", cmp.Or(m.ArchiveAge.Seconds(), math.Inf(1)))
	for name, n := range m.Marks {
		s.counter("marks_total", "Rare paths taken, such as election.won.", float64(n), "mark", name)
	}

	var used, reserved int64
	for _, r := range m.Replicas {
		used, reserved = used+r.KV.Bytes, reserved+r.KV.Reserved
	}
	s.gauge("memory_used_bytes", "Keys, values and outcomes in this node's replicas.", float64(used))
	s.gauge("memory_reserved_bytes", "Memory set aside for them, outside the Go heap.", float64(reserved))
	s.gauge("memory_limit_bytes", "The memory limit, given or found; 0 for no limit.", float64(m.MemoryLimit))
	s.room(m.Room)
}

func (s sheet) room(r room.Report) {
	const used, limit = "What memory_used_bytes is made of.", "Use at which writes are refused, given what the other kind uses now; 0 for no limit."
	s.gauge("room_used_bytes", used, float64(r.Keys), "kind", "keys")
	s.gauge("room_used_bytes", used, float64(r.Kept), "kind", "outcomes")
	s.gauge("room_used_bytes", used, float64(r.Brief), "kind", "brief_outcomes")
	s.gauge("room_limit_bytes", limit, float64(r.KeysLimit), "kind", "keys")
	s.gauge("room_limit_bytes", limit, float64(r.KeptLimit), "kind", "outcomes")
	s.gauge("room_limit_bytes", limit, float64(r.DiskLimit), "kind", "keys_on_disk")
	for _, c := range room.Causes {
		s.gauge("room_used_ratio", "Part of the limit that is in use. At 1, writes are refused.", r.Used(c), "cause", c.Name)
		s.gauge("short_of_room", "Whether this node makes its groups refuse writes.", bit(slices.Contains(r.Short, c.Name)), "cause", c.Name)
	}
}

func (s sheet) disk(m *Measures) {
	for kind, err := range map[string]error{"failed": store.ErrFailed, "full": store.ErrFull, "stalled": store.ErrStalled} {
		s.gauge("disk_trouble", "Whether the disk cannot be relied on. Such a node leads nothing.", bit(errors.Is(m.Trouble, err)), "kind", kind)
	}
	s.gauge("replicas_stopped", "Replicas that have stopped because their logs do not fit.", float64(m.Stopped))
	s.histogram("fsync_duration_seconds", "Time to write and sync one batch of the log.", m.Syncs)
	s.gauge("disk_free_bytes", "Room left on the fullest volume of the data folder.", float64(m.Store.Free))
	const size, written = "Data on disk that is still needed.", "Data written to disk."
	s.gauge("disk_used_bytes", size, float64(m.Store.LogSize), "kind", "log")
	s.gauge("disk_used_bytes", size, float64(m.Store.SnapshotSize), "kind", "snapshot")
	s.counter("disk_written_bytes_total", written, float64(m.Store.LogWritten), "kind", "log")
	s.counter("disk_written_bytes_total", written, float64(m.Store.SnapshotWritten), "kind", "snapshot")
}

func (s sheet) replica(r replica.Report) {
	group := []string{"group", strconv.Itoa(int(r.Group))}
	if r.Group == cluster.PlacementGroup {
		group[1] = "placement"
	}
	s.gauge("replica_leading", "Whether the replica leads its group.", bit(r.Leading), group...)
	s.gauge("replica_has_leader", "Whether the replica knows of a leader.", bit(r.Leader != 0), group...)
	s.gauge("replica_rejoining", "Whether the replica has yet to catch up before it may vote or answer.", bit(!r.Trusted), group...)
	s.gauge("replica_behind", "Whether the replica is fetching what it has missed, or waits for its turn to.", bit(r.Behind), group...)
	s.gauge("replica_term", "The replica's term.", float64(r.Term), group...)
	s.gauge("replica_keys", "Keys that the replica holds.", float64(r.KV.Keys), group...)
	s.gauge("replica_apply_lag_entries", "Entries known to be committed and not yet applied.", behind(r.Applied, r.Commit), group...)
	if !r.Leading {
		return
	}
	slowest := r.Commit
	for _, p := range r.Peers {
		if p.Replica != r.Replica {
			slowest = min(slowest, p.Match)
		}
	}
	spare := r.Members.CountOn(r.Healthy()) - r.Members.Majority()
	s.gauge("group_lag_entries", "Committed entries that the slowest member lacks. From leaders only.", behind(slowest, r.Commit), group...)
	s.gauge("group_spare_voters", "Healthy voters beyond a majority. From leaders only.", float64(spare), group...)
}

func behind(index, goal uint64) float64 { return float64(goal - min(index, goal)) }

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
