package store

import "testing"

func TestClustersThatBeganWithoutEpochsOnTheSameRegistrarsShareNoKeepsake(t *testing.T) {
	first, second := NewState(), NewState()
	first.Eras, second.Eras = eras{{0, 1, 5}, {100, 6, 9}}, eras{{0, 1, 5}, {200, 6, 9}}
	name := first.KeepsakeName()
	first.noteEra(300, 20)
	if name != first.KeepsakeName() || name == second.KeepsakeName() {
		t.Errorf("one went from %q to %q, and the other has %q", name, first.KeepsakeName(), second.KeepsakeName())
	}
}

func TestAKeepsakeFromBeforeAnEarlierReleasesRestoreShowsNoLoss(t *testing.T) {
	s := NewState()
	s.Key, s.Version.Number, s.Epoch = "key", 7, 100
	kept := s.Keepsake()
	s.Restored = 200
	if s.ReadKeepsake(kept) != nil {
		t.Error("it would halt the cluster as that is upgraded again")
	}
	s.Restoration.Epoch = 200
	if s.ReadKeepsake(kept) == nil {
		t.Error("it doesn't inform a restore by this release")
	}
}
