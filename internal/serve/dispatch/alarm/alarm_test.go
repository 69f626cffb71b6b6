package alarm_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/dispatch/alarm"
	"larkspur/lab/virtual"
)

const tick = 1 << 20 * time.Nanosecond

type bell struct {
	alarm.Alarm
	due  time.Duration
	rang []time.Duration
}

func (b *bell) Ring(now time.Duration) { b.rang = append(b.rang, now) }

func TestAnAlarmRingsOnceWithinATickUnlessItIsCleared(t *testing.T) {
	world := virtual.NewWorld(1)
	n := world.Start(node.Peer{Role: node.Dispatcher})
	var wheel alarm.Wheel
	wheel.Init(n, 2*tick)
	bells := make([]bell, 1000)
	for i := range bells {
		b := &bells[i]
		b.Owner = b
		for range 1 + i%2 { // only the later setting counts
			b.due = n.Now() + time.Duration(n.Rand().Int64N(int64(3*time.Second))) // up to three revolutions
			wheel.Set(&b.Alarm, b.due)
		}
		if i%5 == 0 {
			b.Clear()
		}
	}
	world.RunFor(4 * time.Second)
	for i, b := range bells {
		inTime := len(b.rang) == 1 && b.rang[0] >= b.due && b.rang[0] <= b.due+tick
		if cleared := i%5 == 0; (cleared && len(b.rang) > 0) || (!cleared && !inTime) {
			t.Errorf("alarm %d was due at %v, and rang at %v", i, b.due, b.rang)
		}
	}
}
