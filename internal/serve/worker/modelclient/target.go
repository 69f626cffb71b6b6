package modelclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/burst"
	"larkspur/internal/base/overlay"
)

const modelsPath = "/v2/models/"

// schemes says what each scheme of a model's URL stands for.
var schemes = map[string]struct{ grpc, tls, unix bool }{
	"http": {}, "https": {tls: true}, "http+unix": {unix: true},
	"grpc": {grpc: true}, "grpcs": {grpc: true, tls: true}, "grpc+unix": {grpc: true, unix: true},
}

// settings are the keys of a URL's query. They are in the URL so that a start command can print them along with it.
var settings = []string{"token_file", "ca_file", "cert_file", "key_file", "server_name", "max_batch_size", "per_query", "per_row", "repeat", "keep_parameters", "ranking_inputs", "sample_file", "answers_as"}

var errTokenInClear = errors.New("a token goes to another host only by https or grpcs")

// target is a parsed URL: where a model is, and how to be let in.
type target struct {
	grpc             bool
	network, address string
	host             string // for the Host header
	root, path       string // of the server and of the model, escaped
	model, version   string
	tls              *tls.Config // nil without TLS
	maxBatch         int
	perQuery, perRow []string
	repeat           []string
	keepParameters   []string
	rankingInputs    string
	sampleFile       string
	answersAs        string
	tokenFile        string
	authorization    atomic.Pointer[string] // the header's value, or empty
}

func parseTarget(modelURL string) (*target, error) {
	u, err := url.Parse(modelURL)
	if err != nil {
		return nil, fmt.Errorf("that is not a model's URL: %w", errors.Unwrap(err))
	}
	scheme, known := schemes[u.Scheme]
	path := strings.TrimSuffix(u.EscapedPath(), "/")
	at := strings.LastIndex(path, modelsPath)
	badAddress := scheme.unix != (u.Host == "") || (scheme.unix && at == 0)
	if !known || at < 0 || badAddress {
		return nil, fmt.Errorf("%q is not a model's URL, such as http://127.0.0.1:8000/v2/models/ranker, "+
			"grpc://127.0.0.1:8001/v2/models/ranker or http+unix:///run/model.sock/v2/models/ranker", u.Redacted())
	}
	t := &target{grpc: scheme.grpc, network: "tcp", host: u.Host, root: path[:at] + "/v2", path: path}
	t.model, t.version, _ = strings.Cut(unescape(path[at+len(modelsPath):]), "/versions/")
	port := "80"
	if scheme.tls {
		port = "443"
	}
	t.address = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port))
	switch {
	case scheme.unix:
		t.network, t.address, t.host, t.root, t.path = "unix", unescape(path[:at]), "localhost", "/v2", path[at:]
	case scheme.grpc && at > 0:
		return nil, fmt.Errorf("a gRPC model's URL can't have %q before %s", path[:at], modelsPath)
	}
	basic := ""
	if password, _ := u.User.Password(); u.User != nil {
		basic = "Basic " + base64.StdEncoding.EncodeToString([]byte(u.User.Username()+":"+password))
	}
	t.authorization.Store(&basic)
	query, err := url.ParseQuery(u.RawQuery)
	if err == nil {
		err = t.apply(query, scheme.tls, u.Hostname())
	}
	if err != nil {
		return nil, fmt.Errorf("the settings in the model's URL: %w", err)
	}
	return t, nil
}

func unescape(path string) string {
	plain, _ := url.PathUnescape(path) // url.Parse has checked it
	return plain
}

func (t *target) apply(query url.Values, useTLS bool, hostname string) (err error) {
	for _, key := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(settings, key) {
			return fmt.Errorf("%q is none of %s", key, strings.Join(settings, ", "))
		}
	}
	if size := query.Get("max_batch_size"); query.Has("max_batch_size") {
		t.maxBatch, err = strconv.Atoi(size)
		if err != nil || t.maxBatch < 1 {
			return fmt.Errorf("max_batch_size must be 1 or more, and is %q", size)
		}
	}
	ca, cert, key, name := query.Get("ca_file"), query.Get("cert_file"), query.Get("key_file"), query.Get("server_name")
	if useTLS && cmp.Or(name, hostname) == "" {
		err = errors.New("TLS needs a host in the URL, or server_name")
	} else if useTLS {
		t.tls, err = tlsConfig(ca, cert, key, cmp.Or(name, hostname))
	} else if ca+cert+key+name != "" {
		err = errors.New("ca_file, cert_file, key_file and server_name need https or grpcs")
	}
	names := func(key string) []string {
		return strings.FieldsFunc(strings.Join(query[key], ","), func(c rune) bool { return c == ',' })
	}
	t.perQuery, t.perRow, t.repeat, t.sampleFile = names("per_query"), names("per_row"), names("repeat"), query.Get("sample_file")
	t.keepParameters, t.rankingInputs = names("keep_parameters"), strings.Join(names("ranking_inputs"), ",")
	t.tokenFile, t.answersAs = query.Get("token_file"), query.Get("answers_as")
	return cmp.Or(err, t.readToken())
}

func readRoots(caFile string) (*x509.CertPool, error) {
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("ca_file: %s holds no PEM certificate", caFile)
	}
	return roots, nil
}

// verify checks a server's chain, which TLS 1.2 and 1.3 never leave empty.
func verify(chain []*x509.Certificate, caFile, serverName string) (err error) {
	options := x509.VerifyOptions{DNSName: serverName, Intermediates: x509.NewCertPool()}
	options.Roots, err = readRoots(caFile)
	if err != nil {
		return err
	}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

func tlsConfig(caFile, certFile, keyFile, serverName string) (*tls.Config, error) {
	config := &tls.Config{ServerName: serverName}
	if caFile != "" {
		if _, err := readRoots(caFile); err != nil {
			return nil, err
		}
		config.InsecureSkipVerify = true // VerifyConnection does it, by the file as it is then
		config.VerifyConnection = func(s tls.ConnectionState) error { return verify(s.PeerCertificates, caFile, serverName) }
	}
	if certFile+keyFile == "" {
		return config, nil
	}
	// The files are read for each connection, so that a renewed certificate needs no restart.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err != nil {
			return nil, fmt.Errorf("cert_file and key_file: %w", err)
		}
		return &pair, nil
	}
	_, err := config.GetClientCertificate(nil)
	return config, err
}

func (t *target) readToken() error {
	if t.tokenFile == "" {
		return nil
	}
	content, err := os.ReadFile(t.tokenFile)
	if err != nil {
		return fmt.Errorf("token_file: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if token == "" || !httpguts.ValidHeaderFieldValue(token) {
		return fmt.Errorf("token_file: %s must hold one line of text", t.tokenFile)
	}
	t.authorization.Store(new("Bearer " + token))
	return nil
}

// dial connects, short of TLS.
func (t *target) dial(ctx context.Context) (net.Conn, error) {
	if dial := overlay.To(t.address); dial != nil {
		conn, err := dial(ctx, t.address)
		if err != nil {
			return nil, err
		}
		return &socket{Conn: conn}, nil
	}
	conn, err := burst.Dialer().DialContext(ctx, t.network, t.address)
	if err != nil {
		return nil, err
	}
	if t.exposesToken(conn.RemoteAddr()) {
		_ = conn.Close()
		return nil, errTokenInClear
	}
	return newSocket(conn), nil
}

func (t *target) exposesToken(to net.Addr) bool {
	inTheClear := t.tls == nil && t.network == "tcp"
	return t.tokenFile != "" && inTheClear && !auth.IsLoopback(to)
}
