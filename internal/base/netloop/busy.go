package netloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// givenCores is what the process may use.
var givenCores = runtime.GOMAXPROCS(0)

// ServedBy has Busy cover another loop of this process, without which this one's role can do no more. That loop is
// metered if this one is.
func (l *Loop) ServedBy(other *Loop) {
	l.gauge.Watch(other)
	if l.meter != nil {
		other.Post(func() { other.meter = l.meter.Beside() })
	}
}

// InTurns returns the sum of all turns, with the one under way. It is safe from any goroutine.
func (l *Loop) InTurns() time.Duration {
	sum := time.Duration(l.inTurns.Load())
	if sum < 0 {
		sum += l.Now()
	}
	return sum
}

// Worked implements node.BusyMeter.
func (l *Loop) Worked() time.Duration { return l.InTurns() + l.forGuests }

// Busy implements node.BusyMeter.
func (l *Loop) Busy() float64 { return l.gauge.Busy(l.Now(), l.CPU(), givenCores) }

// CPU implements node.BusyMeter.
func (*Loop) CPU() time.Duration {
	var process unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &process) // it fails only on bad arguments
	return time.Duration(process.Utime.Nano() + process.Stime.Nano())
}
