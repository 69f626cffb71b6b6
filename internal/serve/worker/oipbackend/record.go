package oipbackend

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker/modelclient"
)

// crashMemory is how long a crash counts against a version that was busy in it.
const crashMemory = 10 * time.Minute

// record is what a shared machine knows of one version, over all the times that it has loaded it.
type record struct {
	lineage   lineage
	scored    int  // batches of queries
	proven    bool // its order has said so
	crashedAt time.Duration
	cost      costMeter
	setup     modelclient.Setup // the configuration that it last loaded with
}

// tested reports whether the version has scored enough queries not to be the first suspect in a crash.
func (r *record) tested() bool { return r.proven || r.scored >= wire.ProvenAfter }

// noteCrash notes that a server went down under the version, and reports whether the version is to blame. A server may be killed
// for any reason, so a version that is tested is let off once.
func (r *record) noteCrash(now time.Duration) (guilty bool) {
	guilty = !r.tested() || (r.crashedAt != 0 && now-r.crashedAt < crashMemory)
	r.crashedAt = now
	return guilty
}
