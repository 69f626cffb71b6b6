package gateway

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/long"
	"larkspur/lab/virtual/tcp"
)

// cramped returns a caller whose connection has one stream, and a round trip of 3 s.
func (s *staged) cramped() *tcp.Library {
	limits := connLimits
	limits.Streams = 1
	s.server = httploop.New(tcp.Loop{Node: s.node}, limits)
	library := tcp.NewLibrary(s.connect)
	library.Socket.Delay = 1500 * time.Millisecond
	return library
}

func TestACallerWithMoreCallsOpenThanStreamsIsServedForGood(t *testing.T) {
	long.Test(t)
	s := stage(t)
	library, calls := s.cramped(), 0
	for range registrar.LongestMemory / time.Second {
		for ; calls < len(library.Answers)+5; calls++ {
			library.Call(fmt.Sprint(calls), 10)
		}
		s.RunFor(time.Second)
	}
	for i := range calls - 5 {
		if got := library.Answers[fmt.Sprint(i)]; got != responded {
			t.Fatalf("call %d of %d ended %q", i, calls, got)
		}
	}
}

func TestACopyThatRaisedLimitsLetInKeepsItsAge(t *testing.T) {
	for _, ahead := range []int{8, 12, 20, 40, 80} {
		s := stage(t)
		first, library := s.ask("copy"), s.cramped()
		for i := range ahead {
			library.Call(fmt.Sprint(i), 10)
		}
		library.Call("copy", 10)
		s.RunFor(time.Second)
		s.startRegistrars()
		s.RunFor(2 * time.Minute)
		if second := library.Answers["copy"]; first != responded || second == responded || second == "" {
			t.Errorf("behind %d calls, the attempts ended %q and %q", ahead, first, second)
		}
	}
}
