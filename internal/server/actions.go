package server

// isAction reports whether an operator's verb belongs in the log: it may change the cluster, or begins to copy
// a group's data out. A new verb does, until it is listed here.
func isAction(verb string, arg []byte) bool {
	switch verb {
	case "status", "top", "pending", "can-stop", "progress", "upgrade-status", "backup-keep":
		return false
	case "restore-load": // the pieces between restore-plan and restore-found
		return false
	case "archive-cut", "archive-read": // many each second; an archive shows in the log by its bases
		return false
	case "config":
		var req ConfigRequest
		return Decode(arg, &req) == nil && len(req.Set) > 0
	case "backup":
		var req BackupRequest
		return Decode(arg, &req) == nil && req.Piece == 0
	}
	return true
}
