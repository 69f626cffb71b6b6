package e2e

import (
	"testing"

	"larkspur/internal/base/catalog"
)

func TestStockClientsAreJudgedAsTheGoClientIs(t *testing.T) {
	t.Parallel()
	for _, protocol := range catalog.ProtocolNames[1:] {
		t.Run(protocol, func(t *testing.T) {
			playTwice(t, "testdata/stock.yaml", protocol, func(t *testing.T, r run) {
				if r.Protocol.String() != protocol || r.missed > r.Offered/2 || r.Resent == 0 {
					t.Errorf("by %v: %+v", r.Protocol, r.Totals)
				}
			})
		})
	}
}
