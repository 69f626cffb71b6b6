package main

import (
	"context"
	"crypto/tls"
	"net"

	"larkspur/internal/base/burst"
)

// relayCommand, as the first argument, makes this program the bare relay.
const relayCommand = "relay"

const relayBufferBytes = 256 << 10

// serveRelay copies bytes between each caller and a connection of its own to the server, and parses nothing. That is the
// least that a Go program can do for a query. Its arguments are its address, the server's, and a PEM file or nothing.
func serveRelay(args []string) error {
	addr, server, pem := args[0], args[1], args[2]
	l, err := burst.ListenConfig().Listen(context.Background(), "tcp", addr)
	if err != nil {
		return err
	}
	dial := burst.Dialer().DialContext
	if pem != "" {
		pair, err := tls.LoadX509KeyPair(pem, pem)
		if err != nil {
			return err
		}
		//nolint:gosec // the server is this program's own, and HAProxy doesn't verify it either
		config := &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2"}, InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}
		l, dial = tls.NewListener(l, config), (&tls.Dialer{NetDialer: burst.Dialer(), Config: config}).DialContext
	}
	for {
		caller, err := l.Accept()
		if err != nil {
			return err
		}
		behind, err := dial(context.Background(), "tcp", server)
		if err != nil {
			_ = caller.Close() // it tries again
			continue
		}
		go pass(behind, caller)
		go pass(caller, behind)
	}
}

// pass is io.Copy without splice, which a dispatcher couldn't use.
func pass(to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, relayBufferBytes); ; {
		n, err := from.Read(buffer)
		if err == nil {
			_, err = to.Write(buffer[:n])
		}
		if err != nil {
			return
		}
	}
}
