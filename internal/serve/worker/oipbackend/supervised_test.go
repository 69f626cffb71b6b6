package oipbackend_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"larkspur/lab/mockmodel"
)

func TestAFatalQueryCrashesASupervisedServerTwiceAtMost(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		crashesTwiceAtMost(t, 1)
	})
}

func TestAFatalQueryThatIsSentAgainSparesASupervisedServer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		crashesTwiceAtMost(t, 5)
	})
}

func crashesTwiceAtMost(t *testing.T, sendings int) {
	var crashes atomic.Int64
	server := new(scripted)
	listener := mockmodel.Serve(t, server)
	server.Store(new(scaled(1).failOn(func(http.ResponseWriter) {
		crashes.Add(1)
		listener.CloseClientConnections()
	})))
	f := newBriskFront(t, listener.URL+"/v2/models/m").await(features(1, 1))
	for range sendings {
		if _, err := f.once(features(-7, 1)); err == nil || crashes.Load() > 2 {
			t.Errorf("it got %v, after %d crashes", err, crashes.Load())
		}
	}
}
