package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
)

// blockedByLoad reports whether the machine's worker answers, and has paused all of its versions while its one server loads. A batch
// that it still owes is waiting behind that load. If the machine counted as silent for that, the leader would give it up, and block
// the next machine with the same load.
func (w *worker) blockedByLoad(now time.Duration) bool {
	loads := w.reported.Loading != wire.Wanted{} || len(w.reported.Overdue) > 0
	return w.reported.OneServer && loads && len(w.held) == 0 && now < w.answerDue()
}
