package resident

import (
	"runtime"
	"time"

	"larkspur/internal/node"
)

// forcedEvery is how long after a collection the runtime starts another, however little has been allocated.
const forcedEvery = 2 * time.Minute

// Collect keeps a pool's workers from collecting garbage in step. A start can leave the heap near its first limit.
// Their first calls then set a seventh of them off, which stalled their hosts together, and again two minutes later.
func Collect(env node.Env) {
	runtime.GC()
	env.NewTimer(func() { env.Go(runtime.GC, nil) }).Set(env.Now() + time.Duration(env.Rand().Int64N(int64(forcedEvery))))
}
