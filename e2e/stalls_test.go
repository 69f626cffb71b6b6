package e2e

import (
	"errors"
	"net/http"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/client"
	"larkspur/lab/calm"
)

// isRefusal reports whether a stall can cause an error of the Go client's or of gRPC's.
func isRefusal(err error) bool {
	switch status.Code(err) {
	case codes.ResourceExhausted, codes.DeadlineExceeded, codes.Unavailable:
		return true
	}
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrDeadlineExceeded) || errors.Is(err, client.ErrUnavailable)
}

func isRefusalStatus(code int) bool {
	return code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable || code == http.StatusGatewayTimeout
}

// judgedError sends a query once. Its error is to be judged, unless it is a refusal that a stall overlapped.
func (u user) judgedError(send func() error) (isJudged bool, err error) {
	u.Helper()
	query := calm.Begin()
	err = send()
	return !isRefusal(err) || !query.Excuses(u), err
}

// judgedStatus is judgedError for a query by REST.
func (u user) judgedStatus(send func() int) (isJudged bool, code int) {
	u.Helper()
	query := calm.Begin()
	code = send()
	return !isRefusalStatus(code) || !query.Excuses(u), code
}

var printedRefusal = regexp.MustCompile(`overloaded|deadline exceeded|unavailable`)

// wasRefusedInAStall waits for a `larkspur query`, and reports whether it got a refusal that a stall overlapped.
func (c *command) wasRefusedInAStall(query calm.Span) bool {
	c.Helper()
	return c.exit() != 0 && printedRefusal.MatchString(c.stderr.String()) && query.Excuses(c)
}

// expectStatus sends a query once, and reports whether it got that status.
func (u user) expectStatus(what string, want int, send func() int) bool {
	u.Helper()
	isJudged, code := u.judgedStatus(send)
	if isJudged && code != want {
		u.Errorf("%s got status %d, want %d", what, code, want)
	}
	return code == want
}

// expectError sends a query once, and reports whether it got that error, which may be nil.
func (u user) expectError(what string, want error, send func() error) bool {
	u.Helper()
	isJudged, err := u.judgedError(send)
	if isJudged && !errors.Is(err, want) {
		u.Errorf("%s got %v, want %v", what, err, want)
	}
	return errors.Is(err, want)
}

// need ends a test that has missed the answer that the rest is about. It has failed by now, unless a stall overlapped the query.
func (u user) need(isAnswered bool) {
	u.Helper()
	if !isAnswered {
		calm.SkipRest(u)
	}
}
