package resident

import (
	"runtime"
	"time"

	"larkspur/internal/node"
)

// forcedEvery is how long after a collection the runtime starts another, however little has been allocated.
const forcedEvery = 2 * time.Minute

// Collect keeps a pool's workers from collecting garbage in step. A start leaves the heap near its first limit, so
// their first calls set them all off, and they stalled their hosts together then and every two minutes after.
func Collect(env node.Env) {
	runtime.GC()
	env.NewTimer(func() { env.Go(runtime.GC, nil) }).Set(env.Now() + time.Duration(env.Rand().Int64N(int64(forcedEvery))))
}
