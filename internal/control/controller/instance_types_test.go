package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

func withInstanceTypes(r *ec2Rig, names ...string) *catalog.Catalog {
	c := r.initial.Catalog
	c.Types = slices.Clone(c.Types)
	c.Type("cheap").InstanceTypes = names
	return &c
}

func TestMachinesOfADroppedInstanceTypeAreReplaced(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 500))
	r.RunFor(time.Minute)
	old, began := r.rented("cheap"), r.Now()
	r.expect(len(old) > 0, "no cheap machine was rented")
	stays := func(name string) bool { return slices.Contains(r.rented("cheap"), name) }

	r.change(edits.Edit{Catalog: withInstanceTypes(r, "cheap.large", "other.large")})
	r.RunFor(time.Minute)
	r.expect(slices.Equal(r.rented("cheap"), old), "one more instance type replaced machines")

	r.change(edits.Edit{Catalog: withInstanceTypes(r, "other.large")})
	_, err := r.try(rolloutOf("ranker/2"), true)
	r.expect(err == nil, "a rollout must wait for the replacement: %v", err)
	r.newLeader()
	r.await("the replacement", 5*time.Minute, func() bool { return !slices.ContainsFunc(old, stays) })
	r.expect(slices.Equal(r.sent[len(r.sent)-1].InstanceTypes, []string{"other.large"}), "%+v was sent", r.sent[len(r.sent)-1])
	r.expect(r.lowestRating(began) >= 500, "the rating fell to %.0f", r.lowestRating(began))
}

func TestNoMachineIsRatedByAnotherInstanceTypesCurve(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 500))
	quicker := withInstanceTypes(r, "quick.large")
	quicker.Type("cheap").Curve = quicker.Type("dear").Curve
	_, err := r.try(edits.Edit{Catalog: quicker}, false)
	r.expect(err != nil && strings.Contains(err.Error(), "give the type a new name"), "got %v", err)
	slower := withInstanceTypes(r, "slow.large")
	slower.Type("cheap").Curve = catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 1000, Time: 120 * time.Millisecond}}
	r.change(edits.Edit{Catalog: slower})

	// Nor in a second step, while the old machines serve.
	quicker.Type("cheap").InstanceTypes = slower.Type("cheap").InstanceTypes
	_, err = r.try(edits.Edit{Catalog: quicker}, false)
	r.expect(err != nil && strings.Contains(err.Error(), "once they have been replaced"), "got %v", err)
	r.RunFor(5 * time.Minute)
	r.change(edits.Edit{Catalog: quicker})
}
