package ec2

import (
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"

	"larkspur/internal/base/config"
	"larkspur/internal/control/provider"
)

// The keys of an instance's tags. They have no slash, which the instance metadata service forbids.
const (
	tagCluster     = "larkspur:cluster"
	tagToken       = "larkspur:token"
	tagType        = "larkspur:type"
	tagMaxPrice    = "larkspur:max-price" // in millionths of a dollar an hour
	tagDispatchers = "larkspur:dispatchers"
	tagReleased    = "larkspur:released" // the mark of a release
	// tagMachine and an instance's ID make the key whose value is that instance's seat and name.
	tagMachine = "larkspur:machine:"
)

// maxTagValue is EC2's limit, in characters.
const maxTagValue = 256

func tag(key, value string) types.Tag { return types.Tag{Key: &key, Value: &value} }

func tagValue(tags []types.Tag, key string) string {
	for _, t := range tags {
		if aws.ToString(t.Key) == key {
			return aws.ToString(t.Value)
		}
	}
	return ""
}

// addresses lists as many dispatchers as fit in a tag. The first that answers a worker names the rest.
func addresses(m config.Membership) string {
	list := ""
	for _, d := range m.Dispatchers {
		if longer := strings.TrimSpace(list + " " + d.Addr); len(longer) <= maxTagValue {
			list = longer
		}
	}
	return list
}

// readMachine reads the value of a tagMachine.
func readMachine(value string) (provider.Machine, error) {
	seat, name, _ := strings.Cut(value, " ")
	n, err := strconv.Atoi(seat)
	if err != nil {
		return provider.Machine{}, err
	}
	return provider.Machine{Name: name, Seat: n}, nil
}
