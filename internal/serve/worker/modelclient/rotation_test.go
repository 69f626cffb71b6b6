package modelclient

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
)

func TestAReplacedCAFileCountsFromTheNextConnection(t *testing.T) {
	old, renewed := t.TempDir(), t.TempDir()
	must(t, auth.Generate(old))
	must(t, auth.Generate(renewed))
	creds, err := auth.Load(renewed, node.Dispatcher)
	must(t, err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = creds.ServerTLS(), log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	caFile := filepath.Join(old, auth.CAFile)
	connects := func(config *tls.Config) bool {
		conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		return err == nil && conn.Close() == nil
	}
	right, _ := tlsConfig(caFile, "", "", "127.0.0.1")
	misnamed, _ := tlsConfig(caFile, "", "", "another.example")
	if connects(right) {
		t.Error("another authority's certificate was trusted")
	}
	must(t, os.Rename(filepath.Join(renewed, auth.CAFile), caFile))
	if !connects(right) || connects(misnamed) {
		t.Errorf("it connects under the right name: %v; under another: %v", connects(right), connects(misnamed))
	}
}
