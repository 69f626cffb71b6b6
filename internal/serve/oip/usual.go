package oip

import (
	"encoding/json"
	"strconv"
)

// encoding/json takes 15 µs over a request's few names, and 120 ns over each number that it only passes on. So a body
// in the usual form is scanned here: one with known keys, and with no escapes, text outside ASCII, or null in place of a name
// or a list. Any other goes to encoding/json, which also words every error. A fuzz test holds the two to the same result.

// usual is a message that can be scanned.
type usual interface {
	// scan reports whether the text was in the usual form. If not, the message is left empty.
	scan(text []byte) bool
}

// scanner reads from the start of its text. Each method reports whether it found what it reads.
type scanner struct{ text []byte }

func (j *requestJSON) scan(text []byte) bool {
	s := scanner{text}
	ok := s.object(func(key []byte) bool {
		switch string(key) {
		case "id":
			return s.string((*string)(&j.ID))
		case "parameters":
			return s.parameters(&j.Parameters)
		case "inputs":
			return s.tensors(&j.Inputs)
		case "outputs":
			return s.tensors(&j.Outputs)
		}
		return false
	})
	ok = ok && s.ended()
	if !ok {
		*j = requestJSON{}
	}
	return ok
}

func (s *scanner) ended() bool { return s.peek() == 0 && len(s.text) == 0 }

// peek skips space, and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; len(s.text) > 0; s.text = s.text[1:] {
		if c := s.text[0]; c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (s *scanner) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.text = s.text[1:]
	return true
}

// list reads items between brackets.
func (s *scanner) list(opening, closing byte, item func() bool) bool {
	if !s.take(opening) {
		return false
	}
	for first := true; !s.take(closing); first = false {
		if (!first && !s.take(',')) || !item() {
			return false
		}
	}
	return true
}

func (s *scanner) object(member func(key []byte) bool) bool {
	return s.list('{', '}', func() bool {
		key, ok := s.quoted()
		return ok && s.take(':') && member(key)
	})
}

func (s *scanner) quoted() (content []byte, ok bool) {
	if !s.take('"') {
		return nil, false
	}
	for i, c := range s.text {
		if c == '"' {
			content, s.text = s.text[:i], s.text[i+1:]
			return content, true
		} else if c < ' ' || c > '~' || c == '\\' {
			break
		}
	}
	return nil, false
}

func (s *scanner) string(to *string) bool {
	content, ok := s.quoted()
	*to = intern(content)
	return ok
}

// intern returns the text as a string. The names that most requests hold take no memory.
func intern(text []byte) string {
	for _, usual := range usualNames {
		if usual == string(text) {
			return usual
		}
	}
	return string(text)
}

var usualNames = [...]string{"binary_data_size", "binary_data_output", "timeout", "sent_at", "least_scored", "UINT64", "INT64", "FP32", "ranker", "shopper", "products", "features", "request_bytes", "content_type", "top_products"}

func (s *scanner) word(w string) bool {
	if len(s.text) < len(w) || string(s.text[:len(w)]) != w {
		return false
	}
	s.text = s.text[len(w):]
	return true
}

// wholeNumbers passes over whole numbers that are each followed by a comma, as most of a list of IDs is.
func (s *scanner) wholeNumbers() {
	t, start := s.text, 0
	for {
		end := digits(t, start)
		if end == start || end+1 >= len(t) || t[end] != ',' || (t[start] == '0' && end > start+1) {
			s.text = t[start:]
			return
		}
		start = end + 1
		if t[start] == ' ' {
			start++
		}
	}
}

func (s *scanner) number() bool {
	t, start := s.text, 0
	if len(t) > 0 && t[0] == '-' {
		start++
	}
	end := digits(t, start)
	if end == start || (t[start] == '0' && end > start+1) {
		return false
	}
	if end < len(t) && t[end] == '.' {
		start, end = end+1, digits(t, end+1)
		if end == start {
			return false
		}
	}
	if end < len(t) && (t[end] == 'e' || t[end] == 'E') {
		start = end + 1
		if start < len(t) && (t[start] == '+' || t[start] == '-') {
			start++
		}
		end = digits(t, start)
		if end == start {
			return false
		}
	}
	s.text = t[end:]
	return true
}

// value reads a scalar, or arrays of them that are nested at most that deep.
func (s *scanner) value(depth int) (ok bool) {
	switch s.peek() {
	case '"':
		_, ok = s.quoted()
		return ok
	case 't', 'f', 'n':
		return s.word("true") || s.word("false") || s.word(nan)
	case '[':
		return depth > 0 && s.list('[', ']', func() bool {
			s.wholeNumbers()
			return s.value(depth - 1)
		})
	}
	return s.number()
}

// raw reads a value, and points to its text.
func (s *scanner) raw(to *json.RawMessage) bool {
	s.peek()
	start := s.text
	ok := s.value(maxJSONDepth)
	*to = start[:len(start)-len(s.text)]
	return ok
}

func (s *scanner) parameters(to *parameters) bool {
	if *to != nil {
		return false
	}
	const usualParameters, mostParameters = 2, 16 // each may move all the others
	*to = make(parameters, 0, usualParameters)
	return s.object(func(key []byte) bool {
		var value json.RawMessage
		ok := s.raw(&value)
		to.set(intern(key), value)
		return ok && len(*to) <= mostParameters
	})
}

func (s *scanner) tensors(to *[]tensorJSON) bool {
	const usualTensors = 2
	if *to != nil {
		return false
	}
	*to = make([]tensorJSON, 0, usualTensors)
	return s.list('[', ']', func() bool {
		*to = append(*to, tensorJSON{})
		return s.tensor(&(*to)[len(*to)-1])
	})
}

func (s *scanner) tensor(t *tensorJSON) bool {
	return s.object(func(key []byte) bool {
		switch string(key) {
		case "name":
			return s.string((*string)(&t.Name))
		case "datatype":
			return s.string((*string)(&t.Datatype))
		case "shape":
			return s.shape(&t.Shape)
		case "parameters":
			return s.parameters(&t.Parameters)
		case "data":
			return s.raw(&t.Data)
		}
		return false
	})
}

func (s *scanner) shape(to *[]int64) bool {
	*to = []int64{}
	return s.list('[', ']', func() bool {
		var text json.RawMessage
		ok := s.raw(&text)
		n, err := strconv.ParseInt(string(text), 10, 64)
		*to = append(*to, n)
		return ok && err == nil
	})
}

func (j *responseJSON) scan(text []byte) bool {
	s := scanner{text}
	ok := s.object(func(key []byte) bool {
		switch string(key) {
		case "model_name":
			return s.string((*string)(&j.Model))
		case "model_version":
			return s.string((*string)(&j.Version))
		case "id":
			return s.string((*string)(&j.ID))
		case "parameters":
			return s.parameters(&j.Parameters)
		case "outputs":
			return s.tensors(&j.Outputs)
		}
		return false
	})
	ok = ok && s.ended()
	if !ok {
		*j = responseJSON{}
	}
	return ok
}

// takeUsual is json.Unmarshal for the usual values of the usual parameters, and reports whether this was one.
func takeUsual(text []byte, v any) bool {
	if to, ok := v.(*bool); ok && string(text) == "true" {
		*to = true
		return true
	}
	n, err := strconv.ParseUint(string(text), 10, 31)
	if err != nil {
		return false
	}
	to, ok := v.(**int)
	if ok {
		*to = new(int(n))
	}
	return ok
}
