package e2e

import (
	"errors"
	"net/http"
	"time"

	"larkspur/client"
)

// A dispatcher waits only 400 ms for the registrars, however long the deadline, so any stall of the host can make a query with an ID
// unavailable. That is no response, and its caller sends the ID again. A stall costs an attempt or two, and an outage costs them all.
const (
	mostAttempts = 6
	resendAfter  = 300 * time.Millisecond
)

// resend returns the result of the first attempt that isn't unavailable, or of the last.
func resend[R any](attempt func() R, isUnavailable func(R) bool) R {
	result := attempt()
	for n := 1; n < mostAttempts && isUnavailable(result); n++ {
		time.Sleep(resendAfter)
		result = attempt()
	}
	return result
}

func is503(status int) bool { return status == http.StatusServiceUnavailable }

// scoreID sends a query by the Go client.
func (u user) scoreID(c *client.Client, id string) error {
	return resend(func() error {
		_, err := c.Score(u.Context(), client.Query{ID: id, Products: []uint64{1}})
		return err
	}, func(err error) bool { return errors.Is(err, client.ErrUnavailable) })
}
