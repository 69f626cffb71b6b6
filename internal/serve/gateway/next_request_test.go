package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
)

// The client waits for each answer, so none of its requests is pipelined, however soon it follows.
func TestALargeRequestMayFollowALargeAnswerAtOnce(t *testing.T) {
	_, d := beforeAPadder(t, 100<<10)
	request := post(body("", 0) + strings.Repeat(" ", 64<<10))
	conn := dial(t, d.HTTP)
	answers := bufio.NewReader(conn)
	for i := range 400 {
		_, _ = io.WriteString(conn, request)
		r, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatalf("request %d got no answer: %v", i, err)
		}
		_, err = io.Copy(io.Discard, r.Body)
		_ = r.Body.Close()
		if err != nil || r.StatusCode != http.StatusOK {
			t.Fatalf("request %d got %s, and %v", i, r.Status, err)
		}
		if r.Close { // a connection ends once it is old
			return
		}
	}
}
