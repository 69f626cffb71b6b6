package logfile_test

import (
	"testing"
	"testing/synctest"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog/logfile"
	"larkspur/lab/known"
)

func TestKnownIssueAPipelinesRefusedQueryIsLoggedWithTheLengthOfItsList(t *testing.T) {
	known.Issue(t, "its size is that of its longest input, and only a whole answer corrects that")
	synctest.Test(t, func(t *testing.T) {
		const list, history = 8, 300
		part, err := tensor.AsSent([]tensor.Tensor{ // as a query for a pipeline is packed
			client.NewTensor("items", make([]int64, list), list), client.NewTensor("history", make([]int64, history), history),
		}, nil, tensor.Options{})
		must(t, err)
		dir := t.TempDir()
		log, w := start(t, 1, logfile.Options{Dir: dir})
		(&query{part.Pack(), wire.Reply{Outcome: wire.Overloaded}}).log(log, "a")
		w.Close()
		if size := readRows(t, dir)[0].Size; size == history { // a size that is marked as unknown would do too
			t.Errorf("a list of %d is logged with a size of %d", list, size)
		}
	})
}
