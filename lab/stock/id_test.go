package stock

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

func TestAnIDCarriesItsQuerysTimeIfThatHasOne(t *testing.T) {
	const born = 1645557742
	plain, timed := route.Query{Key: 1<<64 - 1}, route.Query{Key: 1<<64 - 1, Digest: wire.DigestBornAt(born * time.Second)}
	for q, want := range map[*route.Query]uint32{&plain: 0, &timed: born} {
		if d := wire.DigestOf(idOf(q)); d.Born() != want {
			t.Errorf("%s was born at %d, want %d", idOf(q), d.Born(), want)
		}
	}
}
