package wire_test

import (
	"testing"

	"larkspur/internal/base/wire"
)

func TestMachinesThatDifferOnEveryRowContradictEachOther(t *testing.T) {
	of := func(machineType string, discrete bool, values ...float64) *wire.Fingerprint {
		return &wire.Fingerprint{Type: machineType, Discrete: discrete, Outputs: map[string][]float64{"y": values}}
	}
	for name, c := range map[string]struct {
		a, b *wire.Fingerprint
		want bool
	}{
		"one row on two types": {of("cpu", false, 5), of("gpu", false, 500), true},
		"inverted labels":      {of("cpu", true, 0, 1, 0, 1), of("cpu", true, 1, 0, 1, 0), true},
		"one label of four":    {of("cpu", true, 0, 1, 0, 1), of("cpu", true, 0, 1, 0, 0), false},
		"a tree's threshold":   {of("cpu", false, 1, 2, 3, 4), of("gpu", false, 1, 2, 3, 9), false},
	} {
		if got := c.a.Contradicts(c.b, "y"); got != c.want {
			t.Errorf("%s: Contradicts is %v", name, got)
		}
	}
}
