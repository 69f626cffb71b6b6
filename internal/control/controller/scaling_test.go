package controller

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/schedule"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/scale"
	"larkspur/internal/control/store"
)

func automatic(t *testing.T) *rig {
	t.Helper()
	t.Parallel()
	s := settings(200, 1000)
	s.Auto = true
	r := ready(t, s)
	r.qps = func(time.Duration) float64 { return 1000 }
	return r
}

func (r *rig) runUntil(at time.Duration) { r.RunFor(at - r.Now()) }

func TestANewLeaderMeetsABurstThatTheOldOneLearnt(t *testing.T) {
	const period, first, length = 200 * time.Second, 60 * time.Second, 30 * time.Second
	r := automatic(t)
	r.qps = func(now time.Duration) float64 {
		if at := now % period; at >= first && at < first+length {
			return 3000
		}
		return 1000
	}
	r.runUntil(period + first + length + 45*time.Second)
	r.expect(r.latest().RatedQPS < 1500, "the machines were kept between the bursts")
	r.nodes[r.leading()].Kill()
	r.runUntil(2*period + first)
	r.expect(r.latest().RatedQPS >= 3000, "the third burst meets a rating of %.0f", r.latest().RatedQPS)
	f, _ := r.leader().Forecast()
	r.expect(f.Basis == scale.Season && f.Period == period, "the forecast is %+v", f)

	restored := store.NewState()
	r.must(restored.Restore(r.leader().Snapshot()))
	r.expect(len(restored.Learnt) == 1 && bytes.Equal(restored.Snapshot(), r.leader().Snapshot()), "a snapshot loses what was learnt")
}

func TestAFloorIsServedFromItsStartUnderANewLeader(t *testing.T) {
	r := automatic(t)
	floor := schedule.Floor{Name: "sale", QPS: 4000, From: time.Unix(300, 0), Until: time.Unix(330, 0)}
	r.change(edits.Edit{Floor: &floor})
	r.runUntil(100 * time.Second)
	r.expect(r.latest().RatedQPS < 1500, "it rented for the floor long before its time")
	r.nodes[r.leading()].Kill()
	r.runUntil(300 * time.Second)
	r.expect(r.latest().RatedQPS >= 4000, "the floor starts with a rating of %.0f", r.latest().RatedQPS)
	r.runUntil(329 * time.Second)
	r.expect(r.latest().RatedQPS >= 4000, "the floor ends with a rating of %.0f", r.latest().RatedQPS)
	r.await("a small pool again", 10*time.Second, func() bool { return r.latest().RatedQPS < 1500 })
	_, err := r.try(edits.Edit{Floor: &floor}, false)
	r.expect(errors.Is(err, edits.ErrInvalid), "a floor in the past gave %v", err)
}
