package e2e

import (
	"testing"

	"larkspur/lab/known"
)

// A stream is the cheapest flood, and takes about 7 cores. The other protocols do worse.
func TestKnownIssueAStockFloodIsRefusedAtOnce(t *testing.T) {
	known.Issue(t, "at three times a dispatcher's rating, too many refusals and answers are late")
	newUser(t).start("bench", "peak", "--json", "--scale", "0.25", "--pack", "200", "--dispatchers", "1", "--protocol", "grpc-stream", "--rated", "3", "--duration", "3s").passed()
}
