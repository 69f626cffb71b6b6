package oip

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestARawBinaryRequestIsRefusedByName(t *testing.T) {
	if _, err := ReadRequest(http.Header{LengthHeader: {"0"}}, []byte{1, 2, 3, 4}); !strings.Contains(fmt.Sprint(err), "raw binary") {
		t.Errorf("it got %v", err)
	}
}
