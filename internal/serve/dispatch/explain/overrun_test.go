package explain_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/explain"
)

func TestAMissIsPutDownToTheHopThatOverranMost(t *testing.T) {
	const usual, planned, stall = time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond
	machine := &config.Machine{Name: "small-1"}
	for _, stalled := range []wire.Miss{wire.MissToDispatcher, wire.MissTrip, wire.MissModel, wire.MissID, wire.MissWayBack} {
		extra := map[wire.Miss]time.Duration{stalled: stall}
		log := explain.NewLog("a", func(uint8) (wire.Outcome, []byte) { return wire.Predicted, nil })
		var r explain.Record
		now := usual + extra[wire.MissToDispatcher]
		r.Begin(7, now, nil, &wire.Trace{})
		r.Queued(now)
		plan := explain.Plan{Machine: machine, Sent: now, Takes: planned, Predicted: now + planned}
		r.Sent(machine, 100, 100, now, plan.Predicted)
		result := wire.Result{End: wire.Scored, Finished: planned + extra[wire.MissModel]}
		now += result.Finished + usual + extra[wire.MissTrip]
		r.Result(new(explain.TimeBatch(now, plan, &result, extra[wire.MissTrip])), 0, 55*time.Millisecond)
		r.Ended(now)
		now += extra[wire.MissID]
		r.Ready(now)
		log.Add(&r, &explain.Answer{Age: now + extra[wire.MissWayBack]})
		miss, charged := r.Culprit(true, usual)
		log.Charge(&r, miss, charged)

		told, machinesFault := log.Find(7), stalled == wire.MissTrip || stalled == wire.MissModel
		if len(told) != 1 || told[0].Miss != stalled.String() || (told[0].Machine == machine.Name) != machinesFault {
			t.Errorf("after a stall in %v, the log says %+v", stalled, told)
		}
	}
}
