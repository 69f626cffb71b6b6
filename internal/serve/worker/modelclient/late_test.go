package modelclient

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// lagging starts a server that echoes its input. It answers its first call twice: at once with that status, and then in
// earnest, but only when the next call comes on the connection. From then on the connection's answers are one call behind.
func lagging(t *testing.T, status int, echoesID bool) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var calls atomic.Int64
	talk := func(conn net.Conn) {
		defer conn.Close()
		write := func(status int, body []byte) {
			_, _ = fmt.Fprintf(conn, "HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body)
		}
		var owed []byte
		for reader := bufio.NewReader(conn); ; {
			r, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			body, _ := io.ReadAll(r.Body)
			request, _ := oip.ReadRequest(r.Header, body)
			response := oip.Response{Outputs: request.Inputs}
			if echoesID {
				response.ID = request.ID
			}
			switch answer := response.Write(http.Header{}, false); {
			case calls.Add(1) == 1:
				if echoesID {
					write(status, answer)
				} else {
					write(status, []byte(`{"error": "it took too long"}`))
				}
				owed = answer
			case owed != nil:
				write(http.StatusOK, owed)
				owed = answer
			default:
				write(http.StatusOK, answer)
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go talk(conn)
		}
	}()
	return open(t, &url.URL{Scheme: "http", Host: listener.Addr().String(), Path: "/v2/models/m"})
}

func TestALateAnswerIsNeverTakenForTheNextCalls(t *testing.T) {
	for i, status := range []int{http.StatusOK, http.StatusOK, http.StatusGatewayTimeout} {
		echoesID := i == 0
		c, answered := lagging(t, status, echoesID), 0
		for i := range 5 {
			raw := wire.FP32.Append(nil, float64(i))
			if r, err := infer(t.Context(), c, raw); err == nil && !bytes.Equal(r.Outputs[0].Raw, raw) {
				t.Errorf("after status %d, call %d got the answer %v", status, i, wire.FP32.Value(r.Outputs[0].Raw))
			} else if err == nil {
				answered++
			}
		}
		if answered != 4 {
			t.Errorf("after status %d, %d of 5 calls were answered", status, answered)
		}
	}
}
