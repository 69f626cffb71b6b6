package oipbackend_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueAFatalQueryCrashesASupervisedServerTwiceAtMost(t *testing.T) {
	known.Issue(t, "a server that is back at once looks like one that has closed an idle connection, so each of the two calls is sent twice")
	var crashes atomic.Int64
	server := new(scripted)
	listener := httptest.NewServer(server)
	defer listener.Close()
	server.Store(new(scaled(1).failOn(func(http.ResponseWriter) {
		crashes.Add(1)
		listener.CloseClientConnections()
	})))
	f := newFront(t, listener.URL+"/v2/models/m").await(features(1, 1))
	if _, err := f.own(features(-7, 1)); err == nil || crashes.Load() > 2 {
		t.Errorf("it got %v, after %d crashes", err, crashes.Load())
	}
}
