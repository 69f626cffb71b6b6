// Package haproxy has the settings with which HAProxy relays gRPC most cheaply, for the tools that compare larkspur with it.
package haproxy

import (
	"cmp"
	"fmt"
)

// KeepHeap is a variable for HAProxy's environment. It stops glibc from giving HAProxy's large buffers back to the kernel.
// Faulting them in again took over half of its CPU.
const KeepHeap = "GLIBC_TUNABLES=glibc.malloc.trim_threshold=1073741824:glibc.malloc.mmap_threshold=33554432"

// Config describes one HAProxy, which spreads calls over its servers by round robin and never retries.
type Config struct {
	Threads, MaxConns int
	// Streams is how many calls one connection may have open. 0 leaves HAProxy's own 100.
	Streams int
	Bind    string
	// PEM, if set, is a file with a certificate and its key. The links to callers and to servers then have TLS.
	PEM     string
	Servers []string
}

// settings has the buffers, windows and frames that take a quarter of the default's CPU with wide rows.
const settings = `global
  nbthread %d
  maxconn %d
  tune.bufsize 262144
  tune.h2.initial-window-size 1048576
  tune.h2.max-frame-size 262000
  tune.h2.max-concurrent-streams %d
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
listen relay
  mode http
  timeout client 60s
  timeout server 60s
  timeout connect 10s
  retries 0
  http-reuse always
  balance roundrobin
  bind %s %s
`

// Text returns the configuration file.
func (c *Config) Text() []byte {
	front, back := "proto h2", "proto h2"
	if c.PEM != "" {
		front, back = "ssl crt "+c.PEM+" alpn h2", "ssl verify none alpn h2 proto h2"
	}
	text := fmt.Appendf(nil, settings, c.Threads, c.MaxConns, cmp.Or(c.Streams, 100), c.Bind, front)
	for i, addr := range c.Servers {
		text = fmt.Appendf(text, "  server s%d %s %s\n", i+1, addr, back)
	}
	return text
}
