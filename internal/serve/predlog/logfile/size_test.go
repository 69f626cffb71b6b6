package logfile_test

import (
	"testing"
	"testing/synctest"
	"time"

	"larkspur/client"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog/logfile"
	"larkspur/internal/serve/route"
)

func TestAPipelinesRefusedQueryIsLoggedWithTheLengthOfItsList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const list, history = 8, 300
		choice := route.Choice{Pipeline: &config.Pipeline{PerRow: []string{"items"}, PerQuery: []string{"history"}}}
		q, err := choice.Pack(&route.Tensors{Deadline: time.Second, Inputs: []tensor.Tensor{
			client.NewTensor("items", make([]int64, list), list), client.NewTensor("history", make([]int64, history), history),
		}})
		must(t, err)
		dir := t.TempDir()
		log, w := start(t, 1, logfile.Options{Dir: dir})
		(&query{q.Rows, wire.Reply{Outcome: wire.Overloaded}}).log(log, "a")
		w.Close()
		if size := readRows(t, dir)[0].Size; size != list {
			t.Errorf("a list of %d is logged with a size of %d", list, size)
		}
	})
}
