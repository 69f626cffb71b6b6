package controller

import (
	"errors"
	"fmt"
	"slices"
)

// Downgrade returns a snapshot in an earlier release's format, for going back to that release with the latest budget and
// pool. It names the fields that it left out. It refuses if that would let a caller in, or lose track of a machine.
func Downgrade(data []byte, to int) (earlier []byte, dropped []string, err error) {
	if to != format && to != modelsFormat {
		return nil, nil, fmt.Errorf("the earlier formats are %d and %d, not %d", format, modelsFormat, to)
	}
	whole := snapshot{Config: newConfig()}
	if err := decode(data, &whole, &whole.Format); err != nil {
		return nil, nil, err
	}
	switch s := &whole.Config.Settings; {
	case len(whole.Config.Requests) > 0 || slices.ContainsFunc(whole.Machines, func(m Machine) bool { return m.Stage == Evicted }):
		return nil, nil, errors.New("machines are being launched, or released after a cut: try again in a moment")
	case to == format && (len(s.Models) > 0 || slices.ContainsFunc(whole.Machines, func(m Machine) bool { return m.ID != "" })):
		return nil, nil, fmt.Errorf("format %d can't hold a list of models, or EC2's instances", to)
	case to == format && len(s.Tenants) > 0 && s.Tenants[0].Revoked:
		return nil, nil, fmt.Errorf("format %d has no tenants, so the revoked client token would work again. "+
			"Replace it with 'larkspur certs', and then add the tenant default", to)
	}
	if c := &whole.Config; c.Cluster != "" && !slices.Contains(c.Retired, formerName+c.Cluster) {
		c.Retired = append(c.Retired, formerName+c.Cluster)
	}
	part, dropped := within(&whole, to)
	part.Format = to
	return encode(part), dropped, nil
}
