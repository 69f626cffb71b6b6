// Package client sends ranking queries to a larkspur cluster. It builds for Linux, macOS and Windows.
//
// A Client keeps one connection to each dispatcher, spreads queries by the dispatchers' capacity, and stops using one
// that falls silent. Make one for the whole process: it is safe for concurrent use, and queries share its writes.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/tracing"
)

// Limits and defaults.
const (
	MaxProducts = wire.MaxProducts
	MaxFeatures = wire.MaxFeatures // for each product
	MaxIDBytes  = wire.MaxIDBytes
	MinDeadline = wire.MinDeadline
	MaxDeadline = wire.MaxDeadline
	// IDWindow is how long an ID that has been used is certain to be refused as a duplicate.
	IDWindow = registrar.Window

	DefaultDeadline = 60 * time.Millisecond
	DefaultMaxOpen  = 1 << 16
	// DialTimeout is the longest that Dial tries.
	DialTimeout = 5 * time.Second
)

// Config says how to reach a cluster.
type Config struct {
	// Addrs are the host:port addresses of some dispatchers. One that answers is enough to learn the others.
	Addrs []string
	// Zone is the zone that this host is in, as the dispatchers' --zone names it. Queries then stay in that zone while it has
	// room for them. Without it they go to all zones alike.
	Zone string
	// CA and Token are the contents of ca.crt and client.token, from `larkspur certs`. With them, connections use TLS.
	// Without them, only loopback can be reached.
	CA    []byte
	Token string
	// Deadline is that of a query which has none. 0 means DefaultDeadline.
	Deadline time.Duration
	// MaxOpen is the most queries that may be open at once. More fail with ErrUnavailable. 0 means DefaultMaxOpen.
	MaxOpen int
	// Name identifies this client in the dispatchers' logs.
	Name string
	// Log receives connection problems. By default they are dropped.
	Log *slog.Logger
}

// Query asks for the scores of some products for one shopper. Its slices are copied before a call returns or blocks.
type Query struct {
	// ID gets at most one response within IDWindow, across the whole cluster. If it is empty, one is generated,
	// which needs no registrar, and is refused as a duplicate if it is sent back.
	ID string
	// Model and ModelVersion name what must score it. By default that is the cluster's default model, in the version
	// that the cluster gives this shopper. Model may name a pipeline, which has no versions.
	Model, ModelVersion string
	Shopper             uint64
	Products            []uint64
	// Features, if the model needs any, holds the same number of values for each product, one product after another.
	Features []float32
	// Features64 takes the place of Features for a model whose inputs are FP64. Nothing is rounded on the way: a model
	// with FP32 inputs rejects a value that it can't hold exactly.
	Features64 []float64
	// RequestBytes is what a ranking query carries once beside its rows, such as the shopper's history.
	RequestBytes []byte
	// Inputs are the model's own tensors, as its server takes them. They take the place of Products and their features,
	// and Shopper is then optional: it keeps a shopper's queries with one version of the model.
	Inputs []Tensor
	// HasShopper says that a Shopper of 0 beside Inputs is the shopper with that ID. Otherwise 0 stands for none.
	HasShopper bool
	// Outputs names those that a query with Inputs wants. None means all.
	Outputs []string
	// Parameters go to the model with the request, and OutputParameters with the Outputs of those names. Each of Inputs has
	// its own. Queries share a call to the model only if all of these are equal.
	Parameters       Parameters
	OutputParameters map[string]Parameters
	// Deadline counts from the call. The query ends within twice this time, whatever happens to the cluster.
	Deadline time.Duration
	// LeastScored, from above 0 to 1, is the least share of the list that the caller would take in place of a refusal. While
	// capacity is short, the Result may then be Short. 0 means the whole list or a refusal.
	LeastScored float64
	// TopK asks for only that many of the best products, and their Positions. 0 means all, or what a pipeline defines.
	TopK int
}

// Stage is one call to a model that a Result rests on.
type Stage struct {
	Model        string `json:"model"`
	ModelVersion string `json:"model_version"`
	Scored       int    `json:"scored_products"`
}

// Result is a prediction.
type Result struct {
	ID string `json:"id"`
	// Scores are in the order of Products, or of Positions if there are any. If the model gives FP64, they are rounded, and Scores64 has them as given.
	Scores   []float32 `json:"scores"`
	Scores64 []float64 `json:"scores64,omitempty"`
	// Positions has the index in Products, or the row of Inputs, of each score, with TopK or from a pipeline of several stages.
	// The best comes first. Equal scores keep the list's order, and NaN comes last.
	Positions []int `json:"positions,omitempty"`
	// Scored is how many products, or rows of Inputs, were scored, from the first on. Short says that those aren't all,
	// or that a pipeline's later stage scored fewer than it should.
	// It is 0 for Inputs that went whole, if the outputs don't show how many products they held.
	Scored int  `json:"scored_products"`
	Short  bool `json:"short,omitempty"`
	// Outputs takes the place of Scores for a query with Inputs.
	Outputs []Tensor `json:"outputs,omitempty"`
	// Parameters are those of the model's response, and ScoreParameters those of its output for Scores. If the query was merged
	// or split, they are only those that are declared not to depend on the rows. That goes for those of Outputs too.
	Parameters      Parameters `json:"parameters,omitzero"`
	ScoreParameters Parameters `json:"score_parameters,omitzero"`
	// Model and ModelVersion name the one version of the model that gave every score.
	Model        string `json:"model"`
	ModelVersion string `json:"model_version"`
	Dispatcher   string `json:"dispatcher"`
	Version      uint64 `json:"version"` // of the configuration that the dispatcher was using
	// Stages has each call that was made for it, with TopK or from a pipeline. The last gave the scores.
	// FellBack says that those are the pipeline's fallback's.
	Stages   []Stage `json:"stages,omitempty"`
	FellBack bool    `json:"fallback,omitempty"`
}

// resultOf copies out what a query ended with.
func resultOf(c call, r *route.Result) (Result, error) {
	id := c.id
	if r.Outcome != wire.Predicted {
		return Result{}, &Error{Kind: kinds[r.Outcome], ID: id, Cause: string(r.Body), Dispatcher: r.Dispatcher, Local: r.Local}
	}
	result := Result{ID: id, Model: r.Model.Name, ModelVersion: r.Model.Version, Dispatcher: r.Dispatcher, Version: r.Version}
	result.Scored, result.Short = r.ScoredOf(c.rows), r.Short()
	if r.Ranked != nil {
		result.readRanked(r.Ranked)
	}
	if err := result.read(c, r); err != nil {
		return Result{}, &Error{Kind: ErrModel, ID: id, Cause: err.Error(), Dispatcher: r.Dispatcher}
	}
	return result, nil
}

func (result *Result) readRanked(r *wire.Ranked) {
	result.FellBack, result.Positions = r.FellBack, slices.Grow(result.Positions, len(r.Positions))
	for _, position := range r.Positions {
		result.Positions = append(result.Positions, int(position))
	}
	for _, s := range r.Stages {
		result.Stages = append(result.Stages, Stage{Model: s.Model.Name, ModelVersion: s.Model.Version, Scored: s.Rows})
	}
}

// read copies the model's answer out of a prediction.
func (result *Result) read(c call, r *route.Result) error {
	if c.hasInputs {
		answer, err := tensor.Join(slices.Clone(r.Body), r.Rows(c.rows))
		result.Outputs, result.Parameters = answer.Outputs, answer.Parameters
		if r.Ranked == nil && !answer.ScoredRows(result.Scored) {
			result.Scored = 0
		}
		return err
	}
	answer, err := tensor.JoinRanking(r.Body, r.Rows(c.rows), &r.Model)
	result.Parameters, result.ScoreParameters = answer.Parameters, answer.ScoreParameters
	if r.Model.Scores == wire.FP32 {
		result.Scores = wire.Float32s(answer.Scores)
		return err
	}
	result.Scores64 = wire.Float64s(answer.Scores)
	result.Scores = make([]float32, len(result.Scores64))
	for i, score := range result.Scores64 {
		result.Scores[i] = float32(score)
	}
	return err
}

// outgoing is a query on its way to the client's loop. It owns the one copy that is made of the caller's bytes.
type outgoing struct {
	route.Query
	kept        wire.Kept      // the rows of a ranking query
	own         *route.Tensors // or else its tensors
	leastScored float64
}

func (o *outgoing) release() {
	o.kept.Release()
	if o.own != nil {
		o.own.Buffer.Release()
	}
}

// copy returns a query that points at nothing of the caller's.
func (q *Query) copy(id string, deadline time.Duration) (o *outgoing, err error) {
	if err := cmp.Or(wire.CheckLeastScored(cmp.Or(q.LeastScored, 1)), wire.CheckTop(q.TopK)); err != nil {
		return nil, err
	}
	o = &outgoing{leastScored: q.LeastScored}
	if len(q.Inputs) > 0 {
		o.own, err = q.own(id, deadline)
		return o, err
	}
	const idBytes = 8
	ids := payload.New(idBytes * min(len(q.Products), wire.MaxProducts))
	defer ids.Release()
	o.Query, err = q.pack(ids.Bytes(), id, deadline)
	if err == nil {
		o.kept = o.Rows.Keep()
		o.Rows = o.kept.Rows
		o.Least = wire.Least(o.leastScored, o.Rows.Count)
	}
	return o, err
}

// pack returns a ranking query, whose rows point at the caller's slices and at the buffer.
func (q *Query) pack(buffer []byte, id string, deadline time.Duration) (packed route.Query, err error) {
	extras := tensor.Extras{RequestBytes: q.RequestBytes}
	extras.Parameters[tensor.OnRequest], err = q.forModel()
	switch {
	case err != nil:
	case len(q.Outputs) > 0 || len(q.OutputParameters) > 0:
		err = errors.New("only a query with Inputs may name Outputs")
	case len(q.Features64) == 0:
		ranking := route.Ranking[float32]{ID: id, Shopper: q.Shopper, Products: q.Products, Features: q.Features, Extras: extras.OrNil(), Deadline: deadline}
		packed, err = ranking.Pack(buffer)
	case len(q.Features) > 0:
		err = errors.New("a query may have Features or Features64, and this one has both")
	default:
		ranking := route.Ranking[float64]{ID: id, Shopper: q.Shopper, Products: q.Products, Features: q.Features64, Extras: extras.OrNil(), Deadline: deadline}
		packed, err = ranking.Pack(buffer)
	}
	return packed, err
}

// Client is a connection to a cluster.
type Client struct {
	config Config
	loop   eventLoop
	core   *core

	mu     sync.Mutex
	count  int // open queries
	closed bool
	idle   sync.Cond
}

// Dial connects to a cluster, and returns once a dispatcher answers.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Addrs) == 0 {
		return nil, errors.New("no dispatcher's address is given")
	}
	if err := catalog.CheckZone(config.Zone); config.Zone != "" && err != nil {
		return nil, err
	}
	end := handshake.End{Self: node.Peer{Role: node.Client, Name: cmp.Or(config.Name, "client-"+route.FreshID()[:8])}}
	var err error
	if config.CA != nil || config.Token != "" {
		end.AlwaysTLS = true
		end.Credentials, err = auth.ForClient(config.CA, strings.TrimSpace(config.Token))
		if err != nil {
			return nil, err
		}
	}
	loop, err := loopFor(ctx, end, cmp.Or(config.Log, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, loop: loop, core: newCore(loop, config.Addrs, config.Zone)}
	c.idle.L = &c.mu
	connected := c.core.connected(ctx)
	go func() {
		if err := loop.Run(context.WithoutCancel(ctx)); err != nil {
			loop.Log().Error("the client stopped", "error", err)
		}
	}()
	if err := <-connected; err != nil {
		c.Close()
		return nil, fmt.Errorf("can't reach a dispatcher: %w", err)
	}
	return c, nil
}

// Score sends a query and waits for its end. The error is an *Error.
//
// A deadline on ctx shortens the query's. If ctx ends first Score returns, but the query isn't withdrawn.
// If ctx has a sampled OpenTelemetry span, the cluster's spans for the query go under it. That holds for Go too.
func (c *Client) Score(ctx context.Context, q Query) (Result, error) {
	type end struct {
		result Result
		err    error
	}
	ended := make(chan end, 1)
	id, err := c.send(ctx, q, func(r Result, err error) { ended <- end{r, err} })
	if err != nil {
		return Result{}, err
	}
	select {
	case e := <-ended:
		return e.result, e.err
	case <-ctx.Done():
		return Result{}, &Error{Kind: ctx.Err(), ID: id, Local: true}
	}
}

// Go sends a query without waiting. If it returns nil, done is called exactly once. Errors are of type *Error.
//
// done runs on the client's own goroutine. It may call Go, but it must not block, and so must not call Score or Close.
// ctx matters only until Go returns; a deadline on it shortens the query's.
func (c *Client) Go(ctx context.Context, q Query, done func(Result, error)) error {
	_, err := c.send(ctx, q, done)
	return err
}

func (c *Client) send(ctx context.Context, q Query, done func(Result, error)) (id string, err error) {
	due, id := c.loop.Now(), q.ID
	if id == "" {
		id = route.FreshID()
	}
	if err := ctx.Err(); err != nil {
		return id, &Error{Kind: err, ID: id, Local: true}
	}
	deadline := cmp.Or(q.Deadline, c.config.Deadline, DefaultDeadline)
	if at, ok := ctx.Deadline(); ok {
		deadline = min(deadline, max(time.Until(at), MinDeadline))
	}
	packed, err := q.copy(id, deadline)
	if err != nil {
		return id, &Error{Kind: ErrInvalid, ID: id, Cause: err.Error(), Local: true}
	}
	if err := c.enter(q.ID); err != nil {
		packed.release()
		return id, err
	}
	packed.Due, packed.Generated, packed.Trace = due, q.ID == "", tracing.FromContext(ctx)
	model, version := q.Model, q.ModelVersion
	packed.ModelVersion, packed.Top = wire.Target(model, version), q.TopK
	c.loop.Post(func() {
		ended := func(r Result, err error) {
			c.leave()
			done(r, err)
		}
		if packed.own != nil {
			c.core.sendTensors(packed, model, version, ended)
		} else {
			c.core.sendRanking(&packed.Query, id, model, version, ended)
		}
		packed.release()
	})
	return id, nil
}

func (c *Client) enter(id string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return &Error{Kind: ErrClosed, ID: id, Local: true}
	}
	if limit := cmp.Or(c.config.MaxOpen, DefaultMaxOpen); c.count >= limit {
		return &Error{Kind: ErrUnavailable, ID: id, Cause: fmt.Sprintf("this client already has %d queries open", limit), Local: true}
	}
	c.count++
	return nil
}

func (c *Client) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count--
	if c.count == 0 {
		c.idle.Broadcast()
	}
}

// Close waits for the open queries to end, which takes at most twice their deadline, and disconnects.
func (c *Client) Close() {
	c.mu.Lock()
	for c.closed = true; c.count > 0; {
		c.idle.Wait()
	}
	c.mu.Unlock()
	c.loop.Stop()
	<-c.loop.Done()
}
