// Package modelclient calls one model on a server that speaks the Open Inference Protocol: by REST or gRPC, over TCP,
// TLS or a Unix socket. It hides the ways in which Triton, MLServer and OpenVINO Model Server differ.
package modelclient

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// serverInfo is a server's description of itself.
type serverInfo struct {
	Name       string   `json:"name"`
	Extensions []string `json:"extensions"`
}

// Config is what Triton's model configuration adds to the metadata.
type Config struct {
	// Offered says that the server has a call for the configuration, whether or not it has answered it.
	Offered bool
	// Shown says that it has answered. Stated may still be empty, if the answer is too large to pass on.
	Shown bool
	// Ungreeted says that the server has denied having the call which lists its extensions. A proxy may say that by mistake.
	Ungreeted bool
	// Reloads is nil unless the server keeps statistics.
	Reloads  *Reloads
	MaxBatch int        // the most rows in one call, or 0 for any number
	Optional []string   // the inputs that a request may leave out
	Stated   oip.Config // all of it
	Server   string     // the name in the server's metadata

	isTritons bool // the answer has the form of a configuration. A small server may give one answer at every path
}

// protocol is REST or gRPC.
type protocol interface {
	repository
	// greet reads the server's description, and adapts later calls to it.
	greet(ctx context.Context) (serverInfo, error)
	config(ctx context.Context) (Config, error)
	describe(ctx context.Context) (oip.Metadata, error)
	ready(ctx context.Context) error
	infer(ctx context.Context, r *oip.Request, traceparent string) (*oip.Response, error)
	// forget drops the idle connections, on one of which answers are out of step with requests.
	forget()
	close()
}

// Client is safe for concurrent use. A call whose context has no deadline gets twice wire.MaxDeadline.
type Client struct {
	// Name and Version are those in the URL. Version may be empty.
	Name, Version string
	// PerQuery, PerRow, Repeat and SampleFile are the URL's settings that describe the model's tensors.
	PerQuery, PerRow, Repeat []string
	SampleFile               string
	// KeepParameters is the URL's setting that names the response parameters which don't depend on the rows.
	KeepParameters []string
	// RankingInputs is the URL's setting that lists what a ranking query sends a model that declares no inputs.
	RankingInputs string

	target   *target
	protocol protocol
	listing  *Listing
	idPrefix string // of its requests' IDs
	calls    atomic.Uint64
}

// limited gives a call a deadline, unless it has one. A load's is far longer than any query's.
func limited(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, has := ctx.Deadline(); has {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, 2*wire.MaxDeadline)
}

// Open returns a client for the model at a URL such as http://127.0.0.1:8000/v2/models/ranker. It doesn't connect yet.
// docs/model-servers.md lists the URL's forms and settings.
func Open(modelURL string) (*Client, error) {
	t, err := parseTarget(modelURL)
	if err != nil {
		return nil, err
	}
	return newClient(t)
}

// Reopen returns a client for the same model that shares no connection with this one, and has read the token's file anew.
func (c *Client) Reopen() (*Client, error) {
	_ = c.target.readToken() // as in Ready
	return newClient(c.target)
}

func newClient(t *target) (c *Client, err error) {
	c = &Client{Name: t.model, Version: t.version, PerQuery: t.perQuery, PerRow: t.perRow, Repeat: t.repeat, SampleFile: t.sampleFile, target: t}
	c.KeepParameters, c.RankingInputs = t.keepParameters, t.rankingInputs
	c.Share(new(Listing))
	c.idPrefix = "larkspur-" + rand.Text()[:8] + "-"
	if t.grpc {
		c.protocol, err = newGRPC(t)
	} else {
		c.protocol = newREST(t)
	}
	return c, err
}

// Close closes the client's connections.
func (c *Client) Close() { c.protocol.close() }

// Forget closes the idle connections, after an answer that doesn't fit its request. Another may follow it.
func (c *Client) Forget() { c.protocol.forget() }

// Negotiate learns what the server supports, and returns the model's configuration if it has one.
// Until then tensors go as JSON over REST. Call it again after the server may have restarted.
func (c *Client) Negotiate(ctx context.Context) (config Config, err error) {
	server, err := c.protocol.greet(ctx)
	if err != nil && !isUnknownCall(err) { // a server without that call has no extensions
		return config, fmt.Errorf("reading the server's metadata: %w", err)
	}
	ungreeted := err != nil
	if slices.Contains(server.Extensions, configExtension) {
		// Triton can reserve the configuration for its administrators. Then only the URL can give the limit.
		config, err = reread(func() (Config, error) { return c.protocol.config(ctx) })
		if err != nil && !isRefusal(err) {
			return config, fmt.Errorf("reading the model's configuration: %w", err)
		}
		config.Offered, config.Shown = true, err == nil
	} else if ungreeted {
		config = c.unlistedConfig(ctx)
	}
	if config.Shown && slices.Contains(server.Extensions, statisticsExtension) {
		config.Reloads = new(Reloads)
	}
	config.Server, config.Ungreeted = server.Name, ungreeted
	if stated := c.target.maxBatch; config.MaxBatch <= 0 || (stated > 0 && stated < config.MaxBatch) {
		config.MaxBatch = stated
	}
	return config, nil
}

// unlistedConfig asks a server that can't list its extensions for the configuration, since it may be a Triton behind a proxy that
// passes on only the models' calls. It returns zero unless the server gives one.
func (c *Client) unlistedConfig(ctx context.Context) Config {
	config, err := c.protocol.config(ctx)
	if err != nil || !config.isTritons {
		return Config{}
	}
	config.Offered, config.Shown = true, true
	return config
}

// Describe reads the model's metadata.
func (c *Client) Describe(ctx context.Context) (oip.Metadata, error) {
	m, err := c.protocol.describe(ctx)
	if err != nil {
		return m, fmt.Errorf("reading the model's metadata: %w", err)
	}
	return m, c.checkName(m.Name)
}

// checkName checks what a server calls the model, if anything. Some ignore the name in a request.
func (c *Client) checkName(name string) error {
	if name == "" || name == c.Name || name == c.target.answersAs {
		return nil
	}
	return fmt.Errorf("%w: it says %.64q, and the URL names %q; if those are one model, add answers_as=NAME to the URL", ErrOtherModel, name, c.Name)
}

// Ready returns nil if the server says that the model can be called. It first reads the token's file again, so polling it
// follows a token that is rotated.
func (c *Client) Ready(ctx context.Context) error {
	_ = c.target.readToken() // a file that is being replaced leaves the old token in force
	return c.protocol.ready(ctx)
}

// Infer makes one call. It sets the request's ID, Model, Version and Binary, and keeps none of its tensors.
func (c *Client) Infer(ctx context.Context, r *oip.Request, trace wire.Trace) (*oip.Response, error) {
	traceparent := ""
	if trace.State != wire.Untraced {
		traceparent = trace.Traceparent()
	}
	r.Model, r.Version, r.ID = c.Name, c.Version, c.idPrefix+strconv.FormatUint(c.calls.Add(1), 10)
	response, err := c.protocol.infer(ctx, r, traceparent)
	if err != nil {
		return nil, err
	} else if response.ID != r.ID && strings.HasPrefix(response.ID, c.idPrefix) { // not every server echoes an ID
		c.protocol.forget()
		return nil, answered(http.StatusBadGateway, "its answer is to another request")
	}
	return response, c.checkName(response.Model)
}

// Address returns where the server listens, as net.Dial takes it.
func (c *Client) Address() (network, address string) { return c.target.network, c.target.address }
