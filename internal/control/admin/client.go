package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
)

const (
	// probeTimeout is how long a controller may take to show that it is awake, before the next one is tried.
	probeTimeout = time.Second
	// electionWait is how long a request is tried again while no leader takes it.
	electionWait = 3 * time.Second
	// electionSlacks is how many times the controllers' slack, their extra timeout for slow disks, is added to
	// electionWait. An election is five saves in a row, and may need a second round.
	electionSlacks = 4
	// busyWait is how long it is tried again while no controller says anything, as in a slow sync or a restart.
	busyWait = 10 * time.Second
	// watchEvery is how often the other controllers are asked who leads, while one has a request.
	watchEvery = 500 * time.Millisecond
	// retryPause is the backoff after every controller has been tried in vain.
	retryPause = 200 * time.Millisecond
)

// Client calls a cluster's controllers. It is safe for concurrent use.
type Client struct {
	electionWait time.Duration // 0 for the usual one
	mu           sync.Mutex    // guards controllers, which grows as the client learns of others
	controllers  []string
	operator     *auth.Operator
	http         http.Client
	saved        atomic.Uint64 // a version that this client has seen saved, and so is earlier than any change it begins
}

// NewClient returns a client for a target. Without the operator's credentials it can only read, on loopback.
func NewClient(t Target) *Client {
	operator := auth.NewOperator(t.Credentials, node.Controller)
	return &Client{controllers: t.Controllers, operator: operator, http: http.Client{Transport: operator}}
}

// Status returns the cluster's state.
func (c *Client) Status(ctx context.Context) (s telemetry.Status, err error) {
	err = c.do(ctx, statusPath, nil, &s)
	return s, err
}

// Versions returns the last saved versions, oldest first.
func (c *Client) Versions(ctx context.Context) (v []telemetry.Version, err error) {
	err = c.do(ctx, versionsPath, nil, &v)
	return v, err
}

// Machines lists the saved pool.
func (c *Client) Machines(ctx context.Context) (m []Machine, err error) {
	err = c.do(ctx, machinesPath, nil, &m)
	return m, err
}

// Backup returns everything that the controllers have saved.
func (c *Client) Backup(ctx context.Context) (b Backup, err error) {
	err = c.do(ctx, backupPath, nil, &b)
	return b, err
}

// Change asks for a change, and returns once a majority has saved it. Unless the change names its base
// version, it is based on the moment of this call.
func (c *Client) Change(ctx context.Context, change Change) (r Result, err error) {
	if c.operator.Err != nil {
		return r, c.operator.Err
	}
	if change.Members.IsWord() && change.Members.About == nil {
		return c.giveWord(ctx, change)
	}
	if change.BaseVersion == nil {
		base, err := c.base(ctx)
		if err != nil {
			return r, fmt.Errorf("nothing was saved: %w", err)
		}
		change.BaseVersion = &base
	}
	body, err := json.Marshal(change)
	if err != nil {
		return r, fmt.Errorf("every amount must be a finite number: %w", err)
	}
	err = c.do(ctx, changesPath, body, &r)
	if err == nil && r.Saved {
		c.saved.Store(r.Version.Version)
	}
	return r, err
}

// SetBudget changes the budget, in dollars an hour.
func (c *Client) SetBudget(ctx context.Context, usd float64) (Result, error) {
	return c.Change(ctx, Change{BudgetUSD: &usd})
}

// SetPrice changes the price of a type's new rentals, in dollars an hour.
func (c *Client) SetPrice(ctx context.Context, machineType string, usd float64) (Result, error) {
	return c.Change(ctx, Change{Price: &Price{machineType, usd}})
}

// exchange is one request, over all its tries.
type exchange struct {
	path       string
	body       []byte // nil for a read
	reply      any
	ticket     string // for this try of a change
	maybeSaved error  // why an earlier try may have saved the change
}

// do tries the controllers in turn, until a leader answers or none can be expected to. A change that may or may not have been saved
// is sent again: see resentHeader.
func (c *Client) do(ctx context.Context, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	x := exchange{path: path, body: body, reply: reply}
	var slack time.Duration
	var wasSilent bool
	for since := time.Now(); ; time.Sleep(retryPause) {
		var reasons []error
		var answered, silent bool
		for _, addr := range c.addrs() {
			self, err := c.probe(ctx, addr)
			if err == nil && body != nil {
				var t ticket
				err = c.sendUntilDeposed(ctx, addr, self.Term, exchange{path: ticketPath, reply: &t})
				x.ticket = t.Ticket
			}
			sent := err == nil
			if sent {
				err = c.sendUntilDeposed(ctx, addr, self.Term, x)
			}
			refusal, refused := errors.AsType[*Error](err)
			switch {
			case err == nil:
				return nil
			case refused && refusal.Code == http.StatusUnauthorized:
				return x.failed(refusal)
			case !sent || refused && refusal.Code == http.StatusServiceUnavailable: // nothing was saved
			case refused && refusal.Code != http.StatusGatewayTimeout:
				return x.failed(refusal)
			case body != nil && x.maybeSaved == nil:
				x.maybeSaved, since = err, time.Now()
			}
			if refused {
				c.learn(refusal.Controllers...)
				slack = max(slack, time.Duration(refusal.SlackSeconds*float64(time.Second)))
			}
			answered, silent = answered || refused, silent || absent(err)
			reasons = append(reasons, fmt.Errorf("%s: %w", addr, err))
		}
		if wasSilent && !silent { // the last one is back, and their recovery and election begin only now
			since = time.Now()
		}
		wasSilent = silent
		patience := retryPause // a kept connection may have just been closed
		if silent && (x.maybeSaved != nil || !answered) {
			patience = busyWait
		}
		if answered || x.maybeSaved != nil {
			patience += cmp.Or(c.electionWait, electionWait) + electionSlacks*slack
		}
		if time.Since(since) > patience || ctx.Err() != nil {
			what := "no controller could answer"
			if body != nil && x.maybeSaved == nil {
				what = "nothing was saved"
			}
			return x.failed(errorf(http.StatusServiceUnavailable, "%s:\n%v", what, errors.Join(reasons...)))
		}
	}
}

// absent reports whether an error is what a controller gives while it is stuck or restarting.
func absent(err error) bool {
	socket, failed := errors.AsType[*net.OpError](err)
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, io.EOF) {
		return true
	}
	return failed && socket.Op != "remote error" // which is a TLS alert
}

// failed returns the error of an exchange whose last try was refused. That proves nothing about an earlier one.
func (x *exchange) failed(last *Error) error {
	if x.maybeSaved == nil || last.Result != nil {
		return last
	}
	return errorf(http.StatusGatewayTimeout, "the change may or may not be saved: %v. When it was sent again: %v", x.maybeSaved, last)
}

func (c *Client) probe(ctx context.Context, addr string) (self telemetry.Controller, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err = c.send(ctx, addr, exchange{path: healthPath, reply: &self})
	return self, err
}

// sendUntilDeposed is send that stops waiting once another controller leads a later term. A leader that is stuck, in a
// sync for one, looks from its own connection just like one that is busy planning.
func (c *Client) sendUntilDeposed(ctx context.Context, addr string, term uint64, x exchange) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, other := range c.addrs() {
		if other == addr {
			continue
		}
		go func() {
			for tick := time.Tick(watchEvery); ; {
				select {
				case <-ctx.Done():
					return
				case <-tick:
				}
				if self, err := c.probe(ctx, other); err == nil && self.Leading && self.Term > term {
					cancel(fmt.Errorf("%s hadn't answered when %s became the leader", addr, other))
				}
			}
		}()
	}
	return c.send(ctx, addr, x)
}

func (c *Client) send(ctx context.Context, addr string, x exchange) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+probeTimeout)
	defer cancel()
	url, err := baseURL(addr)
	if err != nil {
		return err
	}
	method := http.MethodGet
	if x.body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url+x.path, bytes.NewReader(x.body))
	if err != nil {
		return err
	}
	if x.body != nil {
		request.Header.Set(digestHeader, digest(x.body))
		request.Header.Set(ticketHeader, x.ticket)
	}
	if x.maybeSaved != nil {
		request.Header.Set(resentHeader, "true")
	}
	response, err := c.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxBackup))
	if err == nil {
		err = checkDigest(response.Header, answer)
	}
	if err != nil {
		return fmt.Errorf("reading the answer: %w", err)
	}
	if response.StatusCode == http.StatusOK {
		return json.Unmarshal(answer, x.reply)
	}
	if response.StatusCode == http.StatusNotFound && x.path == ticketPath {
		return nil // an earlier release has no tickets, and its budget must still be cut during an upgrade
	}
	refusal := new(Error)
	if json.Unmarshal(answer, refusal) != nil || refusal.Code == 0 {
		return fmt.Errorf("%s; is this a controller's operator address?", response.Status)
	}
	return refusal
}

// baseURL takes host:port, or https://host:port to insist on TLS.
func baseURL(addr string) (string, error) {
	if strings.HasPrefix(addr, "https://") {
		return addr, nil
	}
	_, _, err := net.SplitHostPort(addr)
	return "http://" + addr, err
}
