package room

import "math"

// A Report describes a node's room to operators and to placement, in bytes.
type Report struct {
	Use
	KeysLimit int64    `json:"keys_limit"`          // by its memory; 0 if there is none
	DiskLimit int64    `json:"disk_limit"`          // of the keys too; likewise
	KeptLimit int64    `json:"kept_outcomes_limit"` // likewise
	Short     []string `json:"short,omitempty"`     // the causes for which its groups refuse writes
}

// Report describes a node with these limits that holds u.
func (l Limits) Report(u Use) Report {
	r := Report{Use: u, KeysLimit: l.keys(l.Memory, u.Kept), DiskLimit: l.keys(l.Disk, u.Kept), KeptLimit: l.Kept(u.Keys), Short: l.Shortage(u).Names()}
	if u.DiskShort {
		r.DiskLimit = max(min(r.DiskLimit, u.Keys), 1)
	}
	return r
}

// Used returns the part that is in use of the limit behind a cause, or 0 if there is none.
func (r Report) Used(c Cause) float64 {
	used, limit := r.Kept, r.KeptLimit
	switch c.Of {
	case Keys:
		used, limit = r.Keys, r.KeysLimit
	case Disk:
		used, limit = r.Keys, r.DiskLimit
	}
	if limit == 0 {
		return 0
	}
	return float64(used) / float64(limit)
}

// Free returns how many more bytes the node could hold, unless it has no limit.
func (r Report) Free() (bytes int64, limited bool) {
	bytes = math.MaxInt64
	for _, limit := range []int64{r.KeysLimit, r.DiskLimit} {
		if limit > 0 {
			bytes = min(bytes, limit-r.Keys)
		}
	}
	return bytes, bytes != math.MaxInt64
}
