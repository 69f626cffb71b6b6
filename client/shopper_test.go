package client

import (
	"testing"
	"time"
)

func TestShopperZeroCanBeToldFromNone(t *testing.T) {
	for want, q := range map[string]Query{"": {}, "0": {HasShopper: true}, "7": {Shopper: 7}} {
		if own, err := q.own("id", time.Second); err != nil || own.Shopper != want {
			t.Errorf("%+v: got %+v, %v", q, own, err)
		}
	}
}
