package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// A client that sent a query just as the gateway closed its idle connection got no response.
func TestAStoppingGatewayEndsAConnectionInUseByAnAnswer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const notice = 18 * time.Second
		d := start(t, tiny.Options{NotReadyFor: notice}).Dispatchers[0]
		fetch(t, http.DefaultClient, "http://"+d.HTTP+"/v2/health/ready", "")
		stopped, began := make(chan struct{}), time.Now()
		d.Post(func() { d.Gateway.Stop(func() { close(stopped) }) })
		defer func() { <-stopped }()

		time.Sleep(notice / 2) // so that the connection doesn't end by its age
		conn := orPanic(bubble.Dial(t.Context(), t, d.HTTP))
		defer conn.Close()
		answers := bufio.NewReader(conn)
		for last := false; !last; time.Sleep(100 * time.Millisecond) {
			_, _ = io.WriteString(conn, "GET /v2/health/live HTTP/1.1\r\nHost: test\r\n\r\n")
			answer, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatalf("a request got no answer: %v", err)
			}
			_ = answer.Body.Close()
			last = answer.Close
		}
		switch took := time.Since(began); {
		case took < notice*2/3:
			t.Errorf("the connection ended after %v, when a balancer may still send the next one here", took)
		case took >= notice:
			t.Errorf("the connection ended after %v, when the gateway was already closing idle ones", took)
		}
	})
}
