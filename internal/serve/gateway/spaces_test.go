package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/tiny"
)

// The salt of a tenant that c2b517d added follows from its token, so it can find an ID for any key. Here the salt is made to fit the ID.
func TestAnEarlierReleasesTenantCannotReachDefaultsKeys(t *testing.T) {
	dir, web := t.TempDir(), auth.NewTenantToken()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	crafted := "c"
	for (wire.Key(crafted)^wire.Key("order"))>>63 == 0 { // as in every salt
		crafted += "c"
	}
	list := config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1, TokenHash: auth.Hash(web), Salt: wire.Key(crafted) ^ wire.Key("order")}}
	creds, _ := auth.Load(dir, "client")
	tls := https(creds.ClientTLS("dispatcher"))
	for _, route := range []string{"gateway", "proxy"} {
		c := start(t, tiny.Options{Credentials: dir, Tenants: list})
		direct := "https://" + c.Dispatchers[0].HTTP
		url := direct
		if route == "proxy" {
			rest, _ := c.AddProxyAs(creds)
			url = "http://" + rest
			tiny.Eventually(t, "the proxy is ready", func() bool { code, _ := fetchOnce(t, tls, url+"/v2/health/ready", ""); return code == 200 })
		}
		if code := askAs(t, tls, url, "order", creds.Token()); code != http.StatusOK {
			t.Fatalf("%s: got %d", route, code)
		}
		for _, d := range c.Dispatchers {
			if _, text := fetch(t, tls, "https://"+d.HTTP+gateway.ExplainPath+"?id="+crafted, "", "Authorization", "Bearer "+web); strings.Contains(text, "predicted") {
				t.Errorf("%s: the tenant is shown %s", route, text)
			}
		}
		got := [...]int{askAs(t, tls, url, crafted, web), askAs(t, tls, direct, crafted, web), askAs(t, tls, direct, "order", creds.Token())}
		if got != [...]int{http.StatusOK, http.StatusConflict, http.StatusConflict} {
			t.Errorf("%s: the crafted ID, that again, and the default tenant's again got %v", route, got)
		}
	}
}
