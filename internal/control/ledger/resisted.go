package ledger

// Resisted reports whether the cloud has answered a call to end an instance, and left it running.
func (l *Ledger) Resisted(id string) bool { return l.releases.waiting[id].company > 0 }
