package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/serve/registrar"
)

func TestATimedIDHasOneResponseByEveryWayAndAnOldOneHasNone(t *testing.T) {
	const old = "larkspur-at:017f22e2-79b0-7cc3-98c4-dc0c0c07398f"
	c := newUser(t).startCluster()
	_, proxy := c.startProxy()
	post := func(url string) func(string) (bool, string) {
		return func(id string) (bool, string) {
			code, text := statusAndText(http.Post(url, "", strings.NewReader(namedQuery(id, 2*time.Second, 3)))) //nolint:bodyclose // statusAndText closes it
			return code == http.StatusOK, text
		}
	}
	ways := map[string]func(id string) (isAnswered bool, text string){
		"a gateway": post(c.inferURL()), "a proxy": post("http://" + proxy + "/v2/models/ranker/infer"),
		"the Go client": func(id string) (bool, string) {
			query := c.start("query", "--id", id, "--deadline=2s", "1", "2", "3")
			return query.exit() == 0, query.stderr.String()
		},
	}
	for name, first := range ways {
		var id string
		c.await("an answer by "+name, func() bool {
			id = client.NewID()
			isAnswered, _ := first(id)
			return isAnswered
		})
		for other, again := range ways {
			if isAnswered, _ := again(id); isAnswered {
				t.Errorf("an ID was answered by %s, and again by %s", name, other)
			}
		}
		c.await("the refusal of an old ID by "+name, func() bool {
			isAnswered, text := first(old)
			if isAnswered {
				t.Fatalf("an old ID was answered by %s", name)
			}
			return strings.Contains(text, registrar.CauseUntimely)
		})
	}
}
