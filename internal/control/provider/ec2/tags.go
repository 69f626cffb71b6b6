package ec2

import (
	"errors"
	"regexp"
	"slices"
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
	tagMark        = "larkspur:mark"     // as in provider.Instance
	tagReleased    = "larkspur:released" // where release 0.4.0 left its marks
	// tagMachine and an instance's ID make the key whose value is that instance's seat and name.
	tagMachine = "larkspur:machine:"
)

const (
	// maxTags is EC2's limit for one instance, and maxTagValue its limit for one value, in characters.
	maxTags, maxTagValue = 50, 256
	// templateTags is how many the manual lets a launch template add. ownTags counts the keys above, but for tagMachine.
	templateTags, ownTags = 20, 6
)

// idWord stands for the cluster's name in Options.Cluster.
const idWord = "{id}"

var errUnsigned = errors.New("the cluster's tag has " + idWord + " in it, and the cluster has no name yet")

// clusterTag returns the value of tagCluster, or "" while that needs a name which Sign hasn't given.
func (p *Provider) clusterTag() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	name, _, _ := strings.Cut(p.mark, ":")
	if name == "" && strings.Contains(p.opts.Cluster, idWord) {
		return ""
	}
	return strings.ReplaceAll(p.opts.Cluster, idWord, name)
}

// SetScope implements provider.Scoped.
func (p *Provider) SetScope(s provider.Scope) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.scope = s
}

// view is which instances the listings show.
type view struct {
	cluster string
	// tags has the values of tagCluster under which every instance is shown, and former those under which only the cluster's own are.
	tags, former []string
	pattern      *regexp.Regexp // of more tags; nil but during a founding
	// forgotten has the tags under which the cluster's instances are shown as a predecessor's. With anyForgotten, all others are such tags.
	forgotten    []string
	anyForgotten bool
}

// view covers the cluster's own tags, and those of the clusters that it has inherited or come after.
func (p *Provider) view() view {
	v := view{tags: []string{p.clusterTag()}}
	p.mu.Lock()
	defer p.mu.Unlock()
	v.cluster, _, _ = strings.Cut(p.mark, ":")
	for _, name := range slices.Concat(p.inherited, p.scope.Predecessors) {
		if _, tag, is := strings.Cut(name, "@"); is {
			v.forgotten = append(v.forgotten, tag)
		} else {
			v.tags = append(v.tags, strings.ReplaceAll(p.opts.Cluster, idWord, name))
		}
	}
	for _, tag := range p.scope.Tags {
		v.former = append(v.former, strings.ReplaceAll(tag, idWord, v.cluster))
	}
	v.anyForgotten = p.scope.Restored
	if p.scope.Founding && p.opts.TagsByName() {
		v.pattern = regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(p.opts.Cluster), regexp.QuoteMeta(idWord), "[0-9a-f]{12}") + "$")
	}
	return v
}

// filters returns what narrows a listing to the view. No filter can match a pattern exactly, so a founding reads the whole account, as a restore does.
func (v *view) filters() []types.Filter {
	if v.pattern != nil || v.anyForgotten {
		return nil
	}
	return []types.Filter{{Name: new("tag:" + tagCluster), Values: slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.tags, v.former, v.forgotten))))}}
}

// token returns the token with which an instance that has some tags is shown, and whether it is in the view.
func (v *view) token(tags []types.Tag) (token string, shown bool) {
	tag, token := tagValue(tags, tagCluster), tagValue(tags, tagToken)
	rest, isOwn := strings.CutPrefix(token, v.cluster+":")
	if slices.Contains(v.tags, tag) || (isOwn && slices.Contains(v.former, tag)) || (v.pattern != nil && v.pattern.MatchString(tag)) {
		return token, true
	}
	return v.cluster + "@" + tag + ":" + rest, isOwn && tag != "" && (v.anyForgotten || slices.Contains(v.forgotten, tag))
}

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
