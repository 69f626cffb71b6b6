package judge

import "testing"

func TestPlantedViolationsAreFound(t *testing.T) {
	if _, err := SelfTest(); err != nil {
		t.Fatal(err)
	}
}
