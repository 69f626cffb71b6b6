package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"larkspur/internal/auth"
	"larkspur/internal/node"
	"larkspur/internal/telemetry"
)

const (
	// probeTimeout is how long a controller may take to show that it is awake, before the next one is tried.
	probeTimeout = time.Second
	// electionWait is how long a request is tried again while no leader takes it.
	electionWait = 3 * time.Second
	retryPause   = 200 * time.Millisecond
)

// Client calls a cluster's controllers. It is safe for concurrent use.
type Client struct {
	controllers []string
	credentials *auth.Credentials
	noToken     error // why there are no credentials
	http        http.Client
}

// NewClient returns a client for a target. Without the operator's credentials it can only read, on loopback.
func NewClient(t Target) *Client {
	c := &Client{controllers: t.Controllers}
	transport := &http.Transport{DisableKeepAlives: true}
	if c.credentials, c.noToken = auth.Load(t.Credentials, node.Operator); c.noToken == nil {
		transport.TLSClientConfig = c.credentials.ClientTLS(node.Controller)
	}
	c.http.Transport = transport
	return c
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
	if c.noToken != nil {
		return r, c.noToken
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

// do tries the controllers in turn. It moves on only where it is sure that nothing was saved.
func (c *Client) do(ctx context.Context, path string, body []byte, reply any) error {
	for giveUp := time.Now().Add(electionWait); ; {
		var reasons []error
		electing := false
		for _, addr := range c.controllers {
			probe, cancel := context.WithTimeout(ctx, probeTimeout)
			err := c.send(probe, addr, healthPath, nil, new(telemetry.Controller))
			cancel()
			var refusal *Error
			if err == nil {
				err = c.send(ctx, addr, path, body, reply)
				switch refused := errors.As(err, &refusal); {
				case err == nil, refused && refusal.Code != http.StatusServiceUnavailable:
					return err
				case !refused && body != nil:
					return errorf(http.StatusGatewayTimeout, "the change may or may not be saved: %v", err)
				}
			}
			electing = electing || errors.As(err, &refusal)
			reasons = append(reasons, fmt.Errorf("%s: %w", addr, err))
		}
		if !electing || time.Now().After(giveUp) || ctx.Err() != nil {
			what := "no controller could answer"
			if body != nil {
				what = "nothing was saved"
			}
			return errorf(http.StatusServiceUnavailable, "%s:\n%v", what, errors.Join(reasons...))
		}
		time.Sleep(retryPause)
	}
}

func (c *Client) send(ctx context.Context, addr, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+probeTimeout)
	defer cancel()
	url, err := c.url(addr)
	if err != nil {
		return err
	}
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if c.noToken == nil {
		request.Header.Set("Authorization", "Bearer "+c.credentials.Token())
	}
	if body != nil {
		request.Header.Set(digestHeader, digest(body))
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
		return json.Unmarshal(answer, reply)
	}
	refusal := new(Error)
	if json.Unmarshal(answer, refusal) != nil || refusal.Code == 0 {
		return fmt.Errorf("%s; is this a controller's operator address?", response.Status)
	}
	return refusal
}

// url chooses the scheme. The token goes in the clear only to a loopback address.
func (c *Client) url(addr string) (string, error) {
	if rest, forced := strings.CutPrefix(addr, "https://"); forced {
		addr = rest
	} else if host, _, err := net.SplitHostPort(addr); err != nil {
		return "", err
	} else if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return "http://" + addr, nil
	}
	return "https://" + addr, c.noToken
}
