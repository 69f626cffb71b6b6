package modelclient

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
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

func TestAnErrorOrAClosedConnectionCostsNoOtherCall(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, _ := oip.ReadRequest(r.Header, body)
		if wire.FP32.Value(request.Inputs[0].Raw) == 1 {
			http.Error(w, "not that", http.StatusInternalServerError)
			return
		}
		answer := (&oip.Response{Outputs: []oip.Tensor{{Name: "y", Datatype: oip.Float32, Shape: []int64{1}, Raw: request.Inputs[0].Raw[:4]}}}).Write(w.Header(), false)
		w.Header().Set("Content-Length", fmt.Sprint(len(answer)))
		_, _ = w.Write(answer)
		if wire.FP32.Value(request.Inputs[0].Raw) == 2 { // as an idle timeout does, with no warning
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	c := open(t, &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), Path: "/v2/models/m"})
	var calls sync.WaitGroup
	for range 4 {
		calls.Go(func() {
			for i := range 300 {
				raw := append(wire.FP32.Append(nil, float64(i%3)), make([]byte, 4*5000)...) // more than one write
				if _, err := infer(t.Context(), c, raw); (err != nil) != (i%3 == 1) || (err != nil && !strings.Contains(err.Error(), "not that")) {
					t.Errorf("call %d got %v", i, err)
					return
				}
			}
		})
	}
	calls.Wait()
}
