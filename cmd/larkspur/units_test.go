package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

// unitController returns the flags that the supplied unit starts a controller with, given more lines for larkspur.env.
func unitController(t *testing.T, more string) *controllerCommand {
	t.Helper()
	var text string
	for _, name := range []string{"larkspur-controller.service", "larkspur.env"} {
		file, err := os.ReadFile("../../deploy/systemd/" + name)
		if err != nil {
			t.Fatal(err)
		}
		text += strings.ReplaceAll(string(file), "\\\n", "")
	}
	values := map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^(?:Environment=)?(\w+)=(.*)$`).FindAllStringSubmatch(text+more, -1) {
		values[line[1]] = line[2]
	}
	words := strings.Fields(os.Expand(values["ExecStart"], func(name string) string { return values[name] }))
	c := new(controllerCommand)
	if _, err := kong.Must(c).Parse(words[2:]); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestNoLineLeftInTheUnitsSettingsFoundsAClusterLater(t *testing.T) {
	until := time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	for line, want := range map[string]time.Time{
		"FIRST_START=--new-cluster":              time.Unix(0, 0),
		"NEW_CLUSTER_UNTIL=2030-01-31T12:00:00Z": until,
	} {
		if c := unitController(t, line); c.NewCluster || !c.NewClusterUntil.Equal(want) {
			t.Errorf("with %s, --new-cluster is %v and --new-cluster-until %v", line, c.NewCluster, c.NewClusterUntil)
		}
	}
}
