package auth

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"larkspur/internal/base/node"
)

// Operator is the http.RoundTripper of an operator's commands. It adds the operator's token, and uses TLS with every
// server that Listen makes speak it, whatever the URL's scheme. The token goes in the clear only to a loopback address.
type Operator struct {
	// Err says why there are no credentials. Without them only a server that is bound to loopback can be called.
	Err error

	credentials *Credentials
	transport   http.Transport
	speaksTLS   sync.Map // the loopback addresses whose servers are bound to every interface
}

// NewOperator loads the operator's credentials from a folder, for calling servers of one role.
func NewOperator(dir string, server node.Role) *Operator {
	o := &Operator{transport: http.Transport{DisableKeepAlives: true}}
	o.credentials, o.Err = Load(dir, node.Operator)
	if o.Err == nil {
		o.transport.TLSClientConfig = o.credentials.ClientTLS(server)
	}
	return o
}

// RoundTrip implements http.RoundTripper. A request's body must have GetBody, as one made from bytes does.
func (o *Operator) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, known := o.speaksTLS.Load(r.URL.Host); !known && r.URL.Scheme != "https" {
		if addr, ok := loopbackOf(r); ok {
			// An address doesn't show how its server is bound. One that wants TLS says so before it reads the request,
			// and only that refusal is in HTTP/1.0.
			response, err := o.send(r, "http", addr)
			if err != nil || response.StatusCode != http.StatusBadRequest || response.ProtoAtLeast(1, 1) {
				return response, err
			}
			_ = response.Body.Close()
			o.speaksTLS.Store(r.URL.Host, true)
		}
	}
	if o.Err != nil {
		return nil, errors.Join(errors.New("the server needs TLS"), o.Err)
	}
	return o.send(r, "https", r.URL.Host)
}

// loopbackOf returns the address of a request's server, if that is on loopback.
func loopbackOf(r *http.Request) (addr string, ok bool) {
	ips, err := net.DefaultResolver.LookupNetIP(r.Context(), "ip", r.URL.Hostname())
	if err != nil { // dialling reports it
		return "", false
	}
	// Listen binds a name's IPv4 address if it has one.
	var chosen netip.Addr
	for _, ip := range ips {
		ip = ip.Unmap()
		if !chosen.IsValid() || (ip.Is4() && !chosen.Is4()) {
			chosen = ip
		}
	}
	return net.JoinHostPort(chosen.String(), r.URL.Port()), chosen.IsLoopback()
}

func (o *Operator) send(r *http.Request, scheme, host string) (_ *http.Response, err error) {
	r = r.Clone(r.Context())
	r.URL.Scheme, r.URL.Host = scheme, host
	if r.GetBody != nil {
		r.Body, err = r.GetBody()
		if err != nil {
			return nil, err
		}
	}
	if o.Err == nil {
		r.Header.Set("Authorization", "Bearer "+o.credentials.Token())
	}
	return o.transport.RoundTrip(r)
}
