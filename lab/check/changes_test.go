package check

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

func TestAChangeThatIsUndoneForAMomentIsNoticed(t *testing.T) {
	// A price of $3 is sent and acknowledged at 15 s. Versions with those prices are seen 100 ms apart from then.
	versions := func(prices ...catalog.Money) func(*run) {
		return func(r *run) {
			f := fault(r, record.Price, "", 15*s, 15*s)
			f.Type, f.Amount = "box", 3*catalog.Dollar
			r.Facts.Versions[0].Prices = map[string]catalog.Money{"box": catalog.Dollar}
			for i, price := range prices {
				r.Save(15*s+time.Duration(i)*100*ms, 1000, 40).Prices = map[string]catalog.Money{"box": price * catalog.Dollar}
			}
		}
	}
	tryPlants(t, []plant{
		{"an earlier version is reported late", versions(1, 3, 3), nil},
		{"the old price is back for one version", versions(3, 1, 3), breaks(LatestChange)},
		{"an earlier copy of the change was saved first", func(r *run) {
			for i, amount := range []catalog.Money{3, 1} {
				f := fault(r, record.Price, "", time.Duration(13+i)*s, node.Never)
				f.Type, f.Amount = "box", amount*catalog.Dollar
			}
			versions(3, 1, 3)(r)
		}, nil},
	})
}
