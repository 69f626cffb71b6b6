package modelclient

import (
	"testing"

	"larkspur/lab/known"
)

func expectOtherDigest(t *testing.T, before, after string) {
	t.Helper()
	if setupFromJSON([]byte(before)).Digest == setupFromJSON([]byte(after)).Digest {
		t.Errorf("%s has the digest of %s", after, before)
	}
}

func TestKnownIssueAReshapeToAScalarChangesTheDigest(t *testing.T) {
	known.Issue(t, "an empty message counts as a default, though this one means a scalar for each row")
	expectOtherDigest(t, `{"backend":"python","input":[{"name":"x","dims":[1]}]}`, `{"backend":"python","input":[{"name":"x","dims":[1],"reshape":{"shape":[]}}]}`)
}

// Nothing has declared this model's rows independent, and the server would join the whole queries of several slots.
func TestKnownIssueDynamicBatchingChangesTheDigestOfAModelWhoseQueriesGoWhole(t *testing.T) {
	known.Issue(t, "the digest leaves dynamic_batching out for every model")
	expectOtherDigest(t, `{"backend":"python","max_batch_size":8}`, `{"backend":"python","max_batch_size":8,"dynamic_batching":{"max_queue_delay_microseconds":100}}`)
}
