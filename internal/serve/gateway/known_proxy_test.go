package gateway_test

import (
	"net/http"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestKnownIssueAProxyWhoseOwnTokenIsRefusedServesTheFirstCallerWithAGoodOne(t *testing.T) {
	known.Issue(t, "the request is judged before its token has brought the proxy a configuration")
	c, creds, web, _ := withTokens(t)
	rest, _ := c.AddProxyAs(creds.WithToken(auth.NewTenantToken()))
	proxy := "http://" + rest
	tiny.Eventually(t, "the proxy's own token is refused", func() bool { return askAs(t, http.DefaultClient, proxy, "", "") == 401 })
	if code := askAs(t, http.DefaultClient, proxy, "", web); code != 200 {
		t.Errorf("the first query with a good token got %d", code)
	}
}
