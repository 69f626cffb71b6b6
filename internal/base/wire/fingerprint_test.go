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
		if f.Contradicts(shifted("cpu", 3e-5)) || f.Contradicts(shifted("gpu", 9e-4)) || f.Contradicts(otherQuestion) {
			t.Fatalf("%v is contradicted by the same weights", values)
		}
		if !f.Contradicts(shifted("cpu", 0.02)) || !f.Contradicts(shifted("gpu", 0.3)) {
			t.Fatalf("%v isn't contradicted by other weights", values)
		}
	}
}

func TestFingerprintsOfFewSmallValuesOrOfIntegers(t *testing.T) {
	of := func(discrete bool, machineType string, values ...float64) Fingerprint {
		return Fingerprint{Discrete: discrete, Type: machineType, Outputs: map[string][]float64{"y": values}}
	}
	if !of(false, "cpu", 0.001).Contradicts(of(false, "gpu", 0.0025)) {
		t.Error("two click rates pass for one")
	}
	if ranks := of(true, "", 1, 2, 3, 4); ranks.Contradicts(of(true, "", 1, 3, 2, 4)) || !ranks.Contradicts(of(true, "", 4, 3, 2, 1)) {
		t.Error("a tie counts as other weights, or another order doesn't")
	}
}
