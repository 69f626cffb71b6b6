package store

import "testing"

func TestSharesThatAnEarlierReleaseSavedKeepTheirRatio(t *testing.T) {
	s := Settings{Models: []Model{{Name: "a", Share: 0.75}, {Name: "b", Share: 0.25, Traffic: new(Traffic)}}}
	if a, b := s.ShareOf(&s.Models[0]), s.ShareOf(&s.Models[1]); a != 3*b {
		t.Errorf("the shares are %v and %v", a, b)
	}
}
