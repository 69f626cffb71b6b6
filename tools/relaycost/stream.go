package main

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	pb "larkspur/internal/serve/oip/inference"
)

// sharedStream is the one ModelStreamInfer call that carries all of a connection's queries.
type sharedStream struct {
	h2Stream
	byQueryID map[string]*call
	unread    []byte // the start of the next answer
}

// takeShared takes a frame of the shared stream.
func (c *grpcCaller) takeShared(frame http2.Frame, ended func(*call, error)) error {
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		c.shared.room += int(f.Increment)
		return nil
	case *http2.DataFrame:
		return c.takeAnswers(f.Data(), ended)
	case *http2.MetaHeadersFrame:
		if !f.StreamEnded() {
			return nil
		}
	}
	return fmt.Errorf("the stream has ended: %v", frame)
}

func (c *grpcCaller) takeAnswers(data []byte, ended func(*call, error)) error {
	s := c.shared
	s.unread = append(s.unread, data...)
	rest := s.unread
	for len(rest) >= grpcPrefixBytes {
		size := grpcPrefixBytes + int(binary.BigEndian.Uint32(rest[1:]))
		if len(rest) < size {
			break
		}
		var answer pb.ModelStreamInferResponse
		if err := proto.Unmarshal(rest[grpcPrefixBytes:size], &answer); err != nil {
			return fmt.Errorf("reading an answer: %w", err)
		}
		rest = rest[size:]
		answered := s.byQueryID[answer.GetInferResponse().GetId()]
		if answered == nil { // it has been given up
			continue
		}
		c.forget(answered)
		if text := answer.GetErrorMessage(); text != "" {
			ended(answered, errors.New(text))
		} else {
			ended(answered, answered.checkAnswer(answer.GetInferResponse()))
		}
	}
	s.unread = append(s.unread[:0], rest...)
	return nil
}
