package wire

import (
	"bytes"
	"math"
	"testing"
)

func FuzzShares(f *testing.F) {
	f.Add(make([]byte, 1+2*shareBytes))
	f.Add(append([]byte{1}, bytes.Repeat([]byte{0xff}, shareBytes)...))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, b []byte) {
		var shares Shares
		if shares.Parse(b) != nil {
			return
		}
		for _, s := range shares.List {
			if 1+len(shares.List)*shareBytes != len(b) || !(s.Weight >= 0 && s.Intake >= 0 && s.Demand >= 0) || math.IsInf(s.Weight, 0) {
				t.Fatalf("%d bytes were read as %v", len(b), shares)
			}
		}
	})
}

func FuzzLoad(f *testing.F) {
	f.Add(make([]byte, loadHeader+2*versionWorkBytes))
	f.Add(make([]byte, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		var load Load
		if load.Parse(b) == nil && loadHeader+len(load.Versions)*versionWorkBytes != len(b) {
			t.Fatalf("%d bytes were read as %v", len(b), load)
		}
	})
}
