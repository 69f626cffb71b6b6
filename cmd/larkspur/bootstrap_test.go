package main

import (
	"strings"
	"testing"
)

func TestABootstrapFileNamesOnlyPortsThatExist(t *testing.T) {
	var c bootstrapCmd
	for _, port := range []string{"0", "65536", "-1", "grpc"} {
		if err := c.checkServer("127.0.0.1:" + port); err == nil || !strings.Contains(err.Error(), "1 to 65535") {
			t.Errorf("port %s: %v", port, err)
		}
	}
	if err := c.checkServer("127.0.0.1:65535"); err != nil {
		t.Error(err)
	}
}

func TestABootstrapFileMayListServers(t *testing.T) {
	c := bootstrapCmd{Servers: []string{"a.example.com:8001", "b.example.com:8001"}, CA: "ca.crt"}
	if err := c.Run(); err != nil {
		t.Errorf("a list got %v", err)
	}
}
