package wire

import (
	"math/rand/v2"
	"testing"
)

func TestFingerprintsTellOtherWeightsFromRounding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		values := make([]float64, 1+random.IntN(MaxFingerprintValues))
		for i := range values {
			values[i] = random.NormFloat64()
		}
		shifted := func(machineType string, by float64) Fingerprint {
			f := Fingerprint{Type: machineType, Outputs: map[string][]float64{}}
			for _, v := range values {
				f.Outputs["y"] = append(f.Outputs["y"], v+by)
			}
			return f
		}
		f, otherQuestion := shifted("cpu", 0), shifted("cpu", 1)
		otherQuestion.Asked++
		if f.Contradicts(shifted("cpu", 1e-4)) || f.Contradicts(shifted("gpu", 4e-3)) || f.Contradicts(otherQuestion) {
			t.Fatalf("%v is contradicted by the same weights", values)
		}
		if !f.Contradicts(shifted("cpu", 0.02)) || !f.Contradicts(shifted("gpu", 0.3)) {
			t.Fatalf("%v isn't contradicted by other weights", values)
		}
	}
}
