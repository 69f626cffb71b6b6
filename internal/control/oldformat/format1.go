package oldformat

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
)

// A log of format 1 has neither checksums nor a chain of hashes, but it says some things twice, the budget among them.

// CheckChange returns an error if a change of such a log can't follow a version with a budget.
func CheckChange(change []byte, version uint64, budget catalog.Money) error {
	var ch struct {
		Base     uint64
		Reason   string
		Settings *struct{ Budget catalog.Money }
	}
	switch err := json.Unmarshal(change, &ch); {
	case err != nil:
		return err
	case ch.Base > version:
		return fmt.Errorf("the versions between %d and %d are missing", version, ch.Base+1)
	case ch.Settings == nil, version == 0, ch.Base < version, setsBudget(ch.Reason, ch.Settings.Budget):
	case ch.Settings.Budget != budget, strings.Contains(ch.Reason, "budget set to"):
		return fmt.Errorf("version %d has a budget of $%v, and its reason is %q", version+1, ch.Settings.Budget.USD(), ch.Reason)
	}
	return nil
}

// CheckLoneBudget returns an error unless the budget in a lone controller's log is repeated by its settings file or by a
// version's reason.
func CheckLoneBudget(logged, filed catalog.Money, reasons []string) error {
	if logged == filed || slices.ContainsFunc(reasons, func(reason string) bool { return setsBudget(reason, logged) }) {
		return nil
	}
	return fmt.Errorf("the log has a budget of $%v an hour and the settings $%v, and no saved reason says why. "+
		"A log of format 1 has no checksums, so it may be damaged. If its budget is right, put that in the settings, and otherwise restore a backup",
		logged.USD(), filed.USD())
}

func setsBudget(reason string, budget catalog.Money) bool {
	return strings.Contains(reason, fmt.Sprintf("budget set to $%.2f ", budget.USD()))
}
