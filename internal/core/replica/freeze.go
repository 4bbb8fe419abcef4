package replica

// Freeze applies what is known to be committed, and stops the replica. Only its report and its snapshots may be used afterwards.
func (r *Replica) Freeze() {
	r.applyAll()
	r.persist(nil) // the commit index, so that a restart finds as much
	r.stop()
	r.leader, r.overheard = leaderLink{}, overheard{}
}
