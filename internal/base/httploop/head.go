package httploop

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// http.ReadRequest takes a sixth of a query's CPU, and leaves a kilobyte of garbage. So a head in the usual form is scanned
// here: one that has all come, of an HTTP/1.1 POST to a path, with a length, and with nothing to change how its body or its
// connection is read. Any other goes to the library, which also finds every fault. A fuzz test holds the two to the same result.

// maxUsualHead is far over what clients send, tokens included.
const maxUsualHead = 2 << 10

// scanHead takes the fields of a head in the usual form. It returns the head's size, or 0 for any other, and the body's.
func (b *block) scanHead(in []byte) (size int, length int64) {
	const method, version, end = "POST ", " HTTP/1.1", "\r\n\r\n"
	size = bytes.Index(in[:min(len(in), maxUsualHead)], []byte(end))
	if size < 0 || !bytes.HasPrefix(in, []byte(method+"/")) {
		return 0, 0
	}
	line, rest, _ := strings.Cut(string(in[len(method):size]), "\r\n")
	path, ok := strings.CutSuffix(line, version)
	unusual := func(c rune) bool { return c <= ' ' || c > '~' || c == '%' }
	if !ok || strings.ContainsFunc(path, unusual) {
		return 0, 0
	}
	b.fields, length = append(b.fields[:0], Field{Name: ":method", Value: http.MethodPost}, Field{Name: ":path", Value: path}), -1
	hosts := 0
	for rest != "" {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, ok := strings.Cut(line, ":")
		value = strings.Trim(value, " \t")
		if !ok || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return 0, 0
		}
		name = lower(name)
		switch name {
		case "host":
			name, ok, hosts = ":authority", value != "" && httpguts.ValidHostHeader(value), hosts+1
		case "content-length":
			n, err := strconv.ParseUint(value, 10, 63)
			ok, length = err == nil && length < 0, int64(n)
		case "connection":
			ok = strings.EqualFold(value, "keep-alive")
		case "transfer-encoding", "expect", "pragma":
			ok = false
		}
		if !ok {
			return 0, 0
		}
		b.fields = append(b.fields, Field{Name: name, Value: value})
	}
	if hosts != 1 || length < 0 {
		return 0, 0
	}
	return size + len(end), length
}

var usualNames = []string{
	"host", "content-length", "content-type", "inference-header-content-length", "user-agent", "authorization", "accept", "accept-encoding", "connection",
}

// lower is strings.ToLower for a valid name. The usual ones take no memory.
func lower(name string) string {
	for _, usual := range usualNames {
		if len(usual) == len(name) && strings.EqualFold(usual, name) {
			return usual
		}
	}
	return strings.ToLower(name)
}

// take takes the fields of a head that the library has read.
func (b *block) take(r *http.Request) {
	b.fields = append(b.fields[:0], Field{Name: ":method", Value: r.Method}, Field{Name: ":path", Value: r.RequestURI}, Field{Name: ":authority", Value: r.Host})
	for name, values := range r.Header {
		for _, v := range values {
			b.fields = append(b.fields, Field{Name: lower(name), Value: v})
		}
	}
}
