package admin

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/lab/calm"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

// fetch is fetchOnce, but ends the test at an election that a stall has caused.
func fetch(t *testing.T, caller *http.Client, url, authorization, body string) (code int, text string) {
	t.Helper()
	request := calm.Begin()
	code, text = fetchOnce(t, caller, url, authorization, body)
	if code >= http.StatusServiceUnavailable && request.Excuses(t) {
		calm.SkipRest(t)
	}
	return code, text
}

// fetchOnce gets a URL, or posts to it if there is a body.
func fetchOnce(t *testing.T, caller *http.Client, url, authorization, body string) (code int, text string) {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request := must(http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", authorization)
	response, err := caller.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// fetchFromLeader ends the test if a stall has ended the term meanwhile.
func (c *cluster) fetchFromLeader(path, authorization, body string) (code int, text string) {
	span, leader := calm.Begin(), must(c.client().Status(c.t.Context())).Controller
	c.awaitMachines(4)
	code, text = fetch(c.t, http.DefaultClient, "http://"+c.admins[leader.Name[0]-'0']+path, authorization, body)
	if must(c.client().Status(c.t.Context())).Controller != leader && span.Excuses(c.t) {
		calm.SkipRest(c.t)
	}
	return code, text
}

func TestChangesThroughAFollower(t *testing.T) {
	c := startCluster(t)
	ctx, client := t.Context(), c.client((c.leader()+1)%3)

	dry := must(client.Change(ctx, Change{BudgetUSD: new(2.0), DryRun: true}))
	if dry.Saved || dry.Before.Pool["box"] != 4 || dry.After.Pool["box"] != 2 || must(client.Status(ctx)).BudgetUSD != 4 {
		t.Errorf("dry run: %+v", dry)
	}
	saved := must(client.SetBudget(ctx, 2))
	if !saved.Saved || saved.CommittedUSD > 2 || !slices.Contains(must(client.Versions(ctx)), saved.Version) {
		t.Errorf("budget: %+v", saved)
	}
	c.awaitMachines(2)

	victim := must(client.Machines(ctx))[0]
	must(client.Change(ctx, Change{Drain: victim.Name}))
	for end := time.Now().Add(time.Minute); slices.Contains(must(client.Machines(ctx)), victim) && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	c.awaitMachines(2)
	if left := must(client.Machines(ctx)); slices.Contains(left, victim) {
		t.Errorf("%s is still in %v", victim.Name, left)
	}

	must(client.SetPrice(ctx, "box", 1.5))
	if s := must(client.Status(ctx)); s.Types[0].PriceUSD != 1.5 {
		t.Errorf("after a new price: %+v", s.Types)
	}
	must(client.Change(ctx, Change{Catalog: testCatalog, DemandQPS: new(10.0)}))
	if s := must(client.Status(ctx)); s.Types[0].PriceUSD != 1 || s.DemandQPS != 10 {
		t.Errorf("after a new catalog and demand: %+v", s)
	}
}

func TestRequests(t *testing.T) {
	c := startCluster(t)
	operator := "Bearer " + must(auth.Load(c.credentials, node.Operator)).Token()
	client := "Bearer " + must(auth.Load(c.credentials, node.Client)).Token()
	browser := must(http.NewRequest(http.MethodGet, "/", nil))
	browser.SetBasicAuth("", strings.TrimPrefix(operator, "Bearer "))
	password, budget := browser.Header.Get("Authorization"), `{"budget_usd_per_hour": 2}`

	for _, test := range []struct {
		path, authorization, body string
		code                      int
		text                      string
	}{
		{"/", "", "", 200, "Spend against budget"},
		{"/metrics", "", "", 200, `larkspur_pool_machines{type="box"} 4`},
		{"/metrics", "", "", 200, `larkspur_wanted_machines{model="",type="box",version=""} 4`},
		{statusPath + "?history=true", "", "", 200, `"versions":[`},
		{backupPath, "", "", 401, "token is required"},
		{backupPath, password, "", 200, "sha256"},
		{changesPath, "", budget, 401, "token is required"},
		{changesPath, client, budget, 401, "wrong operator token"},
		{changesPath, password, budget, 401, "token is required"},
		{changesPath, operator, `{"budget_usd_per_hour": 2, "dryrun": true}`, 400, "unknown field"},
		{changesPath, operator, budget + `{"dry_run": true}`, 400, "something follows"},
		{changesPath, operator, `{}`, 400, "changes nothing"},
		{changesPath, operator, `{"budget_usd_per_hour": -1}`, 400, "must be from $0"},
		{changesPath, operator, `{"budget_usd_per_hour": 1e30}`, 400, "must be from $0"},
		{changesPath, operator, `{"budget_usd_per_hour": 0.5}`, 400, "budget"},
		{changesPath, operator, `{"demand_qps": -5}`, 400, "demand"},
		{changesPath, operator, `{"price": {"type": "box"}}`, 400, "price"},
		{changesPath, operator, `{"price": {"type": "nope", "usd_per_hour": 1}}`, 400, "no type"},
		{changesPath, operator, `{"catalog": "name: x\ncolour: red"}`, 400, "colour"},
		{changesPath, operator, `{"drain": "nope"}`, 400, "no machine"},
		{changesPath, operator, `{"remove_dispatcher": "d"}`, 400, "only dispatcher"},
		{changesPath, operator, strings.Repeat(" ", maxBody+1), 413, "over 8 MiB"},
	} {
		code, text := c.fetchFromLeader(test.path, test.authorization, test.body)
		if code != test.code || !strings.Contains(text, test.text) {
			t.Errorf("%s %.80s: got %d %.200s, want %d with %q", test.path, test.body, code, text, test.code, test.text)
		}
	}
	if s := must(c.client().Status(t.Context())); s.BudgetUSD != 4 || s.Types[0].PriceUSD != 1 {
		t.Errorf("a refused request changed something: %+v", s)
	}
}

func TestWithoutAMajorityNothingIsSaved(t *testing.T) {
	long.Test(t)
	c := startCluster(t)
	leader := c.leader()
	c.faults[leader].Cut(cut.Rule{Roles: []node.Role{node.Controller}})
	_, err := c.command(leader).SetBudget(t.Context(), 1)
	wantError(t, err, "nothing was saved")
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != http.StatusServiceUnavailable {
		t.Errorf("got %#v, want code 503", err)
	}

	must(c.client(leader, (leader+1)%3).SetBudget(t.Context(), 3)) // the client moves on to the majority
	c.faults[leader].Heal(0)
	c.awaitMachines(3)
	if slices.ContainsFunc(must(c.client().Versions(t.Context())), func(v telemetry.Version) bool { return v.BudgetUSD == 1 }) {
		t.Error("the refused budget was saved after all")
	}
}

func TestOffLoopbackReadsNeedTLSAndAToken(t *testing.T) {
	c := startCluster(t)
	c.stops[0]()
	c.listen = "0.0.0.0:0"
	c.start(0, false)
	url := "https://127.0.0.1" + c.admins[0][strings.LastIndex(c.admins[0], ":"):]
	c.admins[0] = url
	c.awaitMachines(4)
	must(c.client(0).SetBudget(t.Context(), 3))

	client := must(auth.Load(c.credentials, node.Client))
	caller := http.Client{Transport: &http.Transport{TLSClientConfig: client.ClientTLS(node.Controller), DisableKeepAlives: true}}
	for _, test := range []struct {
		url, token string
		code       int
	}{
		{url + healthPath, "", 200},
		{url + "/", "", 401},
		{url + "/metrics", "", 401},
		{url + "/metrics", client.Token(), 200},
		{url + statusPath, client.Token(), 401},
		{strings.Replace(url, "https", "http", 1) + healthPath, "", 400},
	} {
		if code, _ := fetch(t, &caller, test.url, "Bearer "+test.token, ""); code != test.code {
			t.Errorf("%s: got %d, want %d", test.url, code, test.code)
		}
	}
}
