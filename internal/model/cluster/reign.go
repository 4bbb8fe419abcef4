package cluster

// A Reign is the applied entries of one term that have stamps. Its first stamp tells it from another reign in
// that term, which takes more old disks than the fault model allows. The zero value stands for none.
type Reign struct {
	Term, First, Last uint64
	Fingerprint       uint64 // zero if the reign may have begun before First
}

// Same reports whether r and other are one reign, of which either may have seen more.
func (r Reign) Same(other Reign) bool {
	partial := r.Fingerprint == 0 || other.Fingerprint == 0
	return r.Term == other.Term && (partial || r.First == other.First && r.Fingerprint == other.Fingerprint)
}
