package pods

import (
	"maps"
	"sync"
	"time"
)

// lateReceipts are those that a call had ready, and no time left to write. Its repeat begins by writing that one, so however many
// calls a launch takes, only one has to fit in decideWithin.
type lateReceipts struct {
	mu      sync.Mutex
	byToken map[string]lateReceipt
}

type lateReceipt struct {
	*receipt
	owner *object
	until time.Duration
}

// keepLateFor ends well before the receipt's Pods can be taken for strays.
const keepLateFor = strayAfter / 2

func (l *lateReceipts) keep(c *receipt, owner *object, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byToken == nil {
		l.byToken = map[string]lateReceipt{}
	}
	l.byToken[c.Common.Token] = lateReceipt{c, owner, now + keepLateFor}
}

func (l *lateReceipts) take(token string, now time.Duration) (late lateReceipt, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.byToken, func(_ string, late lateReceipt) bool { return now > late.until })
	late, found = l.byToken[token]
	delete(l.byToken, token)
	return late, found
}
