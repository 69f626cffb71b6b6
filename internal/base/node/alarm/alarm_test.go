package alarm_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/alarm"
)

func TestQueueMatchesASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type setting struct {
			id int
			at time.Duration
		}
		var (
			q      alarm.Queue
			alarms [40]alarm.Alarm
			list   []setting
			fired  []int
		)
		for i := range alarms {
			alarms[i].Fire = func() { fired = append(fired, i) }
		}
		for range 300 {
			id, at := rapid.IntRange(-2, len(alarms)-1).Draw(t, "id"), time.Duration(rapid.IntRange(0, 30).Draw(t, "at"))
			if id < 0 {
				var want []int
				for ; len(list) > 0 && list[0].at <= at; list = list[1:] {
					want = append(want, list[0].id)
				}
				fired = nil
				q.FireDue(at)
				if !slices.Equal(fired, want) {
					t.Fatalf("fired %v, want %v", fired, want)
				}
				continue
			}
			if at > 25 {
				at = node.Never
			}
			q.Set(&alarms[id], at)
			list = append(slices.DeleteFunc(list, func(s setting) bool { return s.id == id }), setting{id, at})
			slices.SortStableFunc(list, func(a, b setting) int { return cmp.Compare(a.at, b.at) })
			if q.When(&alarms[id]) != at || q.Next() != list[0].at {
				t.Fatalf("When is %v and Next is %v with %v", q.When(&alarms[id]), q.Next(), list)
			}
		}
	})
}

func TestAlarmSetToThePastWaitsForTheNextPass(t *testing.T) {
	var q alarm.Queue
	var a alarm.Alarm
	fired := 0
	a.Fire = func() { fired++; q.Set(&a, 0) }
	q.Set(&a, 0)
	q.FireDue(5)
	if fired != 1 {
		t.Errorf("fired %d times", fired)
	}
}
