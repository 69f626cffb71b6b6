package modelclient

import (
	"errors"
	"io"
	"slices"

	"larkspur/internal/base/overlay"
)

// A socket on a test's network has no descriptor. These tell by its own methods what closedOnRequest needs.

func (s *socket) readOverlay(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if errors.Is(err, io.EOF) {
		unacknowledged := s.Conn.(overlay.Conn).Unacknowledged()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.taken = s.written && unacknowledged == 0
	}
	return n, err
}

func (s *socket) writeOverlay(parts [][]byte) (int, error) {
	n, err := s.Conn.Write(slices.Concat(parts...))
	clear(parts)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written = err == nil
	return n, err
}
