// Package bare is the least that a model server can be: it gives the simulated model's scores by gRPC, on grpc-go.
package bare

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pb "larkspur/internal/serve/oip/inference"
)

const (
	windowBytes     = 16 << 20
	bufferBytes     = 256 << 10
	maxMessageBytes = 1 << 30
	// Its heap is tiny, so it collects only when that has grown to garbageBytes.
	garbageBytes = 256 << 20
)

// Serve answers calls until the listener fails. It sets the whole process's garbage collection.
// With a PEM file, which has a certificate and its key, it serves TLS. It keeps a goroutine ready for each of usualCalls.
func (m *Model) Serve(l net.Listener, pem string, usualCalls uint32) error {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(garbageBytes)
	options := []grpc.ServerOption{
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes), grpc.ReadBufferSize(bufferBytes),
		grpc.MaxRecvMsgSize(maxMessageBytes), grpc.NumStreamWorkers(usualCalls),
	}
	if pem != "" {
		security, err := credentials.NewServerTLSFromFile(pem, pem)
		if err != nil {
			return err
		}
		options = append(options, grpc.Creds(security))
	}
	server := grpc.NewServer(options...)
	pb.RegisterGRPCInferenceServiceServer(server, m)
	return server.Serve(l)
}

// WritePEM writes the dispatchers' certificate and key from a folder of credentials into one file, as Serve and HAProxy take them.
// Every contender then has the same cipher and key, and larkspur's own callers trust it.
func WritePEM(path, credentialsDir string) error {
	certificate, certificateErr := os.ReadFile(filepath.Join(credentialsDir, "dispatcher.crt"))
	key, keyErr := os.ReadFile(filepath.Join(credentialsDir, "dispatcher.key"))
	return cmp.Or(certificateErr, keyErr, os.WriteFile(path, slices.Concat(certificate, key), 0o600))
}
