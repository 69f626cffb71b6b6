package modelclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

func open(t *testing.T, u *url.URL, settings ...string) *Client {
	t.Helper()
	changed, query := *u, u.Query()
	for i := 0; i < len(settings); i += 2 {
		query.Set(settings[i], settings[i+1])
	}
	changed.RawQuery = query.Encode()
	c, err := Open(changed.String())
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func infer(ctx context.Context, c *Client, raw []byte) (*oip.Response, error) {
	return c.Infer(ctx, &oip.Request{Inputs: []oip.Tensor{{Name: "x", Datatype: oip.Float32, Shape: []int64{int64(len(raw) / 4)}, Raw: raw}}}, wire.Trace{})
}

func wantStatus(t *testing.T, err error, status int, text string) {
	t.Helper()
	if answer, ok := errors.AsType[*AnswerError](err); !ok || answer.Status != status || !strings.Contains(answer.Text, text) {
		t.Errorf("got %v, want %d and %q", err, status, text)
	}
}

func everyScheme(t *testing.T, test func(t *testing.T, scheme string)) {
	for scheme := range schemes {
		t.Run(scheme, func(t *testing.T) { test(t, scheme) })
	}
}

func TestEveryTransportCarriesEveryBit(t *testing.T) {
	everyScheme(t, func(t *testing.T, scheme string) {
		u := new(echo).serve(t, scheme)
		c := open(t, u)
		described, err := c.Describe(t.Context())
		must(t, errors.Join(err, c.Ready(t.Context())))
		if c.Name != "m" || len(described.Inputs) != 1 || described.Inputs[0].Name != "x" || described.Inputs[0].Shape[0] != -1 || described.Versions[0] != "3" {
			t.Errorf("model %q is described as %+v", c.Name, described)
		}
		for client, want := range map[*Client]int{c: statedBatch, open(t, u, "max_batch_size", "8"): 8, open(t, u, "max_batch_size", "999"): statedBatch} {
			if limit, err := client.Negotiate(t.Context()); err != nil || limit.MaxBatch != want {
				t.Errorf("the configuration is %+v, %v; want %d", limit, err, want)
			}
		}
		large := make([]byte, 8<<20) // more than a socket holds
		_, _ = rand.Read(large)
		for _, raw := range [][]byte{make([]byte, 4), large[:4000], large} {
			if r, err := infer(t.Context(), c, raw); err != nil || r.Version != "3" || !bytes.Equal(r.Outputs[0].Raw, raw) {
				t.Fatalf("%d bytes came back changed, or not at all: %v", len(raw), err)
			}
		}
	})
}

func TestTheTokenIsSentAndFollowsItsFile(t *testing.T) {
	everyScheme(t, func(t *testing.T, scheme string) {
		server, file := new(echo), filepath.Join(t.TempDir(), "token")
		u := server.serve(t, scheme)
		must(t, os.WriteFile(file, []byte("stale"), 0o600))
		c := open(t, u, "token_file", file)
		for _, token := range []string{"first", "second"} {
			server.token.Store(token)
			wantStatus(t, c.Ready(t.Context()), http.StatusUnauthorized, "no entry")
			must(t, os.WriteFile(file, []byte(token+"\n"), 0o600))
			must(t, c.Ready(t.Context()))
		}
		must(t, os.Remove(file))
		must(t, c.Ready(t.Context()))
	})
}

func TestATokenNeverLeavesTheHostInClear(t *testing.T) {
	file := filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(file, []byte("secret"), 0o600))
	elsewhere := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} // nothing dials it
	for scheme, want := range map[string]bool{"http": true, "grpc": true, "https": false, "grpcs": false} {
		target, err := parseTarget(scheme + "://model.test/v2/models/m?token_file=" + file)
		must(t, err)
		if target.exposesToken(elsewhere) != want {
			t.Errorf("%s: exposed: %v", scheme, !want)
		}
	}
}

func TestAServerWithTheWrongCertificateIsNotCalled(t *testing.T) {
	for _, scheme := range []string{"https", "grpcs"} {
		u := new(echo).serve(t, scheme)
		for _, c := range []*Client{open(t, u, "server_name", "other.test"), open(t, u, "ca_file", "")} {
			err := c.Ready(t.Context())
			if _, unsent := errors.AsType[UnsentError](err); !unsent || !strings.Contains(err.Error(), "certificate") {
				t.Errorf("%s: got %v", scheme, err)
			}
		}
	}
}

// The worker decides whose fault a failure is from these forms, so they must be the same for every transport.
func TestFailuresLookAlike(t *testing.T) {
	everyScheme(t, func(t *testing.T, scheme string) {
		try := func(ctx context.Context, onInfer func(context.Context, *echo) (int, codes.Code)) (*Client, error) {
			server := new(echo)
			server.onInfer = func(ctx context.Context) (int, codes.Code) { return onInfer(ctx, server) }
			c := open(t, server.serve(t, scheme))
			_, err := infer(ctx, c, make([]byte, 8))
			return c, err
		}
		for status, code := range map[int]codes.Code{400: codes.InvalidArgument, 422: codes.FailedPrecondition, 500: codes.Unknown, 503: codes.Unavailable} {
			_, err := try(t.Context(), func(context.Context, *echo) (int, codes.Code) { return status, code })
			wantStatus(t, err, status, "it went wrong")
		}

		hang := func(ctx context.Context, _ *echo) (int, codes.Code) { <-ctx.Done(); return 500, codes.DeadlineExceeded }
		short, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		if _, err := try(short, hang); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a hung server gave %v", err)
		}
		given, giveUp := context.WithCancel(t.Context())
		if _, err := try(given, func(ctx context.Context, e *echo) (int, codes.Code) { giveUp(); return hang(ctx, e) }); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled call gave %v", err)
		}

		c, err := try(t.Context(), func(ctx context.Context, e *echo) (int, codes.Code) { go e.crash(); return hang(ctx, e) })
		if _, unsent := errors.AsType[UnsentError](err); unsent || (!errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.ECONNRESET)) {
			t.Errorf("a crash during the call gave %v", err)
		}
		if _, err := infer(t.Context(), c, make([]byte, 8)); !errors.As(err, new(UnsentError)) {
			t.Errorf("a call after the crash gave %v", err)
		}
	})
}

// canned serves fixed bodies by path.
func canned(t *testing.T, bodies map[string]string, onInfer http.HandlerFunc) (*Client, *httptest.Server) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, ok := bodies[r.URL.Path]; ok {
			_, _ = io.WriteString(w, body)
		} else if r.Method == http.MethodPost {
			onInfer(w, r)
		} else {
			http.Error(w, "restricted", http.StatusForbidden)
		}
	}))
	t.Cleanup(server.Close)
	u, err := url.Parse(server.URL + "/v2/models/m")
	must(t, err)
	c := open(t, u)
	if limit, err := c.Negotiate(t.Context()); err != nil || limit.MaxBatch != 0 {
		t.Fatalf("the configuration is %+v, %v", limit, err)
	}
	return c, server
}

func TestMLServersHabits(t *testing.T) {
	c, server := canned(t, map[string]string{
		"/v2":          `{"name":"mlserver","version":"1.7.1","extensions":[]}`,
		"/v2/models/m": `{"name":"m","versions":[],"platform":"","inputs":[],"outputs":[],"parameters":{}}`,
	}, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(oip.LengthHeader) != "" || r.Header.Get("Content-Type") != "application/json" {
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
		_, _ = io.WriteString(w, `{"model_name":"m","model_version":null,"id":"9","parameters":{"headers":null},"outputs":[`)
		w.(http.Flusher).Flush() // so the answer is chunked
		_, _ = io.WriteString(w, `{"name":"predict","shape":[2,1],"datatype":"FP64","parameters":{"content_type":"np"},"data":[0.5,null]}]}`)
	})
	if m, err := c.Describe(t.Context()); err != nil || len(m.Inputs)+len(m.Outputs) > 0 {
		t.Fatalf("described as %+v, %v", m, err)
	}
	for range 2 {
		r, err := infer(t.Context(), c, make([]byte, 8))
		must(t, err)
		if len(r.Outputs[0].Raw) != 16 || wire.FP64.Value(r.Outputs[0].Raw) != 0.5 {
			t.Fatalf("got %+v", r)
		}
		server.CloseClientConnections() // as it does after 5 s without a request
	}
}

func TestOpenVINOsHabits(t *testing.T) {
	c, _ := canned(t, map[string]string{
		"/v2":                `{"name":"OpenVINO Model Server","version":"2024.5"}`,
		"/v2/models/m":       `{"name":"m","versions":["1"],"inputs":[{"name":"x","datatype":"FP32","shape":["-1","16"]}],"rt_info":{}}`,
		"/v2/models/m/ready": `{"ready":false}`,
	}, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(oip.LengthHeader) == "" {
			t.Error("the tensors aren't raw")
		}
		_, _ = io.WriteString(w, "{\n  \"outputs\": [{\n  \"name\": \"y\",\n  \"shape\": [1, 1],\n  \"datatype\": \"FP32\",\n  \"data\": [2.0]\n}]\n}")
	})
	m, err := c.Describe(t.Context())
	must(t, err)
	if len(m.Inputs[0].Shape) != 2 || m.Inputs[0].Shape[1] != 16 {
		t.Errorf("described as %+v", m)
	}
	if err := c.Ready(t.Context()); !errors.Is(err, errNotReady) {
		t.Errorf("ready: %v", err)
	}
	if r, err := infer(t.Context(), c, make([]byte, 4)); err != nil || wire.FP32.Value(r.Outputs[0].Raw) != 2 {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestARefusalBeforeTheBodyIsReadKeepsItsReason(t *testing.T) {
	c, _ := canned(t, map[string]string{"/v2": `{"extensions":["binary_tensor_data","model_configuration"]}`}, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "too large", http.StatusRequestEntityTooLarge)
	})
	_, err := infer(t.Context(), c, make([]byte, 16<<20))
	wantStatus(t, err, http.StatusRequestEntityTooLarge, "too large")
}

func TestABadURLIsExplained(t *testing.T) {
	empty := filepath.Join(t.TempDir(), "empty")
	must(t, os.WriteFile(empty, nil, 0o600))
	for modelURL, cause := range map[string]string{
		"ranker":                                    "not a model's URL",
		"ftp://me:secret@h/v2/models/m":             "not a model's URL",
		"http://me:secret@h:port/v2/models/m":       "invalid port",
		"http+unix://h/v2/models/m":                 "not a model's URL",
		"grpc://h/prefix/v2/models/m":               `can't have "/prefix"`,
		"http://h/v2/models/m?token=secret":         `"token" is none of token_file`,
		"http://h/v2/models/m?max_batch_size=0":     "1 or more",
		"http://h/v2/models/m?ca_file=ca.pem":       "need https or grpcs",
		"https://h/v2/models/m?ca_file=" + empty:    "no PEM certificate",
		"https://h/v2/models/m?cert_file=" + empty:  "cert_file and key_file",
		"https://h/v2/models/m?token_file=" + empty: "one line",
	} {
		if _, err := Open(modelURL); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: got %v, want %q", modelURL, err, cause)
		}
	}
}

func TestAPasswordAndAPathPrefixAreSent(t *testing.T) {
	var got []string
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		name, password, _ := r.BasicAuth()
		got = []string{name, password, r.URL.Path}
	}))
	u, _ := url.Parse(server.URL + "/team/v2/models/a%20b/")
	u.User = url.UserPassword("me", "p@ss")
	must(t, open(t, u).Ready(t.Context()))
	server.Close()
	if !reflect.DeepEqual(got, []string{"me", "p@ss", "/team/v2/models/a b/ready"}) {
		t.Errorf("got %q", got)
	}
}

// FuzzURL checks that no URL can add a line to a request.
func FuzzURL(f *testing.F) {
	f.Add("http://me:p@h:1/a/v2/models/m%0d%0a/versions/2?max_batch_size=3")
	f.Add("grpc+unix:///run/m.sock/v2/models/m")
	f.Fuzz(func(t *testing.T, modelURL string) {
		if u, err := url.Parse(modelURL); err == nil {
			for key := range u.Query() {
				if strings.HasSuffix(key, "_file") {
					t.Skip("it would read whatever file the fuzzer names")
				}
			}
		}
		if target, err := parseTarget(modelURL); err == nil && strings.ContainsAny(target.path+target.root+target.host, " \r\n") {
			t.Errorf("%q gives the path %q on %q", modelURL, target.path, target.host)
		}
	})
}
