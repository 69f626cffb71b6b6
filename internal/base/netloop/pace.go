package netloop

import "time"

// Pace implements node.Pacer.
func (l *Loop) Pace(least time.Duration) { l.pace = least }

// Carry counts bytes that the role moves on sockets of its own towards the load that sets the pace.
func (l *Loop) Carry(bytes int) { l.load.Bytes += bytes }

// Hurry has the next turn begin without waiting for the pace. It is for a role that has put work off to keep a turn short.
func (l *Loop) Hurry() { l.hurried = true }

// rest waits until the pace allows another turn.
func (l *Loop) rest(lastBegan time.Duration) {
	if l.opts.Doze > 0 {
		l.doze(lastBegan)
		return
	}
	pace, due := max(l.opts.Pace, l.pace), lastBegan
	if gap := l.load.Gap(l.Now(), pace); !l.hurried {
		due += gap
	}
	for len(l.lent) > 0 && l.Now() < due && l.crew.help() {
	}
	l.crew.takeSpared() // that was not in a turn
	if pace > 0 {
		l.poller.nap(due - l.Now()) // on one core even a nap of no time lets the process's other goroutines run
	}
	l.hurried = false
}
