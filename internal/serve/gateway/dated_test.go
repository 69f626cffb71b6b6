package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

const sentAtHeader = "larkspur-sent-at"

func dated(body string, at time.Time) string {
	return strings.Replace(body, `"parameters":{`, fmt.Sprintf(`"parameters":{"sent_at":%d,`, at.UnixMicro()), 1)
}

func datedMessage(id string, at time.Time) *pb.ModelInferRequest {
	m := message(id)
	m.Parameters = map[string]*pb.InferParameter{"sent_at": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: at.UnixMicro()}}}
	return m
}

// daters each send a dated query in one way, and return its error's text, which is empty for a prediction.
func daters(t *testing.T, d tiny.Dispatcher) map[string]func(id string, at time.Time) string {
	service := dialGRPC(t, d, insecure.NewCredentials())
	stream, _ := service.ModelStreamInfer(t.Context())
	rest := func(body string, headers ...string) string {
		if code, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, body, headers...); code != http.StatusOK {
			return text
		}
		return ""
	}
	return map[string]func(string, time.Time) string{
		"JSON": func(id string, at time.Time) string { return rest(dated(body(id, 0), at)) },
		"JSON with an escape": func(id string, at time.Time) string {
			return rest(strings.Replace(dated(body(id, 0), at), "sent_at", `sent\u005fat`, 1))
		},
		"a header": func(id string, at time.Time) string {
			return rest(body(id, 0), sentAtHeader, fmt.Sprint(at.UnixMicro()))
		},
		"gRPC": func(id string, at time.Time) string {
			_, err := service.ModelInfer(t.Context(), datedMessage(id, at))
			return status.Convert(err).Message()
		},
		"metadata": func(id string, at time.Time) string {
			_, err := service.ModelInfer(metadata.AppendToOutgoingContext(t.Context(), sentAtHeader, fmt.Sprint(at.UnixMicro())), message(id))
			return status.Convert(err).Message()
		},
		"a stream": func(id string, at time.Time) string {
			r, err := askOn(stream, datedMessage(id, at))
			if err != nil {
				return err.Error()
			}
			return r.GetErrorMessage()
		},
	}
}

func TestADatedRequestIsRememberedOrUnavailable(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		var proxy tiny.Dispatcher
		proxy.HTTP, proxy.GRPC = readyProxy(t, c)
		for server, d := range map[string]tiny.Dispatcher{"a dispatcher": c.Dispatchers[0], "a proxy": proxy} {
			for way, send := range daters(t, d) {
				id := way + " to " + server
				for _, step := range []struct {
					id   string
					age  time.Duration
					want string
				}{
					{id, 61 * time.Second, "its date"},
					{"", 61 * time.Second, "its date"},
					{id, -time.Minute, "ahead"},
					{id, 50 * time.Second, ""},
					{id, 50 * time.Second, "duplicate ID"},
					{id + " from a fast clock", -900 * time.Millisecond, ""},
				} {
					got := send(step.id, time.Now().Add(-step.age))
					refused := step.want == "its date" || step.want == "ahead"
					if !strings.Contains(got, step.want) || (got == "") != (step.want == "") || refused != strings.Contains(got, "unavailable") {
						t.Errorf("%s, %v old: got %q, want %q", id, step.age, got, step.want)
					}
				}
			}
		}
		expect(t, c.Dispatchers[0], inferPath, body("a", 0), 400, sentAtHeader, sentAtHeader, "yesterday")
	})
}

// Overloaded is a response, so shedding must not skip the date.
func TestAQueryWhoseDateIsTooOldIsNotShedAsOverloaded(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		defer d.Gateway.FillBacklog()()
		for way, send := range daters(t, d) {
			if got := send(way, time.Now().Add(-time.Hour)); !strings.Contains(got, "its date") {
				t.Errorf("%s: got %q", way, got)
			}
		}
	})
}

func TestADateMakesNoRequestNewerThanItsConnectionProves(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		backend, d := beforeAPadder(t, 4)
		conn := dial(t, d.HTTP)
		time.Sleep(2 * time.Second)
		byHTTP1(conn, fmt.Sprintf("%s: %d\r\n", sentAtHeader, time.Now().UnixMicro()))("a")
		backend.expectAge(t, 1900*time.Millisecond)
	})
}
