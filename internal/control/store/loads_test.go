package store

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"larkspur/internal/control/scale"
)

func withLoads(count int) *State {
	s := NewState()
	s.Learnt = map[string]scale.Memory{
		"":    {Recent: scale.Series{First: 3, Loads: []float32{-1, 0.1}}},
		"ads": {Coarse: scale.Series{First: 9, Loads: slices.Repeat([]float32{1234.5678}, count)}},
	}
	return s
}

func TestASnapshotHoldsEachLearntLoadExactlyInUnderSixBytes(t *testing.T) {
	const count = 20000
	s := withLoads(count)
	data := s.Snapshot()
	opened, err := Open(data)
	if err != nil || !json.Valid(data) || !reflect.DeepEqual(opened.Learnt, withLoads(count).Learnt) || !reflect.DeepEqual(opened.Learnt, s.Learnt) {
		t.Errorf("the loads have changed: %v", err)
	}
	if len(data) > 6*count {
		t.Errorf("they take %d bytes", len(data))
	}
}

func FuzzLearntLoads(f *testing.F) {
	start, loads, _ := bytes.Cut(withLoads(3).Snapshot(), []byte(loadsKey))
	f.Add(loads)
	f.Fuzz(func(t *testing.T, loads []byte) {
		var first, second snapshot
		if first.decode(slices.Concat(start, []byte(loadsKey), loads)) != nil {
			return
		}
		if err := second.decode(first.encode()); err != nil || !bytes.Equal(first.encode(), second.encode()) {
			t.Errorf("it was read, and changes when it is written: %v", err)
		}
	})
}
