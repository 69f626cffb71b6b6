package ec2

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// identityRetry is the time between looks at the instance's tags. It is small beside a boot.
	identityRetry = 500 * time.Millisecond
	// reclaimPoll is the time between looks for an interruption notice, as AWS advises.
	reclaimPoll = 5 * time.Second
)

// Identity is what an instance's worker starts with.
type Identity struct {
	Name, Type  string
	Seat        int
	Dispatchers []string
}

// ReadIdentity reads this instance's tags from the instance metadata service (version 2) at a URL, and waits for the
// controller to add its name. It needs no IAM role, and doesn't count against the account's rate limits.
func ReadIdentity(ctx context.Context, url string) (Identity, error) {
	if !strings.HasPrefix(url, "http://") {
		return Identity{}, fmt.Errorf("the instance metadata service's URL must start with http://, and %q doesn't", url)
	}
	ctx, cancel := context.WithTimeout(ctx, maxLag)
	defer cancel()
	for {
		id, err := openMetadata(ctx, url).identity(ctx)
		if err == nil {
			return id, nil
		}
		pause(ctx, identityRetry)
		if ctx.Err() != nil {
			return Identity{}, fmt.Errorf("this instance has no name; its launch template must allow tags in metadata: %w", err)
		}
	}
}

// WatchReclaim asks the instance metadata service whether EC2 will reclaim this instance, until it will or ctx ends, and
// then calls warn with the time that is left. The queue tells only the leader of that moment. The worker's dispatcher
// tells every later one.
func WatchReclaim(ctx context.Context, url string, warn func(left time.Duration)) {
	for ; ctx.Err() == nil; pause(ctx, reclaimPoll) {
		var action struct {
			Time time.Time `json:"time"`
		}
		m := openMetadata(ctx, url)
		if body := m.get(ctx, "spot/instance-action"); m.err == nil && json.Unmarshal([]byte(body), &action) == nil && !action.Time.IsZero() {
			warn(min(max(time.Until(action.Time), 0), spotNotice))
			return
		}
	}
}

// metadata is one session with the service. After an error, it asks nothing more.
type metadata struct {
	url, token string
	err        error
}

// metadataClient never goes through a proxy.
var metadataClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: callTimeout}

func openMetadata(ctx context.Context, url string) *metadata {
	m := &metadata{url: strings.TrimSuffix(url, "/") + "/latest/"}
	m.token = m.ask(ctx, http.MethodPut, "api/token", "X-aws-ec2-metadata-token-ttl-seconds", "60")
	return m
}

func (m *metadata) get(ctx context.Context, path string) string {
	return m.ask(ctx, http.MethodGet, "meta-data/"+path, "X-aws-ec2-metadata-token", m.token)
}

func (m *metadata) identity(ctx context.Context) (Identity, error) {
	get := func(path string) string { return m.get(ctx, path) }
	machine := get("tags/instance/" + tagMachine + get("instance-id"))
	id := Identity{Type: get("tags/instance/" + tagType), Dispatchers: strings.Fields(get("tags/instance/" + tagDispatchers))}
	if m.err == nil {
		named, err := readMachine(machine)
		id.Name, id.Seat, m.err = named.Name, named.Seat, err
	}
	return id, m.err
}

func (m *metadata) ask(ctx context.Context, method, path, header, value string) string {
	if m.err != nil {
		return ""
	}
	var request *http.Request
	request, m.err = http.NewRequestWithContext(ctx, method, m.url+path, nil)
	if m.err != nil {
		return ""
	}
	request.Header.Set(header, value)
	reply, err := metadataClient.Do(request)
	m.err = err
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	m.err = err
	if reply.StatusCode != http.StatusOK {
		m.err = fmt.Errorf("%s: %s", path, reply.Status)
	}
	return string(body)
}
