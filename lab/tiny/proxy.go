package tiny

import (
	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/proxy"
)

// AddProxy starts a proxy in front of the cluster, and returns its addresses. It doesn't wait for it to be ready.
func (c *Cluster) AddProxy() (rest, grpc string) {
	c.startAnywhere(node.Client, 0, func(loop node.Env) { rest, grpc = c.serveProxy(loop) })
	return rest, grpc
}

// AddProxyAs is AddProxy with those credentials.
func (c *Cluster) AddProxyAs(creds *auth.Credentials) (rest, grpc string) {
	o := c.options(node.Client, 0)
	o.Credentials = creds
	c.run(o, func(loop *netloop.Loop) { rest, grpc = c.serveProxy(loop) })
	return rest, grpc
}

func (c *Cluster) serveProxy(loop node.Env) (rest, grpc string) {
	g, err := gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0", GRPC: "127.0.0.1:0", Process: ProcessOf(loop)})
	c.check(err)
	c.t.Cleanup(g.Close)
	g.ServeBackend(loop, proxy.New(loop, []string{c.Dispatchers[0].Addr}, ""), gateway.Hooks{})
	return g.Addrs()
}
