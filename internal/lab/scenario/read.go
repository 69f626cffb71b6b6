package scenario

import "errors"

// Read reads and checks a scenario file. A bare name, such as "peak", is a built-in scenario unless a file has it.
func Read(path string) (*Scenario, error) {
	return nil, errors.New(path + ": the scenario reader is not written yet")
}
