package standin

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"

	core "k8s.io/api/core/v1"
	"k8s.io/streaming/pkg/httpstream"
	"k8s.io/streaming/pkg/httpstream/spdy"
)

// serve answers the one call of a kubelet's API that the manual needs, which is the one behind kubectl port-forward.
func (k *kubelet) serve() {
	routes := http.NewServeMux()
	routes.HandleFunc("/portForward/{namespace}/{pod}", k.forward)
	server := &httptest.Server{Listener: must(net.Listen("tcp", fmt.Sprintf("%s:%d", bridgeIP, kubeletPort))), Config: &http.Server{Handler: routes}}
	server.StartTLS()
}

// forward takes two streams for each forwarded connection: one for its bytes, and one for errors.
func (k *kubelet) forward(w http.ResponseWriter, r *http.Request) {
	p := k.find(r.PathValue("namespace"), r.PathValue("pod"))
	if p == nil {
		http.NotFound(w, r)
		return
	}
	if _, err := httpstream.Handshake(r, w, []string{"portforward.k8s.io"}); err != nil {
		return
	}
	conn := spdy.NewResponseUpgrader().UpgradeResponse(w, r, func(stream httpstream.Stream, replied <-chan struct{}) error {
		go func() {
			<-replied
			defer stream.Close()
			if stream.Headers().Get(core.StreamType) == core.StreamTypeData {
				splice(stream, net.JoinHostPort(p.ip, stream.Headers().Get(core.PortHeader)))
			}
		}()
		return nil
	})
	if conn != nil {
		defer context.AfterFunc(p.alive, func() { _ = conn.Close() })()
		<-conn.CloseChan()
	}
}
