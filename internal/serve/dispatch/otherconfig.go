package dispatch

// A version is its weights and its configuration. A machine that isn't shared loads both by itself, from files and flags that may have
// changed since the version's first machine started. So it gets batches only while the controllers' digests vouch for its own.

// vouching is what the snapshots have said of such a machine's digest. One that is restored from an older backup may say nothing,
// which leaves it as it was.
type vouching int

const (
	// awaitsDigest lasts until the controllers have saved the version's first digest on its type, which takes about a second.
	awaitsDigest vouching = iota
	vouched
	// otherDigest is reported as config.Silent, so that the machine is in no rating.
	otherDigest
)

// reviewDigest follows a new snapshot.
func (w *worker) reviewDigest() {
	has := w.config.Config
	if has.Digest == "" || w.config.Shared { // nothing names its version, it is simulated, or it checks its own copies
		w.vouching = vouched
		return
	}
	t := w.d.listing.trackOf(w.config.Model)
	switch {
	case t == nil || t.Configs[has.Scope] == "":
	case t.Configs[has.Scope].Vouches(has.Digest):
		w.vouching = vouched
	case w.vouching != otherDigest:
		w.vouching = otherDigest
		w.d.env.Log().Warn("a worker gets no queries, since its configuration or flags aren't its version's: 'larkspur status' says what to do",
			"worker", w.config.Name, "model", w.config.Model.String(), "digest", has.Digest)
	}
}
