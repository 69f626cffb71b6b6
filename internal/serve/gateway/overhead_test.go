package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/lab/tiny"
)

// A balancer sends every caller's requests on the same connections.
func TestATenantsOverheadDelaysItsAnswersOnAnyConnectionAndNoOtherTenants(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		list, tokens := config.Tenants{{Name: "web", Weight: 1}, {Name: "bulk"}}, map[string]string{}
		for i := range list {
			tokens[list[i].Name] = auth.NewTenantToken()
			list[i].IssueSecretly(auth.Hash(tokens[list[i].Name]))
		}
		d := start(t, tiny.Options{Tenants: list}).Dispatchers[0]
		conn := dial(t, d.HTTP)
		answers := bufio.NewReader(conn)
		ask := func(tenant, query string) int {
			_ = conn.SetDeadline(time.Now().Add(time.Minute))
			_, _ = io.WriteString(conn, strings.Replace(post(query), "Host:", "Authorization: Bearer "+tokens[tenant]+"\r\nHost:", 1))
			code, _ := readAnswer(t, answers)
			return code
		}
		d.Gateway.Overspend("bulk")
		began := time.Now()
		if code := ask("bulk", "{"); code != http.StatusServiceUnavailable || time.Since(began) < 100*time.Millisecond {
			t.Errorf("on a new connection, its typo got %d after %v", code, time.Since(began))
		}
		if code := ask("web", body("", 0)); code != http.StatusOK {
			t.Errorf("the next caller on that connection got %d", code)
		}
	})
}
