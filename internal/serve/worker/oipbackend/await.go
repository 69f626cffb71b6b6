package oipbackend

import (
	"context"
	"errors"
	"time"

	"larkspur/internal/serve/worker/modelclient"
)

// Await is Connect for a server that may still be starting, or loading its model. It waits until the server describes the
// model, and calls waiting with each new reason. It fails only for a mistake that waiting can't mend: a bad URL, or a model
// that doesn't match the URL or the names.
func Await(ctx context.Context, modelURL string, names Names, waiting func(why error)) (*Model, error) {
	for complaint := ""; ; {
		client, err := modelclient.Open(modelURL)
		if err != nil {
			return nil, err
		}
		attempt, cancel := context.WithTimeout(ctx, reachWait)
		_, err = client.Describe(attempt)
		cancel()
		if err == nil || errors.Is(err, modelclient.ErrOtherModel) {
			return describe(ctx, client, names, new(namesake))
		}
		client.Close()
		if err.Error() != complaint {
			complaint = err.Error()
			waiting(err)
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
