package hollow

import (
	"larkspur/internal/base/wire"
	"larkspur/lab/scenario"
	"larkspur/lab/virtual/kernel"
)

// LeftOut returns a function that says how many more bytes a frame would have, if its rows were as the scenario describes
// them. Any goroutine may call it.
//
// An answer to hollow rows doesn't say how many there were. So their scores are counted with the rows, on the same link,
// even if the query is then refused.
func LeftOut(s *scenario.Scenario) func(kind byte, body []byte) uint64 {
	lacks := func(r *wire.Rows) uint64 {
		if r.Shopper == wire.Trial(0).Shopper { // a probe is hollow in a real cluster too
			return 0
		}
		whole := s.InputBytes(1, uint64(r.Count))
		if r.Format.IDBytes == 0 {
			whole += scenario.ScoreBytes * uint64(r.Count)
		}
		return whole - min(whole, uint64(r.PayloadBytes()))
	}
	return func(kind byte, body []byte) (bytes uint64) {
		switch kind {
		case wire.KindQuery:
			var q wire.Query
			if q.Parse(body) == nil && q.KeptBack == wire.NoShortage {
				return lacks(&q.Rows)
			}
		case wire.KindBatch:
			var b wire.Batch
			if b.Parse(body) != nil {
				return 0
			}
			for i := range b.Parts {
				bytes += lacks(&b.Parts[i])
			}
		}
		return bytes + kernel.LeftOut(kind, body)
	}
}
