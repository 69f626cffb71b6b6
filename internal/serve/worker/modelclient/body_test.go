package modelclient

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// The server answers at once, and reads the body only later. By then the caller has put another query in the same memory.
func TestAServerThatAnswersEarlyNeverReadsWhatTheCallerWritesNext(t *testing.T) {
	reused, got := make(chan struct{}), make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = buffered.Peek(1) // or the caller might hang up before it has begun the body
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		<-reused
		_ = conn.SetReadDeadline(time.Now().Add(time.Second))
		body, _ := io.ReadAll(buffered)
		got <- body
	}))
	defer server.Close()
	client, err := Open(server.URL + "/v2/models/m")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	memory := make([]byte, 48<<20) // more than the sockets hold
	m := &message{method: http.MethodPost, path: "/", body: [][]byte{{0}, memory}}
	_ = newCaller(client.target).call(t.Context(), m, func(answer) error { return nil })
	for i := range memory {
		memory[len(memory)-1-i] = 1
		if i == 1<<20 {
			close(reused)
		}
	}
	if body := <-got; len(body) == 0 || bytes.Contains(body, []byte{1}) {
		t.Errorf("the server read %d bytes, of which %d were written after the call", len(body), bytes.Count(body, []byte{1}))
	}
}
