package cloud

import "testing"

// 970dbd39 wrote it, in the run that gave the controllers' logs of format 5.
func TestALedgerOfFormat3OpensWhole(t *testing.T) { openWhole(t, "testdata/format3") }

// It is from the run that gave the controllers' logs of format 6.
func TestALedgerOf6f59a2f6OpensWhole(t *testing.T) { openWhole(t, "testdata/6f59a2f6") }
