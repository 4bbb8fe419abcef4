package load

import (
	"strings"

	"github.com/tallyhoe/verdict/audit/record"
)

// ReadRestored reads every seat and pool of a sale that has ended, from a cluster that was restored from a backup.
// The reads are recorded as if they had been made while that was taken.
func (r *Recorder) ReadRestored(taken record.Span) error {
	var reads []*record.Call
	for i := range seatTags {
		tag := r.tag(record.SeatTag, i)
		call := readAllSeats(tag)
		call.Multi, call.Commands = true, append(call.Commands, []string{"POOL", tag + "pool"})
		reads = append(reads, call)
	}
	before := len(r.record.Calls)
	err := r.insist(reads)
	for _, c := range r.record.Calls[before:] {
		if c.Status == record.Replied {
			c.Node, c.Copy, c.Sent, c.Done = "", "backup", taken.Start, taken.End
		}
	}
	return err
}

// ReadExported records, for a sale that has ended, the seats of a copy that followed the feed.
func (r *Recorder) ReadExported(keys map[string]record.Change) {
	for i := range seatTags {
		call := readAllSeats(r.tag(record.SeatTag, i))
		var values []string
		for _, key := range call.Commands[0][1:] {
			change, found := keys[key]
			if !found {
				change.Value = "nil"
			}
			values = append(values, change.Value)
		}
		call.Copy, call.Sent, call.Done = "export", record.Now(), record.Now()
		call.Status, call.Result = record.Replied, "["+strings.Join(values, " ")+"]"
		r.record.Calls = append(r.record.Calls, call)
	}
}
