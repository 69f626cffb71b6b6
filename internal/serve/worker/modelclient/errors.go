package modelclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// maxCause is how many bytes of a server's error are passed on: enough for a sentence, and too few for a stack trace.
const maxCause = 300

const noOutputs = "its answer has no outputs"

// ErrOtherModel is the error of a server that says it runs another model than the URL names.
var ErrOtherModel = errors.New("the server runs another model")

var errNotReady = errors.New("the model server says that the model isn't ready")

// AnswerError is a server's answer that holds no result.
type AnswerError struct {
	// Status is an HTTP status, also for gRPC. It is 200 for a successful answer that is unusable.
	Status int
	Text   string
}

func (e *AnswerError) Error() string {
	return fmt.Sprintf("the model server answered %d %s: %s", e.Status, http.StatusText(e.Status), e.Text)
}

func answered(status int, text string) error {
	return &AnswerError{status, strings.ToValidUTF8(text[:min(len(text), maxCause)], "")}
}

func unreadable(err error) error {
	return answered(http.StatusOK, "its answer can't be read: "+err.Error())
}

// isRefusal reports whether the server will never answer such a call. One that is only busy may answer the next.
func isRefusal(err error) bool {
	answer, ok := errors.AsType[*AnswerError](err)
	if !ok || answer.Status == http.StatusRequestTimeout || answer.Status == http.StatusTooManyRequests {
		return false
	}
	return answer.Status/100 == 4 || answer.Status == http.StatusNotImplemented
}

// isUnknownCall reports whether the server said that it has no such call.
func isUnknownCall(err error) bool {
	answer, ok := errors.AsType[*AnswerError](err)
	return ok && (answer.Status == http.StatusNotFound || answer.Status == http.StatusNotImplemented)
}

// UnsentError is the failure of a call that can't have reached the server.
type UnsentError struct{ error }

func (e UnsentError) Unwrap() error { return e.error }

// unanswered leaves out the URL, which may hold a password, and is nothing for a client to read.
func unanswered(cause error, sent bool) error {
	err := fmt.Errorf("the model server didn't answer: %w", cause)
	if !sent {
		return UnsentError{err}
	}
	return err
}

// whyEnded is ctx.Err, but takes a caller's word that its time is up.
func whyEnded(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}
