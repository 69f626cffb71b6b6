package gateway_test

import (
	"net/http"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/lab/calm"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// firstAtARefusedProxy returns the status of the first request with a good token.
func firstAtARefusedProxy(t *testing.T, path, body string) int {
	c, creds, web, _ := withTokens(t)
	rest, _ := c.AddProxyAs(creds.WithToken(auth.NewTenantToken()))
	proxy := "http://" + rest
	tiny.Eventually(t, "the proxy's own token is refused", func() bool { return pollAs(t, proxy, "", "") == 401 })
	request := calm.Begin()
	code, _ := fetchOnce(t, http.DefaultClient, proxy+path, body, "Authorization", "Bearer "+web)
	if code == http.StatusServiceUnavailable && request.Excuses(t) {
		calm.SkipRest(t)
	}
	return code
}

func TestAProxyWhoseOwnTokenIsRefusedServesTheFirstCallerWithAGoodOne(t *testing.T) {
	if code := firstAtARefusedProxy(t, inferPath, body("", 0)); code != http.StatusOK {
		t.Errorf("the first query with a good token got %d", code)
	}
}

func TestKnownIssueAProxyWhoseOwnTokenIsRefusedGivesItsFirstCallerMetadata(t *testing.T) {
	known.Issue(t, "only a query waits until its token has brought the proxy a configuration")
	if code := firstAtARefusedProxy(t, "/v2/models/ranker", ""); code != http.StatusOK {
		t.Errorf("got %d", code)
	}
}
