package judge

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

const (
	// clockSlack is added to the setting id-lead, for the nodes' clocks.
	clockSlack = time.Second

	// floorLag is the service after which a group has surely forgotten an old ID. It keeps IDs for up to 10 s
	// after an outage, and a further outage in that time can make it wait for as long again.
	floorLag = 20*time.Second + time.Second

	// After an outage, an ID may stay valid for the longer of these.
	shortestExtra = 2 * time.Second
	extraTimeouts = 10
)

// idLead returns how far ahead an ID may be dated.
func (j *judge) idLead() time.Duration { return cmp.Or(j.IDLead, time.Minute) }

// A service is an instant at which a group was seen to commit a write promptly.
type service struct {
	at     record.Time
	served time.Duration // from the record's first call until then
}

// noteService works out when each group served. It did not if it committed nothing promptly for an election timeout.
func (j *judge) noteService() {
	commits := map[int][]record.Time{}
	for _, c := range j.Calls {
		if isWrite(c) && hasResult(c) && c.Done-c.Sent < j.ElectionTimeout {
			commits[j.GroupOf(c)] = append(commits[j.GroupOf(c)], c.Done)
		}
	}
	for group, times := range commits {
		slices.Sort(times)
		last := service{at: j.Calls[0].Sent}
		for _, at := range times {
			last = service{at, last.served + min(at-last.at, j.ElectionTimeout)}
			j.services[group] = append(j.services[group], last)
		}
	}
}

// outageBefore returns for how long the call's group did not serve, amid its last floorLag of service.
// It is taken to have served until the record began.
func (j *judge) outageBefore(c *record.Call) time.Duration {
	all := j.services[j.GroupOf(c)]
	all = all[:sort.Search(len(all), func(i int) bool { return all[i].at > c.Sent })]
	from, served := service{at: j.Calls[0].Sent}, time.Duration(0)
	if len(all) > 0 {
		served = all[len(all)-1].served
	}
	if i := sort.Search(len(all), func(i int) bool { return served-all[i].served < floorLag }); i > 0 {
		from = all[i-1]
	}
	return c.Sent - from.at - (served - from.served)
}

// outsideWindow reports whether the attempt's ID was surely too old or too new to be executed.
// An attempt that is left open may be executed at any later time, so the log must tell by when it was.
func (j *judge) outsideWindow(w *write, c *record.Call) bool {
	date, latest := record.Date(c.ID), w.loggedBy
	if !leftOpen(c) {
		latest = min(latest, c.Done)
	}
	if date-j.idLead()-clockSlack > latest {
		return true
	}
	asOf, period := c.Sent-j.outageBefore(c), time.Duration(0)
	for i, r := range j.Retentions {
		if r.Start <= c.Done && j.inForceUntil(i, asOf) == asOf {
			period = max(period, r.Period)
		}
	}
	return asOf-date > period+floorLag && !j.keptByOutages(c, date+period)
}

// keptByOutages reports whether the call's group has lost its majority so often, since an ID was due to expire, that
// docs/protocol.md lets the ID be valid still: it never had a majority for the whole of the extra time that follows an outage.
// The wait of empty nodes for their founding is one.
func (j *judge) keptByOutages(c *record.Call, due record.Time) bool {
	extra := max(shortestExtra, extraTimeouts*j.ElectionTimeout)
	for at := c.Sent; at >= due; at -= j.ElectionTimeout {
		if !j.lacksMajority(at-extra, at, append(slices.Clip(absent), record.Rejoining, record.Empty)) {
			return false
		}
	}
	return true
}

// leftOpen reports whether a node may still hold the call after its end.
func leftOpen(c *record.Call) bool {
	return c.Status == record.GaveUp || c.Status == record.Closed || c.Status == record.Unknown || c.Detail == "UNKNOWN" || leavesEarlierCopy(c)
}

// inForceUntil returns the last moment, up to now, at which retention period i can have been in force.
func (j *judge) inForceUntil(i int, now record.Time) record.Time {
	if i+1 < len(j.Retentions) {
		return min(now, j.Retentions[i+1].End)
	}
	return now
}

// mayHaveExpired reports whether any retention period up to now can have raised the ID floor above date.
func (j *judge) mayHaveExpired(date, now record.Time) bool {
	for i, r := range j.Retentions {
		if r.Start <= now && j.inForceUntil(i, now)-date >= r.Period {
			return true
		}
	}
	return false
}
