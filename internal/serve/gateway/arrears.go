package gateway

import (
	"time"

	"larkspur/internal/base/process"
	"larkspur/internal/serve/hostgate"
)

// The kernel queues thousands of connections for a process that is paused, or in a storm. The oldest are late already, and serving
// them in order would make the new ones late too, for as long as their callers retry. So once a connection has waited, the whole
// queue is taken, and the newest go first.

// maxArrears is the usual length of the kernel's queue.
const maxArrears = 4096

// admitted returns the next connection that the door lets in, and how long that has waited.
func (l *listener) admitted() (socket process.Incoming, waited time.Duration, err error) {
	for socket == nil && err == nil {
		if len(l.arrears) > 0 && l.takeQueued() {
			socket, waited = l.fromArrears()
		} else {
			socket, waited, err = l.fromQueue()
		}
	}
	return socket, waited, err
}

// fromQueue waits for a connection, and returns nil if that is turned away.
func (l *listener) fromQueue() (socket process.Incoming, waited time.Duration, err error) {
	socket, err = l.Accept()
	if err != nil {
		return nil, 0, err
	}
	waited, admitted := l.knock(socket)
	if !admitted || waited > hostgate.MinDeadline/2 {
		l.takeQueued()
	}
	if !admitted {
		socket.Close()
		return nil, 0, nil
	}
	return socket, waited, nil
}

// fromArrears takes the newest connection, or the oldest if there is no room for more. It returns nil if that is turned away.
func (l *listener) fromArrears() (process.Incoming, time.Duration) {
	socket := l.arrears[0]
	if last := len(l.arrears) - 1; last < maxArrears-1 {
		socket, l.arrears = l.arrears[last], l.arrears[:last]
	} else {
		l.arrears = l.arrears[1:]
	}
	waited, admitted := l.knock(socket)
	if !admitted {
		socket.Close()
		return nil, 0
	}
	if !socket.Keep() { // a connection that has been reset has no address, and the gateway names every sender by its address
		return nil, 0
	}
	return socket, waited
}

// knock asks the door about a new socket, and tells its client if it is turned away.
func (l *listener) knock(socket process.Incoming) (waited time.Duration, admitted bool) {
	state, open := socket.State()
	if !open {
		return 0, false
	}
	admitted = l.door.admits(hostGroup(socket.Remote().Addr()), state.Age, state.Ended)
	if !admitted && !state.Ended {
		l.turnedAway.Add(1)
		if l.plainREST {
			socket.Reply(turnedAway)
		}
	}
	return state.Age, admitted
}

// takeQueued takes connections until the queue is empty, or there are maxArrears. If the listener is closed, it closes them all and returns false.
func (l *listener) takeQueued() (open bool) {
	l.arrears, open = l.AppendQueued(l.arrears, maxArrears)
	if !open {
		for _, socket := range l.arrears {
			socket.Close()
		}
		l.arrears = nil
	}
	return open
}
