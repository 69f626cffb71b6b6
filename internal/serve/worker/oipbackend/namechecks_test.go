package oipbackend

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestChecksOfTheNameMakeNoAnswerLateAndTakeLittleOfAMachine(t *testing.T) {
	const call = 35 * time.Millisecond
	profile, now := &catalog.Type{Curve: catalog.Curve{{Products: 1, Time: call}}}, time.Unix(1, 0)
	var c nameChecks
	if c.affordable(now, now.Add(call), profile) || c.overdue(now, profile) || !c.overdue(now.Add(time.Minute), profile) {
		t.Error("with no time to spare, only routine checks should be made")
	}
	checked := 0
	for range 10_000 {
		now = now.Add(call)
		if c.affordable(now, now.Add(time.Second), profile) {
			checked, now = checked+1, now.Add(call)
			c.note(now, call, profile)
		}
	}
	if checked < 150 || checked > 250 {
		t.Errorf("%d of a busy machine's 10,000 batches were checked", checked)
	}
}

func TestAStallInTheFirstCheckOfTheNamePutsNoOtherOff(t *testing.T) {
	profile, now := &catalog.Type{Curve: catalog.Curve{{Products: 1, Time: time.Millisecond}}}, time.Unix(1, 0)
	var c nameChecks
	c.note(now, 3*time.Second, profile)
	if !c.affordable(now, now.Add(time.Second), profile) || !c.overdue(now.Add(idleAfter), profile) {
		t.Error("the next check has to wait")
	}
}
