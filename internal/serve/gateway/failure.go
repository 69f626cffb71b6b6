package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/wire"
)

// kind is one way to fail, as each protocol spells it.
type kind struct {
	name string
	http int
	grpc codes.Code
}

var (
	overloaded       = kind{"overloaded", http.StatusTooManyRequests, codes.ResourceExhausted}
	deadlineExceeded = kind{"deadline exceeded", http.StatusGatewayTimeout, codes.DeadlineExceeded}
	duplicate        = kind{"duplicate ID", http.StatusConflict, codes.AlreadyExists}
	unavailable      = kind{"unavailable", http.StatusServiceUnavailable, codes.Unavailable}
	invalid          = kind{"invalid", http.StatusBadRequest, codes.InvalidArgument}
	modelError       = kind{"model error", http.StatusBadGateway, codes.Internal}
	tooLarge         = kind{"too large", http.StatusRequestEntityTooLarge, codes.InvalidArgument}
	notFound         = kind{"not found", http.StatusNotFound, codes.NotFound}
	unauthenticated  = kind{"unauthenticated", http.StatusUnauthorized, codes.Unauthenticated}

	kinds = [wire.Outcomes]kind{
		wire.Overloaded: overloaded, wire.DeadlineExceeded: deadlineExceeded, wire.Duplicate: duplicate,
		wire.Unavailable: unavailable, wire.Invalid: invalid, wire.ModelError: modelError,
	}
)

// failure is any end but a prediction.
type failure struct {
	kind
	cause   string
	id      string // of the query, if it got far enough to have one
	mark    string // words that Triton's callers look for: before the text by REST, and anywhere in it by gRPC
	tallied bool   // it has been counted, here or by the dispatcher that replied
}

func (k kind) because(cause string) *failure { return &failure{kind: k, cause: cause} }

// Error includes the ID, because the text is all that tritonclient shows of an error on a stream.
func (f *failure) Error() string {
	text := append(make([]byte, 0, 128), f.name...)
	if f.id != "" {
		text = appendQuoted(append(text, ": query "...), f.id)
	}
	if f.cause != "" {
		text = append(append(text, ": "...), f.cause...)
	}
	return wire.ErrorText(string(text))
}

// appendQuoted spares the usual ID the formatter, which was a tenth of a refusal's cost.
func appendQuoted(b []byte, id string) []byte {
	if len(id) > wire.MaxIDBytes || !plain(id) {
		return fmt.Appendf(b, "%.*q", wire.MaxIDBytes, id)
	}
	return append(append(append(b, '"'), id...), '"')
}

func plain(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool {
		unprintable := c < ' ' || c > '~'
		return unprintable || c == '"' || c == '\\'
	})
}

// status returns the gRPC form of f, which may be nil.
func (f *failure) status() error {
	if f == nil {
		return nil
	}
	if f.mark != "" {
		marked := *f
		marked.cause = f.mark + ": " + f.cause
		f = &marked
	}
	return status.Error(f.grpc, f.Error())
}
