package xds

// Bootstrap is the file from which a gRPC library learns its xDS servers and its zone (gRFC A27). It is written as JSON.
type Bootstrap struct {
	Servers []BootstrapServer `json:"xds_servers"`
	Node    struct {
		ID       string `json:"id"`
		Locality struct {
			Zone string `json:"zone,omitempty"`
		} `json:"locality"`
		Metadata map[string]string `json:"metadata,omitempty"`
	} `json:"node"`
}

// BootstrapServer is one xDS server. fallback.go says when a library tries the next.
type BootstrapServer struct {
	URI         string               `json:"server_uri"`
	Credentials []ChannelCredentials `json:"channel_creds"`
	Features    []string             `json:"server_features"`
}

// ChannelCredentials say how a library secures its connection to an xDS server.
type ChannelCredentials struct {
	Type   string            `json:"type"`
	Config map[string]string `json:"config,omitempty"`
}

// Plaintext is for servers on loopback.
func Plaintext() ChannelCredentials { return ChannelCredentials{Type: "insecure"} }

// TLS checks servers against the authority in a file on the caller's host (gRFC A65).
func TLS(authorityFile string) ChannelCredentials {
	return ChannelCredentials{Type: "tls", Config: map[string]string{"ca_certificate_file": authorityFile}}
}

// NewBootstrap returns the file for all callers in a zone, which may be empty.
func NewBootstrap(zone string, credentials ChannelCredentials, servers ...string) Bootstrap {
	var b Bootstrap
	b.Node.ID = "larkspur-caller"
	b.Node.Locality.Zone = zone
	b.Node.Metadata = map[string]string{}
	if len(servers) > 1 {
		b.Node.Metadata[listsField] = "true"
	}
	for _, uri := range servers {
		b.Servers = append(b.Servers, BootstrapServer{URI: uri, Credentials: []ChannelCredentials{credentials}, Features: []string{"xds_v3"}})
	}
	return b
}
