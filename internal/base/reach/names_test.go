package reach

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// reply is how the name servers answer one look-up.
type reply struct {
	after time.Duration
	ip    string
	err   error
}

type nameServers chan reply

func (s nameServers) LookupNetIP(ctx context.Context, _, _ string) ([]netip.Addr, error) {
	r := <-s
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(r.after):
	}
	if r.err != nil {
		return nil, r.err
	}
	return []netip.Addr{netip.MustParseAddr(r.ip)}, nil
}

func TestADialThatCannotWaitForTheNameServersGetsTheirLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 5 * time.Second
		servers := make(nameServers, 1)
		names := NewNames(t.Context(), servers)
		for i, step := range []struct {
			reply
			want string
		}{
			{reply{slow, "192.0.2.1", nil}, "no name server has answered"},
			{reply{slow, "192.0.2.2", nil}, "192.0.2.1"},
			{reply{0, "", &net.DNSError{Err: "server misbehaving"}}, "192.0.2.2"},
			{reply{0, "192.0.2.3", nil}, "192.0.2.3"},
			{reply{0, "", &net.DNSError{Err: "no such host", IsNotFound: true}}, "no such host"},
		} {
			servers <- step.reply
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if got := fmt.Sprint(names.LookupNetIP(ctx, "ip", "peer")); !strings.Contains(got, step.want) {
				t.Errorf("dial %d got %s, want %s", i, got, step.want)
			}
			cancel()
			time.Sleep(2 * slow)
		}
	})
}
