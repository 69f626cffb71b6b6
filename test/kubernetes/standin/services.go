package standin

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"
)

// services stands in for the cluster's DNS and for kube-proxy. Both follow the EndpointSlices, and use only ready endpoints.
// It ignores their hints about zones.
type services struct {
	all       func() []*core.Service
	slices    func() []*discovery.EndpointSlice
	routes    atomic.Pointer[routes]
	listening map[string]bool // by a Service's address and port
}

type routes struct {
	names    map[string][]netip.Addr
	backends map[string][]string // by a Service's address and port
}

func newServices(api API) *services {
	s := &services{listening: map[string]bool{}}
	s.all = Mirror[core.Service](context.Background(), api, Services, "", nil)
	s.slices = Mirror[discovery.EndpointSlice](context.Background(), api, EndpointSlices, "", nil)
	s.routes.Store(new(routes))
	go s.serveNames(must(net.ListenPacket("udp", bridgeIP+":53")))
	return s
}

func (s *services) sync() error {
	all, slices := s.all(), s.slices()
	r := &routes{names: map[string][]netip.Addr{}, backends: map[string][]string{}}
	for _, service := range all {
		if address, err := netip.ParseAddr(service.Spec.ClusterIP); err == nil {
			r.names[nameOf(service)] = []netip.Addr{address}
		}
		for _, slice := range slices {
			if slice.Namespace == service.Namespace && slice.Labels[discovery.LabelServiceName] == service.Name {
				r.add(service, slice)
			}
		}
	}
	s.routes.Store(r)
	for front := range r.backends {
		if !s.listening[front] {
			s.listening[front] = true
			go s.proxy(front, must(net.Listen("tcp", front)))
		}
	}
	return nil
}

func nameOf(service *core.Service) string {
	return fmt.Sprintf("%s.%s.svc.cluster.local.", service.Name, service.Namespace)
}

// add takes a Service's ports to be its pods' too.
func (r *routes) add(service *core.Service, slice *discovery.EndpointSlice) {
	for _, endpoint := range slice.Endpoints {
		address := netip.MustParseAddr(endpoint.Addresses[0])
		switch {
		case !*endpoint.Conditions.Ready:
		case service.Spec.ClusterIP == core.ClusterIPNone:
			r.names[nameOf(service)] = append(r.names[nameOf(service)], address)
			if endpoint.Hostname != nil {
				r.names[*endpoint.Hostname+"."+nameOf(service)] = []netip.Addr{address}
			}
		default:
			for _, port := range slice.Ports {
				front := fmt.Sprintf("%s:%d", service.Spec.ClusterIP, *port.Port)
				r.backends[front] = append(r.backends[front], fmt.Sprintf("%s:%d", address, *port.Port))
			}
		}
	}
}

// proxy gives each connection to one endpoint, for as long as it lasts.
func (s *services) proxy(front string, listener net.Listener) {
	for {
		caller := must(listener.Accept()).(*net.TCPConn)
		go func() {
			defer caller.Close()
			if backends := s.routes.Load().backends[front]; len(backends) > 0 {
				splice(caller, backends[rand.IntN(len(backends))])
			}
		}()
	}
}

// splice copies both ways between a caller and an address, until the far end closes.
func splice(caller io.ReadWriter, addr string) {
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer far.Close()
	go func() {
		_, _ = io.Copy(far, caller)
		_ = far.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(caller, far)
}

// nameLife is how long a pod keeps getting the same answer for a name, even that there is none. It is CoreDNS's usual setting.
const nameLife = 30 * time.Second

func (s *services) serveNames(socket net.PacketConn) {
	type lookup struct{ pod, name string }
	type result struct {
		addresses []netip.Addr
		at        time.Time
	}
	cache := map[lookup]result{}
	for packet := make([]byte, 1500); ; {
		n, from, err := socket.ReadFrom(packet)
		check(err)
		var query dnsmessage.Message
		check(query.Unpack(packet[:n]))
		question := query.Questions[0]
		answer := dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions}
		key := lookup{from.(*net.UDPAddr).IP.String(), question.Name.String()}
		if time.Since(cache[key].at) > nameLife {
			cache[key] = result{s.routes.Load().names[key.name], time.Now()}
		}
		addresses := cache[key].addresses
		if len(addresses) == 0 {
			answer.RCode = dnsmessage.RCodeNameError
		}
		for _, address := range addresses {
			if question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}
				answer.Answers = append(answer.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address.As4()}})
			}
		}
		_, _ = socket.WriteTo(must(answer.Pack()), from) // its pod may have gone
	}
}
