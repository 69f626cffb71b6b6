package gateway

import "testing"

func TestABodyThatCanNeverFitIsTooLarge(t *testing.T) {
	g, web, _ := withTenants()
	decode := func(held, weight int64) *failure {
		m := meter{gateway: g, account: account{web, new(sender)}}
		m.count(held)
		defer m.shrink(0)
		return m.takeWeight(weight, nil)
	}
	if f := decode(1, MaxHeldBytes-1); f != nil {
		t.Errorf("a body that just fits got %v", f)
	}
	for held, weight := range map[int64]int64{1: MaxHeldBytes, MaxHeldBytes * 5 / 8: MaxHeldBytes / 4} {
		if f := decode(held, weight); f == nil || f.kind != tooLarge {
			t.Errorf("a body of %d bytes that takes %d more got %v", held, weight, f)
		}
	}
	g.held.Add(1)
	if f := decode(1, MaxHeldBytes-1); f == nil || f.kind != unavailable {
		t.Errorf("a body that would fit alone got %v", f)
	}
}
