package turns

import "time"

// Loop is an event loop that adds up the time which it has spent in turns.
type Loop interface{ InTurns() time.Duration }

// Gauge computes node.BusyMeter's Busy for the loops that it watches.
type Gauge struct {
	at, cpu time.Duration // at the last reading
	loops   []watched
}

type watched struct {
	Loop
	inTurns time.Duration // at the last reading
}

// Watch adds a loop.
func (g *Gauge) Watch(l Loop) { g.loops = append(g.loops, watched{l, l.InTurns()}) }

// Busy returns max(any loop's time in turns, the process's CPU time / its cores) / elapsed time, all since the last call.
func (g *Gauge) Busy(now, processCPU time.Duration, cores int) float64 {
	spent, elapsed := (processCPU-g.cpu)/time.Duration(cores), now-g.at
	g.at, g.cpu = now, processCPU
	for i := range g.loops {
		w := &g.loops[i]
		before := w.inTurns
		w.inTurns = w.InTurns()
		spent = max(spent, w.inTurns-before)
	}
	return min(1, float64(spent)/float64(max(1, elapsed)))
}
