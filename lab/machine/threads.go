package machine

import (
	"time"

	"larkspur/internal/base/catalog"
)

// Threads returns how many threads a simulated machine needs: one, and another for each GB of features that it can score in a
// second. One thread reads and scores little more than that, and a real machine of that speed has the cores.
func (s *Spec) Threads(features int) int {
	const bytesPerThread, featureBytes = 1e9, 4
	return 1 + int(s.Type.Limit(time.Second, catalog.OneQuery)*float64(featureBytes*features)/bytesPerThread)
}
